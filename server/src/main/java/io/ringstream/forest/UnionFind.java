package io.ringstream.forest;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.model.Label;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A union-find over labels, in a fixed 31 bytes a block. Blocks are numbered as they are added.
 *
 * <pre>
 * index   5 bytes a block: slots of i32, at most 80% full: some bits of the label | block + 1
 * block  26 bytes: label (128) | 80 bits, which are
 *                    for a root:  1 | size (37) | first (26) | unused (16)
 *                    otherwise:   0 | 0 | neighbour's high bits (10) | join (26) | parent (26) | neighbour's low bits (16)
 * </pre>
 *
 * The index is an ordered hash table (Amble and Knuth, 1974): on the way from a label's home,
 * larger slots come first. So looking for a label that is not there, as a scan does in every stage,
 * ends after three slots rather than thirteen.
 *
 * <p>The root of a set is its block with the smallest label. Labels are random, so this balances
 * the trees as well as joining by size would, and the root's label is the set's.
 *
 * <p>Three structures share those bits. <i>Parents</i> find the root quickly. <i>Neighbours</i>
 * follow the real tree links towards the root, for paths. And each set is a list from its
 * <i>first</i> block to its root, for members; the rest of that list is in the journal, in the
 * record of the <i>join</i> by which a block stopped being a root.
 */
public final class UnionFind implements StageTreeView, AutoCloseable {
  static final int NONE = -1;
  public static final int SIZE_BITS = 37;
  private static final int BLOCK_BYTES = 26;
  private static final int INDEX_BYTES = 5;
  private static final int NUMBER_BITS = 26;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;
  private static final long ROOT = Long.MIN_VALUE;
  private static final int WARM_AHEAD = 256;
  private static final int LOOKUP_SLOTS = 4;
  private static final int ENTER_SLOTS = 8;

  private final int capacity;
  private final long slots;
  private final int blockMask;
  private final OffHeapMemory memory;
  private final MemorySegment index;
  private final MemorySegment blocks;
  private int count;
  private int labelCount;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  UnionFind(int capacity) {
    this.capacity = capacity;
    this.slots = (long) capacity * INDEX_BYTES / Integer.BYTES + 1;
    this.blockMask = 2 * Integer.highestOneBit(capacity) - 1;
    this.memory = new OffHeapMemory(slots * Integer.BYTES + (long) capacity * BLOCK_BYTES);
    this.index = memory.segment().asSlice(0, slots * Integer.BYTES);
    this.blocks = memory.segment().asSlice(slots * Integer.BYTES);
  }

  static int capacityOf(long bytes) {
    return (int) Math.min((bytes - Integer.BYTES) / (BLOCK_BYTES + INDEX_BYTES), NUMBER_MASK);
  }

  static long bytesOf(int capacity) {
    return (long) capacity * (BLOCK_BYTES + INDEX_BYTES);
  }

  int capacity() {
    return capacity;
  }

  int count() {
    return count;
  }

  /** The blocks that can be found by their labels, which growths cannot. */
  int labelCount() {
    return labelCount;
  }

  int find(long high, long low) {
    int tag = tag(low);
    for (long slot = home(low); ; slot = after(slot)) {
      int entry = index.getAtIndex(JAVA_INT_UNALIGNED, slot);
      if (isPast(entry, tag)) {
        return NONE;
      }
      int block = (entry & blockMask) - 1;
      if ((entry & ~blockMask) == tag && low(block) == low && high(block) == high) {
        return block;
      }
    }
  }

  /**
   * Finds many labels. One lookup would wait for memory twice; touching the slots and then the
   * blocks of a whole run first lets the processor wait for many at once.
   */
  int[] findAll(long[] labels, int labelCount) {
    int[] found = new int[labelCount];
    int[] hopeful = new int[WARM_AHEAD];
    for (int from = 0; from < labelCount; from += WARM_AHEAD) {
      int to = Math.min(labelCount, from + WARM_AHEAD);
      for (int i = from; i < to; i++) {
        found[i] = touch(home(labels[2 * i + 1]), LOOKUP_SLOTS);
      }
      int hopes = 0;
      for (int i = from; i < to; i++) {
        found[i] = likely(labels[2 * i + 1]);
        hopeful[hopes] = i;
        hopes += found[i] == NONE ? 0 : 1;
      }
      confirm(labels, found, hopeful, hopes);
    }
    return found;
  }

  private void confirm(long[] labels, int[] found, int[] hopeful, int hopes) {
    long sum = 0;
    for (int hope = 0; hope < hopes; hope++) {
      sum += high(found[hopeful[hope]]) + word(found[hopeful[hope]]);
    }
    // Whoever finds a block wants its root next, which is mostly its parent.
    for (int hope = 0; hope < hopes; hope++) {
      sum += word((int) word(found[hopeful[hope]]) & NUMBER_MASK);
    }
    warmed = sum;
    for (int hope = 0; hope < hopes; hope++) {
      int i = hopeful[hope];
      if (high(found[i]) != labels[2 * i] || low(found[i]) != labels[2 * i + 1]) {
        found[i] = find(labels[2 * i], labels[2 * i + 1]);
      }
    }
  }

  /**
   * Adds a label that is not here yet, as a set of {@code size} entities. There must be room. The
   * block cannot be found until {@link #enterFrom} has been called.
   */
  int append(long high, long low, long size) {
    int block = count++;
    blocks.set(JAVA_LONG_UNALIGNED, (long) block * BLOCK_BYTES, high);
    blocks.set(JAVA_LONG_UNALIGNED, (long) block * BLOCK_BYTES + 8, low);
    makeRoot(block, size, block);
    return block;
  }

  /**
   * Puts appended blocks into the index, a run at a time, for the reason {@link #findAll} gives.
   */
  void enterFrom(int first) {
    labelCount += count - first;
    for (int from = first; from < count; from += WARM_AHEAD) {
      int to = Math.min(count, from + WARM_AHEAD);
      long sum = 0;
      for (int block = from; block < to; block++) {
        sum += touch(home(low(block)), ENTER_SLOTS);
      }
      warmed = sum;
      for (int block = from; block < to; block++) {
        enter(block);
      }
    }
  }

  /**
   * The blocks whose {@linkplain DirectoryPartitioner keys} are in a range, in the order of their
   * keys. The index is nearly in that order, so only one stretch of it is read.
   */
  int[] sortedByKey(long fromKey, long toKey) {
    int shift = Long.SIZE - DirectoryPartitioner.KEY_BITS;
    long slot = home(fromKey << shift);
    long homes = home((toKey << shift) - 1) - slot;
    IntStream.Builder nearby = IntStream.builder();
    for (long seen = 0; seen < slots; seen++, slot = after(slot)) {
      int entry = index.getAtIndex(JAVA_INT_UNALIGNED, slot);
      if (entry != 0) {
        nearby.add((entry & blockMask) - 1);
      } else if (seen >= homes) {
        break;
      }
    }
    int[] candidates = nearby.build().toArray();
    long[] keyed = new long[candidates.length];
    int kept = 0;
    for (int block : candidates) {
      long key = DirectoryPartitioner.key(low(block));
      keyed[kept] = ((key << shift) ^ Long.MIN_VALUE) | block;
      kept += key >= fromKey && key < toKey ? 1 : 0;
    }
    Arrays.sort(keyed, 0, kept);
    return Arrays.stream(keyed, 0, kept).mapToInt(both -> (int) both & NUMBER_MASK).toArray();
  }

  /** Prefetches a block that is about to be needed. */
  void warm(int block) {
    warmed += word(block);
  }

  int root(int block) {
    int root = block;
    while (!isRoot(root)) {
      root = (int) word(root) & NUMBER_MASK;
    }
    for (int at = block; at != root; ) {
      long word = word(at);
      int parent = (int) word & NUMBER_MASK;
      if (parent != root) {
        setWord(at, (word & ~NUMBER_MASK) | root);
      }
      at = parent;
    }
    return root;
  }

  /** Of two roots, the one that stays a root when they are joined. */
  int smaller(int a, int b) {
    int order = high(a) != high(b) ? Long.compare(high(a), high(b)) : Long.compare(low(a), low(b));
    return order < 0 ? a : b;
  }

  /**
   * Joins the set of root {@code absorbed} into that of {@code root}, by a tree link between the
   * block {@code inner} of the one and the block {@code outer} of the other.
   */
  void join(int root, int outer, int absorbed, int inner, int joinNumber) {
    makeRoot(root, size(root) + size(absorbed), first(absorbed));
    setWord(absorbed, (long) joinNumber << NUMBER_BITS | root);
    // The absorbed tree now hangs from the new link, so the way to its old root is turned round.
    int towardsRoot = outer;
    for (int at = inner; towardsRoot != absorbed; ) {
      int next = neighbour(at);
      setNeighbour(at, towardsRoot);
      towardsRoot = at;
      at = next;
    }
  }

  @Override
  public boolean isRoot(int block) {
    return word(block) < 0;
  }

  long high(int block) {
    return blocks.get(JAVA_LONG_UNALIGNED, (long) block * BLOCK_BYTES);
  }

  long low(int block) {
    return blocks.get(JAVA_LONG_UNALIGNED, (long) block * BLOCK_BYTES + 8);
  }

  Label label(int block) {
    return new Label(high(block), low(block));
  }

  long size(int root) {
    return (word(root) >>> NUMBER_BITS) & SIZE_MASK;
  }

  int first(int root) {
    return (int) word(root) & NUMBER_MASK;
  }

  @Override
  public int joinNumber(int block) {
    return isRoot(block) ? Integer.MAX_VALUE : (int) (word(block) >>> NUMBER_BITS) & NUMBER_MASK;
  }

  @Override
  public int neighbour(int block) {
    int high = (int) (word(block) >>> (2 * NUMBER_BITS)) & (NUMBER_MASK >>> Character.SIZE);
    return high << Character.SIZE
        | blocks.get(JAVA_CHAR_UNALIGNED, (long) block * BLOCK_BYTES + 24);
  }

  @Override
  public void close() {
    memory.close();
  }

  private void enter(int block) {
    int homeless = tag(low(block)) | (block + 1);
    for (long slot = home(low(block)); homeless != 0; slot = after(slot)) {
      int entry = index.getAtIndex(JAVA_INT_UNALIGNED, slot);
      int larger =
          Math.max(entry ^ Integer.MIN_VALUE, homeless ^ Integer.MIN_VALUE) ^ Integer.MIN_VALUE;
      index.setAtIndex(JAVA_INT_UNALIGNED, slot, larger);
      homeless ^= entry ^ larger;
    }
  }

  /** Reads the first and the last of some slots. */
  private int touch(long first, int count) {
    return index.getAtIndex(JAVA_INT_UNALIGNED, first)
        + index.getAtIndex(JAVA_INT_UNALIGNED, Math.min(first + count, slots - 1));
  }

  /**
   * Whether the slot is free, or so small that a label with that tag would have taken its place.
   */
  private static boolean isPast(int entry, int tag) {
    return Integer.compareUnsigned(entry, tag) <= 0;
  }

  /** The first block whose slot matches the label, which is nearly always the right one. */
  private int likely(long low) {
    int tag = tag(low);
    for (long slot = home(low); ; slot = after(slot)) {
      int entry = index.getAtIndex(JAVA_INT_UNALIGNED, slot);
      if (isPast(entry, tag | blockMask)) {
        return isPast(entry, tag) ? NONE : (entry & blockMask) - 1;
      }
    }
  }

  // The home slot and the tag both come from the low half: the high half of a set's label is a
  // minimum, and far from uniform.
  private long home(long low) {
    return Math.unsignedMultiplyHigh(low, slots);
  }

  private int tag(long low) {
    return (int) low & ~blockMask;
  }

  private long after(long slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  private void makeRoot(int block, long size, int first) {
    setWord(block, ROOT | size << NUMBER_BITS | first);
  }

  private void setNeighbour(int block, int neighbour) {
    long others = word(block) & ((1L << (2 * NUMBER_BITS)) - 1);
    setWord(block, others | (long) (neighbour >>> Character.SIZE) << (2 * NUMBER_BITS));
    blocks.set(JAVA_CHAR_UNALIGNED, (long) block * BLOCK_BYTES + 24, (char) neighbour);
  }

  private long word(int block) {
    return blocks.get(JAVA_LONG_UNALIGNED, (long) block * BLOCK_BYTES + 16);
  }

  private void setWord(int block, long word) {
    blocks.set(JAVA_LONG_UNALIGNED, (long) block * BLOCK_BYTES + 16, word);
  }
}
