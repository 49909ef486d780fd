package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunks;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.dedup.DedupSettings;
import io.ringstream.shard.dedup.SpillRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Ten days of senders that take a new name at every start, on four nodes with one token. The clock
 * by which producers age moves ten minutes for each round of batches. Some batches are sent again,
 * up to exactly a week later, and faults come in between.
 */
final class ProducerWeek {
  private static final int DAYS = 10;
  private static final int MINUTES_PER_ROUND = 10;
  private static final int ROUNDS_PER_DAY = 24 * 60 / MINUTES_PER_ROUND;
  private static final int ROUNDS_PER_WEEK = 7 * ROUNDS_PER_DAY;
  private static final int MAX_UNDERWAY = 4_000;

  /** A sensor that sent more would leave no more to remember. */
  private static final int BATCHES_PER_SENSOR_DAY = 64;

  private static final ClientKey SENDER = new ClientKey("fleet", "");
  private static final List<PackedChunk> ONE_LINK =
      List.of(Chunks.pack(List.of(new Link("a", "b", Sensors.EPOCH, "", List.of()))));

  private final World world = new World(1, null);
  private final Size size;
  private final Fleet fleet;
  private final ListMultimap<Integer, Saved> retriesByRound = ArrayListMultimap.create();
  private long clockMillis;
  private int underway;
  private long batches;
  private long retries;

  /** Each sensor restarts once a day, and each cron machine sends one batch every minute. */
  record Size(int sensors, int cronMachines, double retryChance, long heapBytes, long maxNames) {}

  private record Saved(Batch.Origin origin, long watermark) {}

  ProducerWeek(Size size, Path root) {
    this.size = size;
    var shape = new Shape(4, 4, 1 << 20, 2, 200, Duration.ofHours(1), Duration.ofHours(1), 200, 0);
    this.fleet = new Fleet(world, shape, root);
    var settings = new DedupSettings(size.heapBytes(), size.maxNames(), () -> clockMillis);
    fleet.hosts().forEach(host -> host.setDedup(settings));
    fleet.calm();
    awaitWhole();
  }

  /** Runs at full size, with the settings of a real node, in the folder that is named. */
  public static void main(String[] arguments) throws IOException {
    DedupSettings real = DedupSettings.standard(() -> 0);
    var size = new Size(40_000, 1_000, 0.02, real.heapBytes(), real.maxNames());
    new ProducerWeek(size, Path.of(arguments[0])).run(System.out::println);
  }

  /** Returns how many retries were checked. */
  long run(Consumer<String> report) throws IOException {
    for (int round = 0; round < DAYS * ROUNDS_PER_DAY; round++) {
      clockMillis += Duration.ofMinutes(MINUTES_PER_ROUND).toMillis();
      sendRound(round);
      if ((round + 1) % ROUNDS_PER_DAY == 0) {
        int day = (round + 1) / ROUNDS_PER_DAY;
        assertThat(status().linksSaved()).as("links after day %d", day).isEqualTo(batches);
        assertThat(status().warnings()).noneMatch(warning -> warning.contains("producer"));
        report.accept(describe(day));
        strikeAfter(day);
      }
    }
    return retries;
  }

  /** Sends a batch once, and returns the code of its refusal, or null if it is saved. */
  Code refusalOf(Batch.Origin origin) {
    var refused = new AtomicReference<Code>();
    underway++;
    fleet.ask(
        node -> node.links().save(new Batch(origin, SENDER, ONE_LINK)),
        _ -> underway--,
        refusal -> {
          refused.set(refusal.code());
          underway--;
        });
    awaitReplies();
    return refused.get();
  }

  /** Lets the producers age while nothing is sent. */
  void idle(Duration time) {
    for (long left = time.toMinutes(); left > 0; left -= MINUTES_PER_ROUND) {
      clockMillis += Duration.ofMinutes(MINUTES_PER_ROUND).toMillis();
      world.runFor(250 * MILLI);
    }
  }

  Status status() {
    var reply = new AtomicReference<Status>();
    fleet.ask(ClusterApi::status, reply::set, _ -> {});
    assertThat(world.runUntil(() -> reply.get() != null, 10 * SECOND)).isTrue();
    return reply.get();
  }

  /** The files of producers on the first node. */
  List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(fleet.hosts().getFirst().disk().data())) {
      return all.filter(ProducerWeek::isProducerFile).toList();
    }
  }

  private void sendRound(int round) {
    for (int run = 0; run < size.cronMachines() * MINUTES_PER_ROUND; run++) {
      sendNew(origin("send", round, run, 0), round);
    }
    for (int sensor = 0; sensor < size.sensors(); sensor++) {
      // Half of the sensors restart at the same moment, and the others throughout the day.
      int ownRound = round + (sensor % 2 == 0 ? 0 : sensor % ROUNDS_PER_DAY);
      int share = ownRound % ROUNDS_PER_DAY * BATCHES_PER_SENSOR_DAY;
      if (share % ROUNDS_PER_DAY < BATCHES_PER_SENSOR_DAY) {
        sendNew(origin("sensor", ownRound / ROUNDS_PER_DAY, sensor, share / ROUNDS_PER_DAY), round);
      }
    }
    for (Saved first : retriesByRound.removeAll(round)) {
      retries++;
      send(first.origin(), again -> assertThat(again).as("%s", first).isEqualTo(first.watermark()));
    }
    awaitReplies();
  }

  private static Batch.Origin origin(String kind, int start, int machine, int sequence) {
    long random = new SplittableRandom((long) start << 32 | machine).nextLong();
    return Batch.Origin.of(
        SENDER.token(),
        kind + "-" + Long.toHexString(random),
        sequence,
        new SplittableRandom(random + sequence).nextLong());
  }

  private void sendNew(Batch.Origin origin, int round) {
    batches++;
    send(
        origin,
        watermark -> {
          if (world.chance(size.retryChance())) {
            int delay = world.chance(0.5) ? ROUNDS_PER_WEEK : world.between(1, ROUNDS_PER_WEEK);
            retriesByRound.put(round + delay, new Saved(origin, watermark));
          }
        });
  }

  private void send(Batch.Origin origin, LongConsumer saved) {
    if (underway == MAX_UNDERWAY) {
      awaitReplies();
    }
    underway++;
    attempt(new Batch(origin, SENDER, ONE_LINK), saved);
  }

  private void attempt(Batch batch, LongConsumer saved) {
    fleet.ask(
        node -> node.links().save(batch),
        watermark -> {
          underway--;
          saved.accept(watermark);
        },
        refusal -> {
          assertThat(refusal.code())
              .as("%s", batch.origin())
              .isIn(Code.UNAVAILABLE, Code.BACKPRESSURE);
          world.after(100 * MILLI, () -> attempt(batch, saved));
        });
  }

  private void awaitReplies() {
    assertThat(world.runUntil(() -> underway == 0, 60 * SECOND))
        .as("all batches are saved")
        .isTrue();
  }

  /** By the time of the first retry after a week, every disk has been emptied once. */
  private void strikeAfter(int day) {
    List<Host> hosts = fleet.hosts();
    switch (day) {
      case 1, 8 -> hosts.forEach(host -> host.kill(true));
      case 2 -> clockMillis += Duration.ofDays(365).toMillis();
      case 3, 4, 5, 6 -> {
        hosts.get(day - 3).kill(false);
        hosts.get(day - 3).disk().wipe();
      }
      case 7 -> {
        for (int files = 0; files < 10; files++) {
          assertThat(hosts.getFirst().disk().damage(ProducerWeek::isProducerFile)).isNotNull();
        }
      }
      default -> {}
    }
    hosts.forEach(Host::start);
    awaitWhole();
  }

  private void awaitWhole() {
    for (int waits = 0; waits == 0 || !status().whole(); waits++) {
      assertThat(waits).as("waits for a whole cluster").isLessThan(100);
      world.runFor(5 * SECOND);
    }
  }

  private String describe(int day) throws IOException {
    long fileBytes = 0;
    for (Path file : files()) {
      fileBytes += Files.size(file);
    }
    Disk disk = fleet.hosts().getFirst().disk();
    byte[] snapshot = disk.log(0, disk.data().resolve("shard-0/log")).snapshot;
    return "day %d: %,d batches, %,d retries; node 0 has %,d bytes in %d files; a snapshot has %,d bytes"
        .formatted(
            day,
            batches,
            retries,
            fileBytes,
            files().size(),
            snapshot == null ? 0 : snapshot.length);
  }

  private static boolean isProducerFile(Path file) {
    return file.getFileName() != null && SpillRange.ofFile(file).isPresent();
  }
}
