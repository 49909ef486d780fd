package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.model.Batch;
import io.ringstream.model.BatchTimeline;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.shard.protocol.SaveMessages.SaveMany;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Sensors send a link each to a cluster that is large enough to relay them. The times are
 * simulated. journal/one-beat.md has the figures for {@code -Dnodes=64 -Dsensors=625}.
 */
class ManySensorsTest {
  private static final int NODES = Integer.getInteger("nodes", 25);
  private static final int SENSORS_PER_NODE = Integer.getInteger("sensors", 150);
  private static final int SECONDS = 3;
  private static final int BEATS = 5 * SECONDS + 1;
  private static final Shape SHAPE =
      new Shape(
          NODES, NODES, 100_000, 0, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private final ChunkBuilder builder = new ChunkBuilder();
  private final List<Long> waitMillis = new ArrayList<>();
  private int sent;
  private int unsaved;
  private int messages;

  @BeforeEach
  void start() {
    fleet.calm();
    world.runFor(20 * SECOND);
    // Each gateway finds the leaders.
    send(1);
    awaitAll();
    waitMillis.clear();
  }

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @Test
  void eachNodeCallsOnlyItsRowAndItsColumn() {
    fleet
        .network()
        .measure((_, _, kind, requests, _) -> messages += kind == SaveMany.class ? requests : 0);

    send(SECONDS);
    awaitAll();

    assertThat(messages / NODES / BEATS).isLessThanOrEqualTo(2 * (int) Math.sqrt(NODES));
    assertThat(percentile(99)).isLessThan(500);
    assertThatEachLinkIsSavedOnce();
  }

  @Test
  void relaysThatDieOrStallLoseNothingAndHoldUpFew() {
    // Just after a beat, when they have passed batches on.
    world.after(SECOND + 30 * MILLI, () -> fleet.hosts().get(NODES - 1).kill(false));
    world.after(SECOND + 10 * MILLI, () -> fleet.hosts().get(NODES - 7).life().pause(3 * SECOND));

    send(SECONDS);
    awaitAll();

    assertThat(percentile(75)).isLessThan(800);
    assertThat(percentile(100)).isGreaterThan(1_000);
    assertThatEachLinkIsSavedOnce();
  }

  private void send(int seconds) {
    for (int i = 0; i < seconds * NODES * SENSORS_PER_NODE; i++) {
      builder.add(new Link("hub", "leaf-" + sent, Sensors.EPOCH, "", List.of()));
      var batch =
          new Batch(
              new Batch.Origin("sensor-" + sent++, 0, 0),
              new ClientKey("", ""),
              List.of(PackedChunk.of(builder.take())),
              /* deferrable= */ true,
              0,
              new BatchTimeline());
      world.after(world.between(0, seconds * SECOND), () -> save(batch, world.nowMicros()));
    }
    unsaved += seconds * NODES * SENSORS_PER_NODE;
  }

  private void save(Batch batch, long sinceMicros) {
    fleet.ask(
        node -> node.links().save(batch),
        _ -> {
          unsaved--;
          waitMillis.add((world.nowMicros() - sinceMicros) / MILLI);
        },
        _ -> world.after(100 * MILLI, () -> save(batch, sinceMicros)));
  }

  private void awaitAll() {
    assertThat(world.runUntil(() -> unsaved == 0, 30 * SECOND)).isTrue();
    waitMillis.sort(null);
  }

  private long percentile(int percent) {
    return waitMillis.get((waitMillis.size() - 1) * percent / 100);
  }

  private void assertThatEachLinkIsSavedOnce() {
    world.runFor(10 * SECOND);
    var answer = new AtomicReference<Answer.Summary>();
    fleet.ask(
        fleet.hosts().getFirst(),
        node -> node.questions().summary(Freshness.FRESH),
        answer::set,
        _ -> {});
    assertThat(world.runUntil(() -> answer.get() != null, 10 * SECOND)).isTrue();
    assertThat(answer.get().links()).isEqualTo(sent);
    assertThat(answer.get().entities()).isEqualTo(sent + 1);
  }
}
