package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaSelectorTest {
  private static final int HEAD = 0;
  private static final int SHARD = 0;
  private static final long BACKLOG = 10 * ReplicaSelector.SHARE_LINKS;

  private MetadataCache metadataCache;
  private ReplicaSelector sources;
  private long nowMillis;

  /** Three nodes, and a ring of one stage on the node that also leads the shard. */
  @BeforeEach
  void found(@TempDir Path folder) {
    ForestGeneration ring = TestMetadata.laidOut(3, HEAD).serving();
    metadataCache = TestMetadata.metadataCache(folder, TestMetadata.founding(3).with(ring));
    metadataCache.noteReady(Set.of(0, 1, 2));
    sources = new ReplicaSelector(metadataCache, () -> nowMillis, 3);
  }

  @Test
  void newLinksComeFromTheLeader() {
    assertThat(sources.choose(SHARD, HEAD, 0, 100))
        .isEqualTo(new ReplicaSelector.Source(HEAD, 100));
  }

  @Test
  void theOtherCopiesShareTheBacklogOfTheHeadsOwnShard() {
    assertThat(askedForBacklog()).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void aNodeThatControlMissesIsNotAskedForABacklog() {
    metadataCache.noteReady(Set.of(0, 2));

    assertThat(askedForBacklog()).doesNotContain(1);
  }

  @Test
  void aSilentNodeIsNotAskedAgainInTheNextRoundsThoughControlHearsIt() {
    fallSilent(1);
    sources.forgetRefusals();

    assertThat(askedForBacklog()).doesNotContain(1);
    assertThat(askedInTurn(1)).containsExactlyInAnyOrder(0, 2);
  }

  @Test
  void aSilentNodeIsTriedAgainInTime() {
    fallSilent(1);
    nowMillis += ReplicaSelector.SHUN_MILLIS;

    assertThat(askedInTurn(1)).containsExactly(1, 0, 2);
  }

  @Test
  void whenAllAreSilentAllAreAsked() {
    List.of(0, 1, 2).forEach(this::fallSilent);

    assertThat(askedInTurn(HEAD)).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aCopyThatIsNotReadyIsStillAskedWhenTheOthersRefuse() {
    metadataCache.noteReady(Set.of(0, 2));

    assertThat(askedInTurn(HEAD)).containsExactly(0, 2, 1);
  }

  private void fallSilent(int node) {
    long askedMillis = nowMillis;
    nowMillis += 2_500;
    sources.failed(SHARD, node, askedMillis);
  }

  private List<Integer> askedForBacklog() {
    return LongStream.range(0, 4)
        .mapToObj(
            share ->
                sources.choose(SHARD, HEAD, share * ReplicaSelector.SHARE_LINKS, BACKLOG).node())
        .distinct()
        .toList();
  }

  /** Each of them refuses at once. */
  private List<Integer> askedInTurn(int leader) {
    var asked = new LinkedHashSet<Integer>();
    for (int tries = 0; tries < 6; tries++) {
      int node = sources.choose(SHARD, leader, 0, 100).node();
      asked.add(node);
      sources.failed(SHARD, node, nowMillis);
    }
    return List.copyOf(asked);
  }
}
