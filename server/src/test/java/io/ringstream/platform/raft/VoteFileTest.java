package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteFileTest {
  @TempDir private Path folder;

  @Test
  void aQuickDiskStoresEveryTerm() throws IOException {
    assertThat(storedTermsOf40Elections(Duration.ofMillis(5))).hasSize(40);
  }

  @Test
  void aSlowDiskVotesInMostTermsWithoutAWrite() throws IOException {
    assertThat(storedTermsOf40Elections(Duration.ofSeconds(1)))
        .containsExactlyInAnyOrder(1L, 34L, 66L);
  }

  /** After each vote, a member that restarted would have no vote left in that term. */
  private Set<Long> storedTermsOf40Elections(Duration write) throws IOException {
    Path file = folder.resolve("raft-meta");
    var nanos = new AtomicLong();
    var votes =
        new VoteFile(
            file,
            RatisTransport.peerId(0),
            RaftStorageMetadata.getDefault(),
            () -> nanos.addAndGet(write.toNanos()));
    var stored = new HashSet<Long>();
    for (long term = 1; term <= 40; term++) {
      var vote = RaftStorageMetadata.valueOf(term, RatisTransport.peerId(1));
      votes.persist(vote);
      assertThat(votes.getMetadata()).isEqualTo(vote);
      long storedTerm = VoteFile.read(file).term();
      assertThat(storedTerm).isGreaterThanOrEqualTo(term);
      assertThat(file).content().endsWith(storedTerm == term ? "votedFor=1\n" : "votedFor=\n");
      stored.add(storedTerm);
    }
    return stored;
  }
}
