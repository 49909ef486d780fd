package io.ringstream.home;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.platform.rpc.RpcException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a feeder or a lookup needs of the head's {@link HomeLineup}. It comes with each request,
 * because the metadata's lineup may be out of date.
 *
 * @param homes the node of each partition
 * @param standbys the same, or {@code NOBODY}
 */
public record HomeRoutes(int[] homes, int[] standbys) {
  public static HomeRoutes of(HomeLineup lineup) {
    int partitions = lineup.partitions().size();
    return new HomeRoutes(
        IntStream.range(0, partitions).map(partition -> lineup.home(partition).node()).toArray(),
        IntStream.range(0, partitions)
            .mapToObj(lineup::standby)
            .mapToInt(copy -> copy.map(HomeLineup.Copy::node).orElse(RpcException.NOBODY))
            .toArray());
  }

  /** Those of the attempt, unless the generation's homes never change. */
  public static HomeRoutes of(@Nullable Attempt attempt, ForestGeneration generation) {
    HomeRoutes routes = attempt == null ? null : attempt.routes();
    checkState(routes != null || !generation.ring().hasLineup(), "only the head knows the homes");
    return routes != null ? routes : of(requireNonNull(generation.ring().homes()).copies());
  }

  /** All homes and standbys, in rising order. */
  public int[] nodes() {
    return IntStream.concat(IntStream.of(homes), IntStream.of(standbys))
        .filter(node -> node != RpcException.NOBODY)
        .sorted()
        .distinct()
        .toArray();
  }
}
