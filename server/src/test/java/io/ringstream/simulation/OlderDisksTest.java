package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator sees of a {@link ControllerRollBack}. */
class OlderDisksTest {
  private static final Shape SHAPE =
      new Shape(6, 6, 300, 100, 20, Duration.ofHours(1), Duration.ofHours(1), 200, 0);

  private World world;
  private Fleet fleet;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theClusterRefusesAndSaysWhyUntilTheMemberWithTheHoldReturns(long seed) throws IOException {
    try (FileSystem disks = Jimfs.newFileSystem(Configuration.unix())) {
      world = new World(seed, null);
      fleet = new Fleet(world, SHAPE, disks.getPath("/"));
      fleet.calm();
      world.runFor(30 * SECOND);
      var rollBack = new ControllerRollBack(world, fleet);
      Host witness = rollBack.witness();
      Runnable setHold =
          () ->
              await(witness, node -> node.jobs().setHold("legal", "true", Author.cluster("desk")));

      assertThat(rollBack.strike(setHold)).isTrue();
      world.runFor(30 * SECOND);

      for (Host host : fleet.hosts().stream().filter(Host::isUp).toList()) {
        assertThat(ask(host, node -> node.jobs().holds())).isEmpty();
        assertThat(await(host, ClusterApi::status).warnings().getFirst())
            .contains("lack changes that nodes [" + witness.id() + "] have seen");
      }
      fleet.hosts().forEach(Host::start);
      assertThat(await(witness, node -> node.jobs().holds()).holds()).containsKey("legal");
    }
  }

  private <T> T await(Host host, Function<ClusterApi, CompletableFuture<T>> request) {
    return Stream.generate(() -> ask(host, request))
        .limit(10)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow();
  }

  /** Empty if the node refuses. */
  private <T> Optional<T> ask(Host host, Function<ClusterApi, CompletableFuture<T>> request) {
    var outcome = new CompletableFuture<Optional<T>>();
    fleet.ask(
        host,
        request,
        reply -> outcome.complete(Optional.of(reply)),
        _ -> outcome.complete(Optional.empty()));
    world.runUntil(outcome::isDone, 10 * SECOND);
    return outcome.resultNow();
  }
}
