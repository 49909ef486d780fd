package io.ringstream.forest.journal;

import io.ringstream.model.LinkAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The record of a stage's blocks and joins in its journal. It is enough to look up any block or
 * join by its number. Data that only members and paths need stays on disk, out of the stage's
 * memory.
 */
public final class JournalContents extends JournalIndex {
  private static final int LANDMARK_EVERY_BYTES = 2000;

  private final StageJournal journal;
  private final JournalFrame unframed = new JournalFrame();
  private final byte[] scratch = new byte[StageJournal.MAX_CONTENTS_BYTES];

  private long[] landmarkOffsets = new long[16];
  private int[] landmarkBlocks = new int[16];
  private int[] landmarkJoins = new int[16];
  private int landmarks;
  private long framedBytes;
  private int framedBlocks;
  private int framedJoins;

  public JournalContents(StageJournal journal) {
    this.journal = journal;
  }

  public void addBlock(long high, long low, long origin) {
    unframed.addBlock(high, low, origin);
    if (unframed.isFull()) {
      closeFrame();
    }
  }

  /** The join that follows it must have the link of {@code firstAddress}. */
  public void addGrowth(long size, long firstAddress, long listOffset) {
    unframed.addGrowth(size, 2 * listOffset + (LinkAddress.isDst(firstAddress) ? 1 : 0));
    if (unframed.isFull()) {
      closeFrame();
    }
  }

  public void addJoin(int src, int dst, int root, int next, long address) {
    unframed.addJoin(src, dst, root, next, address);
    if (unframed.isFull()) {
      closeFrame();
    }
  }

  /**
   * Writes all records so far to the journal, so that it can be truncated to exactly this point.
   */
  public void closeFrame() {
    if (unframed.blocks() + unframed.joins() > 0) {
      ByteBuffer contents = unframed.drainTo(scratch);
      count(contents);
      journal.append(contents);
    }
  }

  public long offset(int landmark) {
    return landmarkOffsets[landmark];
  }

  @Override
  public int landmarks() {
    return landmarks;
  }

  @Override
  public int blocksBefore(int landmark) {
    return landmarkBlocks[landmark];
  }

  @Override
  public int joinsBefore(int landmark) {
    return landmarkJoins[landmark];
  }

  @Override
  public List<ByteBuffer> framesAt(int landmark) {
    long to = landmark + 1 < landmarks ? landmarkOffsets[landmark + 1] : framedBytes;
    return journal.contents(landmarkOffsets[landmark], to);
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
    framedBytes += StageJournal.frameBytes(contents);
    framedBlocks += JournalFrame.blocksIn(contents);
    framedJoins += JournalFrame.joinsIn(contents);
  }
}
