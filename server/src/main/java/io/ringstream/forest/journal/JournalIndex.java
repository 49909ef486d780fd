package io.ringstream.forest.journal;

import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Finds a block or a join in a stage's journal by its number. The index has a <i>landmark</i> about
 * every 2,000 bytes: the offset of a frame, and how many blocks and joins come before it.
 */
public abstract class JournalIndex {
  private final JournalFrame frame = new JournalFrame();

  // The numbers of the first block and join of the frame that was decoded last.
  private int firstBlock;
  private int firstJoin;

  public abstract int landmarks();

  public abstract int blocksBefore(int landmark);

  public abstract int joinsBefore(int landmark);

  /** The contents of the frames from that landmark to the next. */
  public abstract List<ByteBuffer> framesAt(int landmark);

  /** The address of the block's entity, or minus the size of its set or growth. */
  public final long origin(int block) {
    return frame.origin(seekBlock(block));
  }

  public final Label label(int block) {
    int place = seekBlock(block);
    return new Label(frame.high(place), frame.low(place));
  }

  public final boolean isGrowth(int block) {
    return frame.isGrowth(seekBlock(block));
  }

  /** Where the addresses of a growth's later names begin in the stage's lists. */
  public final long listOffset(int growth) {
    return frame.low(seekBlock(growth)) / 2;
  }

  /** The address of a growth's first name, given the link of the growth's join. */
  public final long firstAddress(int growth, long link) {
    return frame.low(seekBlock(growth)) % 2 == 1 ? LinkAddress.dstOf(link) : link;
  }

  public final JournalFrame.Join join(int number) {
    if (number < firstJoin || number >= firstJoin + frame.joins()) {
      seek(number, false);
    }
    return frame.join(number - firstJoin);
  }

  private int seekBlock(int block) {
    if (block < firstBlock || block >= firstBlock + frame.blocks()) {
      seek(block, true);
    }
    return block - firstBlock;
  }

  private void seek(int number, boolean isBlock) {
    int landmark = 0;
    for (int high = landmarks() - 1; landmark < high; ) {
      int middle = (landmark + high + 1) >>> 1;
      if ((isBlock ? blocksBefore(middle) : joinsBefore(middle)) <= number) {
        landmark = middle;
      } else {
        high = middle - 1;
      }
    }
    int blocks = blocksBefore(landmark);
    int joins = joinsBefore(landmark);
    for (ByteBuffer contents : framesAt(landmark)) {
      int blocksAfter = blocks + JournalFrame.blocksIn(contents);
      int joinsAfter = joins + JournalFrame.joinsIn(contents);
      if (number < (isBlock ? blocksAfter : joinsAfter)) {
        frame.read(contents);
        firstBlock = blocks;
        firstJoin = joins;
        return;
      }
      blocks = blocksAfter;
      joins = joinsAfter;
    }
    throw new IllegalArgumentException("the journal has no record " + number);
  }
}
