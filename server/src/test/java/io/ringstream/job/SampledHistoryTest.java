package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Policy;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunks;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.read.ShardReadService;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aging on a real store, of which each count has time to read only one chunk. */
class SampledHistoryTest {
  private static final int CHUNK_LINKS = 200;

  private final ManualEventLoop scan = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private ShardStateMachine replica;
  private LinkStore store;

  @BeforeEach
  void start(@TempDir Path folder) {
    replica = new ShardStateMachine(folder, 1);
    replica.open(null);
    store = replica.store();
    new ShardReadService(
        new LoopRpc(peers, new ManualEventLoop()),
        new LoopRpc(peers, scan),
        TestMetadata.metadataCache(folder, TestMetadata.founding(1)),
        _ -> replica,
        new ForestMemoryLimits(4, 0, 0, 1_000));
  }

  @AfterEach
  void close() {
    replica.close();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 5, 40})
  void aSmallHistoryBetweenTheSlicesIsNotDeletedForAFlood(double floodDays) {
    IntStream.range(0, 25).forEach(day -> send(day, day + 1, 20));
    send(25, 25 + floodDays, 300_000);

    assertThatThrownBy(this::plan).hasMessageContaining("look for a flood");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 9, 11})
  void norIsOneOfWhichFewSlicesAreRead(int floodFactor) {
    send(0, 96, 20_000);
    send(96, 101, floodFactor * 20_000);

    assertThatThrownBy(this::plan).hasMessageContaining("look for a flood");
  }

  @Test
  void norIsOneThatWasImported() {
    IntStream.range(0, 25).forEach(day -> send(day, day + 1, 20, _ -> 25));
    send(25.1, 25.2, 300_000);

    assertThatThrownBy(this::plan).hasMessageContaining("look for a flood");
  }

  @Test
  void norOneThatFollowsThePositionsOfAnEarlierCut() {
    send(-25, 0, 20_000);
    store.closeSegment();
    store.rewrite(
        store.segments().getFirst(),
        chunk -> {
          var all = new BitSet();
          all.set(0, chunk.links());
          return all;
        });

    aSmallHistoryBetweenTheSlicesIsNotDeletedForAFlood(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 100, 1_000})
  void aSteadyStreamIsAged(int days) {
    send(0, days, 300_000);

    assertThat(plan()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void soIsOneWithQuietWeekends(int weekday) {
    IntStream.range(0, 35)
        .forEach(day -> send(day, day + 1, (day + weekday) % 7 < 2 ? 1_000 : 10_000));

    assertThat(plan()).isPresent();
  }

  private void send(double fromDay, double toDay, int links) {
    send(fromDay, toDay, links, day -> day);
  }

  private void send(double fromDay, double toDay, int links, DoubleUnaryOperator arrival) {
    for (int first = 0; first < links; first += CHUNK_LINKS) {
      store.append(
          Chunks.pack(
              IntStream.range(first, Math.min(links, first + CHUNK_LINKS))
                  .mapToDouble(i -> fromDay + (toDay - fromDay) * i / links)
                  .mapToObj(day -> link(day, arrival.applyAsDouble(day)))
                  .toList()));
      store.commit();
    }
  }

  private static Link link(double day, double arrivalDay) {
    return new Link("a", "b", at(day), "s", List.of(), "", "token", at(arrivalDay));
  }

  private static Instant at(double day) {
    return Instant.ofEpochMilli(Traffic.millis(day));
  }

  private Optional<AgingPlanner.Cut> plan() {
    List<CountedMatches> sample = List.of();
    for (int slices = 0; slices < 16; slices++) {
      CompletableFuture<CountedMatches> reply =
          peers.ask(
              new CountMatches(
                  0, store.end(), 1, 1, new Formula.Constant(true), null, 0, slices, true));
      scan.runFor(0);
      sample = AgingPlanner.merged(sample, List.of(reply.resultNow()));
    }
    return new AgingPlanner(new Policy.Aging(0.8, 0.5, List.of(), 0L), at(2_000))
        .plan(sample, store.end(), 0);
  }
}
