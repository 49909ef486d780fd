package io.ringstream.platform.rpc;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;

/** Direct memory for sockets. Netty's default gets, and zeroes, fresh memory for large buffers. */
public final class SocketBuffers {
  private SocketBuffers() {}

  /** A pool for one thread, which grows by 2 MiB. */
  public static ByteBufAllocator newPool() {
    return new PooledByteBufAllocator(true, 1, 1, 8192, 8, 4, 2, true);
  }
}
