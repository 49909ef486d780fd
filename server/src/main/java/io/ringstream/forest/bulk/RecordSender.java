package io.ringstream.forest.bulk;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Gathers one channel's records into a block for each task. */
final class RecordSender {
  static final ByteOrder BYTE_ORDER = ByteOrder.LITTLE_ENDIAN;

  private static final int MAX_BLOCK_BYTES = 64 * 1024;
  private static final int MAX_BUFFERED_BYTES = 2 << 20;

  private final Channel channel;
  private final TaskOutput output;
  private final int blockLongs;
  private final long[][] blocks;
  private final int[] ends;
  private final ByteBuffer bytes;

  RecordSender(Channel channel, BuildSpec spec, TaskOutput output) {
    this.channel = channel;
    this.output = output;
    int tasks = channel == Channel.ROWS ? spec.shards() : spec.partitions();
    long share = Math.min(MAX_BUFFERED_BYTES, spec.memoryBytes()) / tasks;
    int records = Math.clamp(share, channel.recordBytes(), MAX_BLOCK_BYTES) / channel.recordBytes();
    blockLongs = records * channel.width;
    blocks = new long[tasks][0];
    ends = new int[tasks];
    bytes = ByteBuffer.allocate(blockLongs * Long.BYTES).order(BYTE_ORDER);
  }

  void send(int task, long a, long b) {
    int at = reserve(task);
    long[] block = blocks[task];
    block[at] = a;
    block[at + 1] = b;
  }

  void send(int task, long a, long b, long c) {
    int at = reserve(task);
    long[] block = blocks[task];
    block[at] = a;
    block[at + 1] = b;
    block[at + 2] = c;
  }

  void send(int task, long a, long b, long c, long d) {
    int at = reserve(task);
    long[] block = blocks[task];
    block[at] = a;
    block[at + 1] = b;
    block[at + 2] = c;
    block[at + 3] = d;
  }

  void send(int task, long a, long b, long c, long d, long e) {
    int at = reserve(task);
    long[] block = blocks[task];
    block[at] = a;
    block[at + 1] = b;
    block[at + 2] = c;
    block[at + 3] = d;
    block[at + 4] = e;
  }

  void send(int task, long a, long b, long c, long d, long e, long f) {
    int at = reserve(task);
    long[] block = blocks[task];
    block[at] = a;
    block[at + 1] = b;
    block[at + 2] = c;
    block[at + 3] = d;
    block[at + 4] = e;
    block[at + 5] = f;
  }

  void flush() {
    for (int task = 0; task < ends.length; task++) {
      if (ends[task] > 0) {
        sendBlock(task);
      }
    }
  }

  private int reserve(int task) {
    if (ends[task] == blocks[task].length) {
      if (ends[task] == 0) {
        blocks[task] = new long[blockLongs];
      } else {
        sendBlock(task);
      }
    }
    int at = ends[task];
    ends[task] = at + channel.width;
    return at;
  }

  private void sendBlock(int task) {
    bytes.clear().asLongBuffer().put(blocks[task], 0, ends[task]);
    output.send(channel, task, bytes.limit(ends[task] * Long.BYTES));
    ends[task] = 0;
  }
}
