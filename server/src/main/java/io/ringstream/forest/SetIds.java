package io.ringstream.forest;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.model.Label;
import java.util.function.ObjLongConsumer;

/**
 * The ids of a stage's sets, where they differ from the labels. A set's <i>id</i> is its smallest
 * fingerprint. A growth may lower it, but leaves the label alone, so that cached labels stay good.
 *
 * <p>An id that a histogram has seen is kept, with the size from which it held. Sizes only grow, so
 * a listing that knows a set's size at its snapshot point can find the id.
 *
 * <pre>
 * for each block: its newest entry + 1, or 0; i32
 * entry = id (16 bytes) | size i64 | the block's previous entry + 1, or 0; i32
 * </pre>
 */
final class SetIds implements AutoCloseable {
  private static final int ENTRY_BYTES = 28;
  private static final int LOW_AT = 8;
  private static final int SIZE_AT = 16;
  private static final int PREVIOUS_AT = 24;
  private static final int NONE = -1;

  private final UnionFind blocks;
  private final GrowingMemory newest = new GrowingMemory();
  private final GrowingMemory entries = new GrowingMemory();
  private int keptEntries;

  SetIds(UnionFind blocks) {
    this.blocks = blocks;
  }

  boolean isEmpty() {
    return entries.size() == 0;
  }

  long bytes() {
    return newest.size() + entries.size();
  }

  boolean differsFromLabel(int root) {
    return newestEntry(root) != NONE;
  }

  long high(int root) {
    int entry = newestEntry(root);
    return entry == NONE ? blocks.high(root) : word(entry, 0);
  }

  long low(int root) {
    int entry = newestEntry(root);
    return entry == NONE ? blocks.low(root) : word(entry, LOW_AT);
  }

  /** The id of a block's set now, or at a snapshot point at which it was a root of that size. */
  Label idAt(int root, long size) {
    int entry = newestEntry(root);
    while (entry != NONE && word(entry, SIZE_AT) > size) {
      entry = previous(entry);
    }
    return entry == NONE ? blocks.label(root) : idOf(entry);
  }

  /** Notes that a root's set has that fingerprint. The set's size must already count it. */
  void include(int root, long high, long low) {
    if (!Label.isSmaller(high, low, high(root), low(root))) {
      return;
    }
    int entry = newestEntry(root);
    if (entry < keptEntries) {
      long offset = entries.extend(ENTRY_BYTES);
      entries.segment().set(JAVA_INT_UNALIGNED, offset + PREVIOUS_AT, entry + 1);
      entry = (int) (offset / ENTRY_BYTES);
      newest.extend(Math.max(0, (root + 1L) * Integer.BYTES - newest.size()));
      newest.segment().setAtIndex(JAVA_INT_UNALIGNED, root, entry + 1);
    }
    long offset = (long) entry * ENTRY_BYTES;
    entries.segment().set(JAVA_LONG_UNALIGNED, offset, high);
    entries.segment().set(JAVA_LONG_UNALIGNED, offset + LOW_AT, low);
    entries.segment().set(JAVA_LONG_UNALIGNED, offset + SIZE_AT, blocks.size(root));
  }

  /** Keeps the present ids for a snapshot point. */
  void keep() {
    keptEntries = (int) (entries.size() / ENTRY_BYTES);
  }

  /** Gives each id of a block, with the size from which it held, the newest first. */
  void forEach(int block, ObjLongConsumer<Label> action) {
    for (int entry = newestEntry(block); entry != NONE; entry = previous(entry)) {
      action.accept(idOf(entry), word(entry, SIZE_AT));
    }
  }

  @Override
  public void close() {
    newest.close();
    entries.close();
  }

  private int newestEntry(int block) {
    return (long) block * Integer.BYTES < newest.size()
        ? newest.segment().getAtIndex(JAVA_INT_UNALIGNED, block) - 1
        : NONE;
  }

  private int previous(int entry) {
    return entries.segment().get(JAVA_INT_UNALIGNED, (long) entry * ENTRY_BYTES + PREVIOUS_AT) - 1;
  }

  private Label idOf(int entry) {
    return new Label(word(entry, 0), word(entry, LOW_AT));
  }

  private long word(int entry, int at) {
    return entries.segment().get(JAVA_LONG_UNALIGNED, (long) entry * ENTRY_BYTES + at);
  }
}
