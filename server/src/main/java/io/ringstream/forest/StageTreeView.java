package io.ringstream.forest;

/** What members and paths need to know about a stage's blocks, in memory or on disk. */
interface StageTreeView {
  /** The join by which a block stopped being a root; for a root, later than any. */
  int joinNumber(int block);

  /** The next block on the way along the tree links to the root. */
  int neighbour(int block);

  default boolean isRoot(int block) {
    return joinNumber(block) == Integer.MAX_VALUE;
  }
}
