package io.ringstream.metadata;

/**
 * A member of a large cluster whose core is nearly full while the others' are not, or is often
 * taken away by its host. Nothing is wrong with it, and it is {@linkplain ClusterMetadata#isSpared
 * spared} until it has idle time.
 *
 * @param keepsHomes moving homes costs a replay, so they leave only if the rest was not enough
 */
public record BusyNode(int node, boolean keepsHomes) {}
