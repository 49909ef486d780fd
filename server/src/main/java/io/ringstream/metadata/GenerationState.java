package io.ringstream.metadata;

/**
 * How far a generation has got, as far as the metadata knows. It passes the states from {@link
 * #NEW} on in their order, and skips those of the base if it has none.
 */
public enum GenerationState {
  /** It only holds the place of a forest, which was given up or is being restored, and stays so. */
  DISCARDED,

  /** Its directory has no nodes yet. */
  NEW,

  /** The nodes build its base in bulk. */
  BUILDING_BASE,

  /** The base is committed, and the replicas fetch its files. */
  COPYING_BASE,

  /** The directory is ready, and too few nodes are up for a ring. */
  AWAITING_RING,

  /** It has a head, homes and stages. Only the head's reports tell whether they have caught up. */
  HAS_RING
}
