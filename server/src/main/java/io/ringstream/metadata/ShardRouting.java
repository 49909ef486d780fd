package io.ringstream.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.model.Batch;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which shard takes a batch, and where an earlier try of it may have been saved.
 *
 * <p>A batch counts once across changes, because of two rules. A gateway saves it only after every
 * one of its {@link #earlierShardsOf earlier shards} has denied having it. And a shard denies that
 * only once it will never again save a batch that was routed by an older version.
 *
 * @param version grows with each change of {@code current}
 * @param founded how many shards the cluster began with
 * @param earlier the tables under which a batch that may still be retried could have been saved
 */
public record ShardRouting(int version, int founded, Table current, List<Replaced> earlier) {
  /** As long as a shard remembers a batch: the promised week, and a day for slewed clocks. */
  static final int KEEP_HOURS = 8 * 24;

  /** Batches go to the first {@code shards} shards, except for those that are {@code closed}. */
  public record Table(int shards, List<Integer> closed) {
    public List<Integer> open() {
      return IntStream.range(0, shards).filter(shard -> !closed.contains(shard)).boxed().toList();
    }

    /**
     * A retry must find its first try, so this function must never change. A producer's sequences
     * go round all the shards, which spreads a hot one evenly and leaves each shard few of its
     * batches to remember. Closing a shard moves no batch of an open one.
     */
    public int shardOf(Batch.Origin origin) {
      long turn =
          (Hashing.komihash5_0().hashCharsToLong(origin.producer()) >>> 2) + origin.sequence();
      int shard = (int) (turn % shards);
      if (!closed.contains(shard)) {
        return shard;
      }
      List<Integer> open = open();
      return open.get((int) (turn / shards % open.size()));
    }
  }

  /** {@code hours} is the monotonic time that active controllers have counted since. */
  public record Replaced(Table table, int hours) {}

  public static ShardRouting founding(int shards) {
    return new ShardRouting(0, shards, new Table(shards, List.of()), List.of());
  }

  /** The shards, other than its present one, that may have saved that batch. */
  public List<Integer> earlierShardsOf(Batch.Origin origin) {
    return earlier.stream()
        .map(replaced -> replaced.table().shardOf(origin))
        .distinct()
        .filter(shard -> shard != current.shardOf(origin))
        .toList();
  }

  public ShardRouting replacedBy(Table next) {
    Stream<Replaced> others = earlier.stream().filter(replaced -> !replaced.table().equals(next));
    return new ShardRouting(
        version + 1,
        founded,
        next,
        Stream.concat(others, Stream.of(new Replaced(current, 0))).toList());
  }

  /** A table's first hour may be a part of one, so it does not count. */
  public ShardRouting anHourLater() {
    return new ShardRouting(
        version,
        founded,
        current,
        earlier.stream()
            .filter(replaced -> replaced.hours() < KEEP_HOURS)
            .map(replaced -> new Replaced(replaced.table(), replaced.hours() + 1))
            .toList());
  }
}
