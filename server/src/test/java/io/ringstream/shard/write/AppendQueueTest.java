package io.ringstream.shard.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.model.Chunks;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.Save;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendQueueTest {
  private static final BatchFragment BATCH =
      new BatchFragment(
          1,
          0,
          true,
          null,
          List.of(Chunks.pack(List.of(new Link("a", "b", Instant.EPOCH, "", List.of())))));

  private final AppendQueue.MemoryPool pool = new AppendQueue.MemoryPool(10 * BATCH.bytes());
  private final AppendQueue queue = new AppendQueue(pool);

  @Test
  void aLoweredLimitAdmitsFewerBatches() {
    pool.limitTo(3 * BATCH.bytes());
    for (int i = 0; i < 3; i++) {
      admit();
    }

    assertThatThrownBy(this::admit).isInstanceOf(Refusal.class);
  }

  @Test
  void batchesThatAreLargerThanALoweredLimitAreAdmittedOneAtATime() {
    pool.limitTo(BATCH.bytes() / 2);

    admit();
    assertThatThrownBy(this::admit).isInstanceOf(Refusal.class);
    queue.release(queue.takeNext());
    admit();

    assertThat(queue.bytes()).isEqualTo(BATCH.bytes());
  }

  private void admit() {
    assertThat(queue.admit(new Save(0, new ClientKey("t", "p"), BATCH, 5_000), 0)).isNotDone();
  }
}
