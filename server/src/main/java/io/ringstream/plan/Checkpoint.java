package io.ringstream.plan;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Tally;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A point that has been all the way round the ring, to which every stage can be set back together.
 *
 * @param watermark the watermark at exactly this point, or {@link #BETWEEN_WATERMARKS}
 * @param positions for each shard, how far its links have been fed
 * @param links those of them that survive the generation's cuts
 * @param counts what the generation's last order found in them
 * @param stages for each stage; all but the last are sealed
 */
public record Checkpoint(
    long watermark,
    long[] positions,
    long links,
    @JsonAlias("dropped") OrderCounts counts,
    List<Tally> stages) {
  public static final long BETWEEN_WATERMARKS = -1;

  public static Checkpoint empty(int shards) {
    return new Checkpoint(BETWEEN_WATERMARKS, new long[shards], 0, OrderCounts.NONE, List.of());
  }

  public Checkpoint withStages(List<Tally> tallies) {
    return new Checkpoint(watermark, positions, links, counts, tallies);
  }

  public Extent extent(int stage) {
    return stage < stages.size() ? stages.get(stage).extent() : Extent.EMPTY;
  }

  public long fed() {
    return LongStream.of(positions).sum();
  }

  public boolean hasReached(long[] others) {
    return IntStream.range(0, positions.length)
        .allMatch(shard -> positions[shard] >= others[shard]);
  }

  public long entities() {
    return stages.stream().mapToLong(Tally::entities).sum();
  }

  public long groups() {
    return entities() - joins();
  }

  public long joins() {
    return stages.stream().mapToLong(Tally::joins).sum();
  }

  public long largest() {
    return stages.stream().mapToLong(Tally::largest).max().orElse(0);
  }
}
