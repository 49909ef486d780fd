package io.ringstream.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.ringstream.platform.rpc.SocketBuffers;
import java.util.concurrent.Executor;

/**
 * Makes reads small while many evicted connections still hold their memory. Netty frees it only
 * after it has read from every socket that is ready, so in one turn of the loop a flood could fill
 * the heap with connections that have all been closed. Only the event loop uses it.
 */
final class EvictionBrake {
  static final int MAX_UNFREED = 64;
  static final int SMALL_READ_BYTES = 1 << 10;

  private static final ByteBufAllocator BUFFERS = SocketBuffers.newPool();

  private int unfreed;

  /** A connection has been closed, by whichever side, and the tasks of this turn will free it. */
  void closed(Executor loop) {
    unfreed++;
    loop.execute(() -> unfreed--);
  }

  /** Must be called before the channel's first read. */
  void install(Channel channel) {
    RecvByteBufAllocator usual = channel.config().getRecvByteBufAllocator();
    channel.config().setRecvByteBufAllocator(() -> new Reads(usual));
  }

  private final class Reads extends RecvByteBufAllocator.DelegatingHandle {
    Reads(RecvByteBufAllocator usual) {
      super(usual.newHandle());
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return unfreed > MAX_UNFREED ? allocator.ioBuffer(SMALL_READ_BYTES) : super.allocate(BUFFERS);
    }

    @Override
    public boolean continueReading() {
      return unfreed <= MAX_UNFREED && super.continueReading();
    }
  }
}
