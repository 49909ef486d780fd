package io.ringstream.forest.bulk;

/** The positions of a shard that one task of the first step reads. */
public record ShardPart(int shard, long from, long to) {
  /**
   * The first tasks have the first part of each shard, and so on.
   *
   * @param splits each shard has so many equal parts more than one
   */
  public static ShardPart of(BuildSpec spec, int splits, int task) {
    int shard = task % spec.shards();
    int number = task / spec.shards();
    long end = spec.positions().get(shard);
    return new ShardPart(shard, end * number / (splits + 1), end * (number + 1) / (splits + 1));
  }

  public long length() {
    return to - from;
  }
}
