package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.forest.base.TreeFile;
import java.lang.foreign.MemorySegment;

/**
 * Roots the trees of a forest, and numbers their vertices so that each one's largest child follows
 * it (heavy-path decomposition). The way from any vertex to its root is then at most log n runs of
 * consecutive rows.
 *
 * <p>It needs no lists of neighbors. A vertex keeps the exclusive or of its edges, which is its one
 * edge when it has become a leaf. Leaves are peeled off until only roots are left.
 */
final class HeavyPathLayout {
  static final int BYTES_PER_VERTEX = 32;

  // Offsets in a vertex's row. Numbers that may be absent are stored plus one.
  private static final int LINKS = 0;
  private static final int NEIGHBORS = 8;
  private static final int DEGREE = 12;
  private static final int DESCENDANTS = 16;
  private static final int LARGEST_CHILD = 20;
  private static final int PEELED_BEFORE = 24;
  private static final int ROW = 28;
  private static final int NONE = -1;

  private final MemorySegment memory;
  private final int vertices;
  private final Rows rows;
  private int scanned;
  private int peeling = NONE;
  private int lastPeeled = NONE;
  private int descending = NONE;
  private int nextRow;
  private int pathStart;
  private int pathParent;

  /** Takes the rows in order. A vertex without edges gets none. */
  interface Rows {
    /** The link leads to the vertex's parent. {@code pathParent} is the row above the path. */
    void add(int vertex, int row, long link, int pathStart, int pathParent);
  }

  HeavyPathLayout(TaskContext context, int vertices, Rows rows) {
    this.memory = context.newMemory((long) vertices * BYTES_PER_VERTEX);
    this.vertices = vertices;
    this.rows = rows;
  }

  /** The link's end is at {@code a}. */
  void add(int a, long link, int b) {
    toggle(a, link, b, 1);
    toggle(b, LinkEnd.opposite(link), a, 1);
  }

  /** Does the work of one vertex, or returns false if none is left. */
  boolean advance() {
    if (peeling != NONE) {
      peeling = get(peeling, DEGREE) == 1 ? peel(peeling) : NONE;
    } else if (scanned < vertices) {
      peeling = scanned++;
    } else if (descending != NONE) {
      set(descending, ROW, nextRow + 1);
      rows.add(descending, nextRow++, links(descending), pathStart, pathParent);
      descending = get(descending, LARGEST_CHILD) - 1;
    } else if (lastPeeled != NONE) {
      startPathIfNew(lastPeeled);
      lastPeeled = get(lastPeeled, PEELED_BEFORE);
    } else {
      return false;
    }
    return true;
  }

  /** Returns the leaf's parent. */
  private int peel(int leaf) {
    int parent = get(leaf, NEIGHBORS);
    set(leaf, DEGREE, 0);
    push(leaf);
    toggle(parent, LinkEnd.opposite(links(leaf)), leaf, -1);
    set(parent, DESCENDANTS, get(parent, DESCENDANTS) + get(leaf, DESCENDANTS) + 1);
    int largest = get(parent, LARGEST_CHILD) - 1;
    if (largest == NONE || get(leaf, DESCENDANTS) > get(largest, DESCENDANTS)) {
      set(parent, LARGEST_CHILD, leaf + 1);
    }
    if (get(parent, DEGREE) == 0) {
      toggle(parent, LinkEnd.NONE, NONE, 0);
      push(parent);
    }
    return parent;
  }

  private void push(int vertex) {
    set(vertex, PEELED_BEFORE, lastPeeled);
    lastPeeled = vertex;
  }

  /** Vertices come in the reverse order of peeling, so the parent has its row. */
  private void startPathIfNew(int vertex) {
    if (get(vertex, ROW) == 0) {
      int parent = get(vertex, NEIGHBORS);
      descending = vertex;
      pathStart = nextRow;
      pathParent = parent == NONE ? TreeFile.NO_ROW : get(parent, ROW) - 1;
    }
  }

  private void toggle(int vertex, long link, int neighbor, int degreeChange) {
    memory.set(JAVA_LONG_UNALIGNED, offset(vertex, LINKS), links(vertex) ^ link);
    set(vertex, NEIGHBORS, get(vertex, NEIGHBORS) ^ neighbor);
    set(vertex, DEGREE, get(vertex, DEGREE) + degreeChange);
  }

  private long links(int vertex) {
    return memory.get(JAVA_LONG_UNALIGNED, offset(vertex, LINKS));
  }

  private int get(int vertex, int field) {
    return memory.get(JAVA_INT_UNALIGNED, offset(vertex, field));
  }

  private void set(int vertex, int field, int value) {
    memory.set(JAVA_INT_UNALIGNED, offset(vertex, field), value);
  }

  private static long offset(int vertex, int field) {
    return (long) vertex * BYTES_PER_VERTEX + field;
  }
}
