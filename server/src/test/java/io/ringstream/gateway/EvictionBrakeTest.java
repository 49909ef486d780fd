package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class EvictionBrakeTest {
  @Test
  @SuppressWarnings("deprecation") // Netty has no other way to ask for the size of the next read.
  void readsAreSmallUntilTheEvictedHaveBeenFreed() {
    var brake = new EvictionBrake();
    var channel = new EmbeddedChannel();
    channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(64 << 10));
    brake.install(channel);
    RecvByteBufAllocator.Handle reads = channel.config().getRecvByteBufAllocator().newHandle();
    var tasks = new ArrayList<Runnable>();

    for (int i = 0; i <= EvictionBrake.MAX_UNFREED; i++) {
      brake.closed(tasks::add);
    }

    assertThat(sizeOf(reads.allocate(channel.alloc()))).isEqualTo(EvictionBrake.SMALL_READ_BYTES);
    tasks.forEach(Runnable::run);
    assertThat(sizeOf(reads.allocate(channel.alloc()))).isEqualTo(64 << 10);
  }

  private static int sizeOf(ByteBuf buffer) {
    int bytes = buffer.writableBytes();
    buffer.release();
    return bytes;
  }
}
