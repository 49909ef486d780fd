package io.ringstream.api;

/**
 * How many shards the cluster has, and should have.
 *
 * @param open how many take new links. A new shard does once it has a leader, and one that is far
 *     larger than the others, or on a far fuller disk, does not.
 * @param recommended the count that suits the nodes and the stored links; never less than {@code
 *     count}
 * @param limit the highest count to which these nodes may grow
 */
public record Shards(int count, int open, int recommended, int limit) {}
