package io.ringstream.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunks;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.shard.protocol.BatchFragment;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestoredPageCreditTest {
  @Test
  void aPageNeedsCreditOnlyForItsBytes() {
    var disk = new DiskAllowance();

    disk.grant(new DiskCredit(10_000, 0), DiskAllowance.Total.NONE, 0);
    assertThat(disk.covers(batchOf("sensor"), 0)).isFalse();
    assertThat(disk.covers(batchOf(Batch.Origin.RESTORER), 0)).isTrue();

    disk.grant(DiskCredit.NONE, DiskAllowance.Total.NONE, 0);
    assertThat(disk.covers(batchOf(Batch.Origin.RESTORER), 0)).isFalse();
  }

  private static PendingBatch batchOf(String token) {
    var chunk = Chunks.pack(List.of(new Link("a", "b", Instant.EPOCH, "s", List.of())));
    var fragment = new BatchFragment(1, 0, true, Batch.Origin.of(token, "p", 0, 0), List.of(chunk));
    return new PendingBatch(
        new ClientKey(token, "p"),
        List.of(fragment),
        fragment.bytes(),
        0,
        0,
        OptionalLong.empty(),
        new CompletableFuture<>());
  }
}
