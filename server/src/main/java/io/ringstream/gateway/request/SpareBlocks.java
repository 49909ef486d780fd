package io.ringstream.gateway.request;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Arrays that bodies use again. In an overload, bodies wait for longer than the young generation
 * lasts, and the collector would copy each of them twice. These are old already. The collector
 * takes them all if the heap runs short, so no budget counts them. Any thread may call.
 */
final class SpareBlocks {
  static final int BLOCK_BYTES = 4096;

  private SoftReference<Deque<byte[]>> spare = new SoftReference<>(new ArrayDeque<>());

  /** The block may hold another body's bytes, so the caller must overwrite all of it. */
  synchronized byte[] take() {
    Deque<byte[]> blocks = spare.get();
    return blocks == null || blocks.isEmpty() ? new byte[BLOCK_BYTES] : blocks.removeLast();
  }

  synchronized void giveBack(byte[] block) {
    Deque<byte[]> blocks = spare.get();
    if (blocks == null) {
      blocks = new ArrayDeque<>();
      spare = new SoftReference<>(blocks);
    }
    blocks.add(block);
  }
}
