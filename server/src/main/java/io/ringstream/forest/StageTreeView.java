package io.ringstream.forest;

/**
 * The view of a stage's blocks that listing members and finding paths need, whether the stage is in
 * memory or on disk.
 */
interface StageTreeView {
  /** The join by which a block stopped being a root; for a root, later than any. */
  int joinNumber(int block);

  /** The next block on the way along the tree links to the root. */
  int neighbour(int block);

  default boolean isRoot(int block) {
    return joinNumber(block) == Integer.MAX_VALUE;
  }
}
