package io.ringstream.forest;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * All that a stage has done, in its journal: enough to do it again, and to look up any block or
 * join by its number. What only members and paths need stays here on disk, out of the stage's
 * memory.
 *
 * <pre>
 * frame contents = blocks u8 | joins u8 | the blocks | the joins
 * block          = label (16 bytes) | origin i64: the entity's address, or minus the size of an earlier stage's set
 * join           = src block i32 | dst block i32 | root i32 | next i32 | the link's address i64
 * </pre>
 */
final class History {
  private static final int RECORD_BYTES = 24;
  private static final int MAX_RECORDS = 64;
  private static final int HEADER_BYTES = 2;
  private static final int LANDMARK_EVERY_BYTES = 3000;

  private final Journal journal;
  private final ByteBuffer newBlocks =
      ByteBuffer.allocate(HEADER_BYTES + 2 * MAX_RECORDS * RECORD_BYTES).position(HEADER_BYTES);
  private final ByteBuffer newJoins = ByteBuffer.allocate(MAX_RECORDS * RECORD_BYTES);

  // A landmark is where a frame begins, and how many blocks and joins come before it.
  private long[] landmarkOffsets = new long[16];
  private int[] landmarkBlocks = new int[16];
  private int[] landmarkJoins = new int[16];
  private int landmarks;
  private long framedBytes;
  private int framedBlocks;
  private int framedJoins;

  /**
   * A tree link.
   *
   * @param root the root of the set that it made
   * @param next the block that follows the absorbed root in the list of that set
   */
  record Join(int src, int dst, int root, int next, long address) {}

  /** Takes the records of a journal again, in order. */
  interface Replay {
    void block(long high, long low, long origin);

    void join(int src, int dst);
  }

  History(Journal journal) {
    this.journal = journal;
  }

  void addBlock(long high, long low, long origin) {
    newBlocks.putLong(high).putLong(low).putLong(origin);
    if (newBlocks.position() == HEADER_BYTES + MAX_RECORDS * RECORD_BYTES) {
      closeFrame();
    }
  }

  void addJoin(int src, int dst, int root, int next, long address) {
    newJoins.putInt(src).putInt(dst).putInt(root).putInt(next).putLong(address);
    if (!newJoins.hasRemaining()) {
      closeFrame();
    }
  }

  /** Puts all records so far into the journal, so that it can be cut back to exactly here. */
  void closeFrame() {
    int blocks = (newBlocks.position() - HEADER_BYTES) / RECORD_BYTES;
    int joins = newJoins.position() / RECORD_BYTES;
    if (blocks + joins > 0) {
      ByteBuffer contents =
          newBlocks.put(0, (byte) blocks).put(1, (byte) joins).put(newJoins.flip()).flip();
      count(contents);
      journal.append(contents);
      newBlocks.clear().position(HEADER_BYTES);
      newJoins.clear();
    }
  }

  void replay(Journal.Frames frames, Replay into) {
    for (ByteBuffer contents : Journal.contents(frames)) {
      count(contents);
      int at = HEADER_BYTES;
      for (int left = contents.get(0); left > 0; left--, at += RECORD_BYTES) {
        into.block(contents.getLong(at), contents.getLong(at + 8), contents.getLong(at + 16));
      }
      for (int left = contents.get(1); left > 0; left--, at += RECORD_BYTES) {
        into.join(contents.getInt(at), contents.getInt(at + 4));
      }
    }
  }

  long origin(int block) {
    return record(landmarkBlocks, block, false).getLong(16);
  }

  Join join(int number) {
    ByteBuffer record = record(landmarkJoins, number, true);
    return new Join(
        record.getInt(0),
        record.getInt(4),
        record.getInt(8),
        record.getInt(12),
        record.getLong(16));
  }

  private ByteBuffer record(int[] countsBefore, int number, boolean isJoin) {
    int landmark = 0;
    for (int high = landmarks - 1; landmark < high; ) {
      int middle = (landmark + high + 1) >>> 1;
      if (countsBefore[middle] <= number) {
        landmark = middle;
      } else {
        high = middle - 1;
      }
    }
    int skip = number - countsBefore[landmark];
    long to = landmark + 1 < landmarks ? landmarkOffsets[landmark + 1] : framedBytes;
    for (ByteBuffer contents : journal.contents(landmarkOffsets[landmark], to)) {
      int here = contents.get(isJoin ? 1 : 0);
      if (skip < here) {
        return contents.slice(
            HEADER_BYTES + (skip + (isJoin ? contents.get(0) : 0)) * RECORD_BYTES, RECORD_BYTES);
      }
      skip -= here;
    }
    throw new IllegalArgumentException("the journal has no record " + number);
  }

  private void count(ByteBuffer contents) {
    if (landmarks == 0 || framedBytes - landmarkOffsets[landmarks - 1] >= LANDMARK_EVERY_BYTES) {
      if (landmarks == landmarkOffsets.length) {
        landmarkOffsets = Arrays.copyOf(landmarkOffsets, landmarks * 3 / 2);
        landmarkBlocks = Arrays.copyOf(landmarkBlocks, landmarks * 3 / 2);
        landmarkJoins = Arrays.copyOf(landmarkJoins, landmarks * 3 / 2);
      }
      landmarkOffsets[landmarks] = framedBytes;
      landmarkBlocks[landmarks] = framedBlocks;
      landmarkJoins[landmarks++] = framedJoins;
    }
    framedBytes += Journal.frameBytes(contents);
    framedBlocks += contents.get(0);
    framedJoins += contents.get(1);
  }
}
