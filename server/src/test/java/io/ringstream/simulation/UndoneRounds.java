package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import io.ringstream.ring.protocol.TakeoverMessages.DescribeStage;
import io.ringstream.simulation.EventCounts.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A run without the storm, whose faults would soon begin a ring epoch or a job, and so wipe out
 * what a takeover had spoiled. It aims one fault at a time at a calm ring that takes in new names,
 * links those names again when all is calm, and in the end asks for the group of every name. The
 * faults of experiments/redo-rules are planted under these runs.
 */
final class UndoneRounds {
  static final long FIRST_SEED = 12_500_001;

  private static final int STRIKES = 5;
  private static final int OLD_NAMES = 10;
  private static final int NEW_NAMES_PER_BURST = 3;

  /** A name is linked in so many bursts, so that later rounds find it at its home and cache it. */
  private static final int BURSTS_PER_NAME = 3;

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle = new Oracle();
  private final Sensors sensors;
  private final List<Analysts> analysts = new ArrayList<>();

  /** By whether the ring is a view's. */
  private final Map<Boolean, Head> heads = new HashMap<>();

  private Network.Listener aim = (_, _, _) -> {};
  private int names = OLD_NAMES;
  private int takeoverRequests;

  private record Head(Host host, long term) {}

  UndoneRounds(World world, Path root) {
    int nodes = world.oneOf(List.of(4, 5, 7, 7));
    int blocks = world.oneOf(List.of(30, 100, 3_000, 3_000));
    var shape =
        new Shape(
            nodes, nodes, blocks, 500, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);
    this.world = world;
    this.fleet = new Fleet(world, shape, root);
    this.sensors = new Sensors(world, fleet, oracle);
  }

  static boolean areIn(long seed) {
    return seed >= FIRST_SEED && seed < FIRST_SEED + 100_000;
  }

  void run() {
    // The usual caches forget a name before it can do harm.
    fleet.hosts().forEach(host -> host.setLabelCacheBytes(1 << 20));
    fleet.hosts().forEach(Host::start);
    fleet.network().listen(this::heard);
    new EraRunInspector(world, fleet).start();
    analysts.add(new Analysts(world, fleet, oracle));
    if (world.chance(0.3)) {
      var view = SimulatedView.ofAllLinks(world, fleet, oracle, "all");
      view.create();
      assertThat(world.runUntil(view::exists, 60 * SECOND)).as("the view exists").isTrue();
      analysts.add(new Analysts(world, fleet, oracle, view));
    }
    awaitCalm();
    for (int strike = 0; strike < STRIKES; strike++) {
      sendNewNames(300 * MILLI, () -> false);
      strike();
      awaitCalm();
    }
    // The heads that were replaced lead their shards again by then.
    world.runFor(12 * SECOND);
    analysts.forEach(it -> new Census(world, it).take(names));
    linkAgain();
    awaitCalm();
    analysts.forEach(it -> new Census(world, it).take(names));
    oracle.judge();
  }

  private void strike() {
    List<Runnable> faults =
        List.of(
            this::loseEndedRounds,
            this::loseEndedRounds,
            this::loseTheNewsOfALineup,
            this::loseASealedStage,
            this::delayLookups);
    world.oneOf(faults).run();
    aim = (_, _, _) -> {};
    fleet.network().heal();
  }

  /**
   * The head ends rounds that its builder does not get, and freezes. It either wakes during its
   * takeover and goes on, or sits out the era. So may another feeder.
   */
  private void loseEndedRounds() {
    boolean ofView = analysts.size() > 1 && world.chance(0.7);
    Host head = heads.get(ofView).host();
    long term = heads.get(ofView).term();
    fleet
        .network()
        .hold(
            request ->
                request instanceof RingMessage it && isOfView(it) == ofView && it.term() <= term,
            5 * SECOND);
    sendNewNames(world.between(300 * MILLI, 900 * MILLI), () -> false);
    if (ofView || world.chance(0.5)) {
      freezeUntilTakeover(head);
      sendNewNames(world.around(50 * MILLI), () -> false);
    } else {
      pause(head, world.between(1_500 * MILLI, 4 * SECOND));
    }
    if (!ofView && world.chance(0.3)) {
      freezeUntilTakeover(head);
      pause(world.oneOf(fleet.hosts()), world.between(SECOND, 3 * SECOND));
    }
    world.runFor(3 * SECOND);
  }

  /** The head leaves out a home and ends a round, and freezes before the controller knows of it. */
  private void loseTheNewsOfALineup() {
    Host head = heads.get(false).host();
    fleet
        .network()
        .hold(
            request -> request instanceof PollWatermark it && it.eras().lineup() != null,
            5 * SECOND);
    var reported = new boolean[1];
    aim =
        (_, home, request) -> {
          if (request instanceof ClaimNames && home != head.id()) {
            pause(fleet.hosts().get(home), world.between(400 * MILLI, 700 * MILLI));
            aim =
                (_, _, next) ->
                    reported[0] |= next instanceof PollWatermark it && it.eras().lineup() != null;
          }
        };
    sendNewNames(2 * SECOND, () -> reported[0]);
    world.runFor(world.between(20 * MILLI, 200 * MILLI));
    freezeUntilTakeover(head);
    world.runFor(SECOND);
  }

  /**
   * A sealed stage's host is replaced while the builder's results are under way. The head then
   * sends messages again that the builder has applied.
   */
  private void loseASealedStage() {
    var hasStruck = new boolean[1];
    aim =
        (_, _, request) -> {
          if (request instanceof RingMessage it
              && !it.allStats().isEmpty()
              && !it.bundles().isEmpty()) {
            fleet.network().hold(result -> result instanceof RingResult, SECOND);
            fleet
                .network()
                .loseNext(next -> next instanceof RingMessage first && first.allStats().isEmpty());
            hasStruck[0] = true;
            aim = (_, _, _) -> {};
          }
        };
    sendNewNames(2 * SECOND, () -> hasStruck[0]);
    sendNewNames(300 * MILLI, () -> false);
  }

  /** Later rounds then end between a question's watermark and the lookup of its names. */
  private void delayLookups() {
    fleet.network().hold(LookUpAtHome.class::isInstance, world.between(60 * MILLI, 300 * MILLI));
    sendNewNames(1_500 * MILLI, () -> false);
  }

  private void freezeUntilTakeover(Host head) {
    int earlier = takeoverRequests;
    world.happened(Event.PAUSE, "at node " + head.id());
    for (int step = 0; step < 400 && takeoverRequests == earlier; step++) {
      head.life().pause(6 * MILLI);
      world.runFor(5 * MILLI);
    }
  }

  private void pause(Host host, long micros) {
    world.happened(Event.PAUSE, "at node " + host.id());
    host.life().pause(micros);
  }

  /** It also asks about the newest names, and about those that are yet to come. */
  private void sendNewNames(long micros, BooleanSupplier isEnough) {
    long endMicros = world.nowMicros() + micros;
    while (world.nowMicros() < endMicros && !isEnough.getAsBoolean()) {
      names += NEW_NAMES_PER_BURST;
      int first = Math.max(0, names - BURSTS_PER_NAME * NEW_NAMES_PER_BURST);
      for (int batches = world.between(1, 3); batches > 0; batches--) {
        sensors.sendBetween(() -> world.between(first, names - 1), world.between(1, 2));
      }
      for (Analysts some : analysts) {
        some.askAbout(
            sensors.name(world.between(first, names - 1)),
            sensors.name(names + world.between(0, 6 * NEW_NAMES_PER_BURST)));
      }
      world.runUntil(isEnough, world.between(20 * MILLI, 80 * MILLI));
    }
  }

  /** Links the earlier names to new ones, through every shard and so every feeder. */
  private void linkAgain() {
    int end = names;
    for (int batch = 0; batch < 3 * fleet.hosts().size(); batch++) {
      int hub = names++;
      PrimitiveIterator.OfInt ends =
          IntStream.generate(() -> world.between(0, end - 1))
              .limit(end / 3)
              .flatMap(it -> IntStream.of(hub, it))
              .iterator();
      sensors.sendBetween(ends::nextInt, end / 3);
    }
  }

  private void awaitCalm() {
    assertThat(world.runUntil(sensors::areSettled, 60 * SECOND)).as("all is saved").isTrue();
    world.runFor(4 * SECOND);
    analysts.forEach(it -> new Census(world, it).awaitAnAnswer());
  }

  private void heard(int from, int to, RpcRequest<?> request) {
    if (request instanceof RingMessage it && it.allStats().isEmpty()) {
      heads.put(isOfView(it), new Head(fleet.hosts().get(from), it.term()));
    }
    takeoverRequests += request instanceof DescribeStage ? 1 : 0;
    aim.heard(from, to, request);
  }

  private static boolean isOfView(RingMessage message) {
    return ForestGeneration.isOfView(message.ringEpoch().generation());
  }
}
