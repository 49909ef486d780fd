package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.simulation.EventCounts.Event;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The clients that send batches, and send them again. */
final class Sensors {
  static final Instant EPOCH = Instant.parse("2025-06-01T00:00:00Z");
  static final List<String> NAMES = List.of("zeek", "suricata", "dns");
  static final List<String> TAGS = List.of("incident", "noise", "hold");

  // Where there are small jobs, most links come from a few entities, and links span hours.
  static final int BUSY_ENTITIES = 8;
  static final int MINUTES_OF_SMALL_JOBS = 600;

  private static final int WINDOW = 64;
  private static final int LATE_ONE_IN = 29;
  private static final ThreadLocal<ChunkBuilder> BUILDER =
      ThreadLocal.withInitial(ChunkBuilder::new);

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final List<List<Sending>> byProducer = new ArrayList<>();
  private int heavyBatchesLeft;
  private int anonymous;
  private int underway;

  /** One batch, through all its tries. */
  private static final class Sending {
    final List<Link> links;
    final Batch batch;
    final long seenBefore;
    final List<Sending> siblings;
    long watermark;
    boolean settled;
    boolean inDoubt;

    Sending(List<Link> links, Batch batch, long seenBefore, List<Sending> siblings) {
      this.links = links;
      this.batch = batch;
      this.seenBefore = seenBefore;
      this.siblings = siblings;
    }
  }

  Sensors(World world, Fleet fleet, Oracle oracle) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
    this.heavyBatchesLeft = world.chance(0.05) ? 3 : 0;
    for (int producers = world.between(1, 4); producers > 0; producers--) {
      byProducer.add(new ArrayList<>());
    }
  }

  static String entity(int number) {
    return "host:" + number;
  }

  /** Two in three entities are then in a network or under a domain. */
  static String indicator(int number) {
    return switch (number % 3) {
      case 0 -> "host:10.%d.%d.%d".formatted(number % 4, number / 256, number % 256);
      case 1 -> "domain:n%d.zone%d.example".formatted(number, number % 4);
      default -> entity(number);
    };
  }

  String name(int number) {
    return world.hasIndicators() ? indicator(number) : entity(number);
  }

  void start() {
    world.repeat(
        world.oneOf(List.of(60, 200, 200, 1_000)) * MILLI, fleet::isStormy, this::sendNext);
    world.repeat(SECOND, fleet::isStormy, this::repeatOne);
    world.repeat(8 * SECOND, fleet::isStormy, this::sendAnonymously);
  }

  /** Whether the fate of every batch is known. */
  boolean areSettled() {
    return underway == 0;
  }

  void sendNext() {
    sendNext(() -> heavyBatchesLeft > 0 && world.chance(0.05) ? heavyLinks() : someLinks());
  }

  /** Sends links between the entities that are drawn. */
  void sendBetween(IntSupplier entity, int links) {
    sendNext(
        () ->
            Stream.generate(() -> link(entity.getAsInt(), entity.getAsInt(), List.of()))
                .limit(links)
                .toList());
  }

  private void sendNext(Supplier<List<Link>> content) {
    int producer = world.between(0, byProducer.size() - 1);
    List<Sending> sent = byProducer.get(producer);
    if (sent.size() >= WINDOW && !sent.get(sent.size() - WINDOW).settled) {
      return;
    }
    List<Link> links = content.get();
    var origin = new Batch.Origin("producer-" + producer, sent.size(), links.hashCode());
    var sending =
        new Sending(
            links,
            new Batch(origin, sender(origin.producer()), pack(links)),
            oracle.highestSeen(),
            sent);
    sent.add(sending);
    underway++;
    if (world.chance(0.1)) {
      sending.inDoubt = true;
      send(sending);
    }
    send(sending);
  }

  static boolean isAnonymous(Link link) {
    return link.sensor().isEmpty();
  }

  /** No drawn predicate touches it, so that not knowing its fate blurs nothing else. */
  Link anonymousLink() {
    String name = "lone:" + anonymous++ + ".";
    return new Link(name, name, EPOCH.plus(Duration.ofDays(1)), "", List.of(), "", "", EPOCH);
  }

  private static ClientKey sender(String client) {
    return new ClientKey("sensors", client);
  }

  private void send(Sending sending) {
    save(
        sending.batch,
        watermark -> acknowledged(sending, watermark),
        refusal -> refused(sending, refusal));
  }

  private void save(Batch batch, Consumer<Long> saved, Consumer<Refusal> refused) {
    Host host = world.oneOf(fleet.hosts());
    fleet.ask(host, _ -> host.save(batch), saved, refused);
  }

  private void acknowledged(Sending sending, long watermark) {
    if (sending.settled) {
      world.happened(Event.BATCH_REPEATED, sending.batch.origin());
      assertThat(watermark)
          .as("the watermark of %s, sent again", sending.batch.origin())
          .isEqualTo(sending.watermark);
      return;
    }
    world.happened(Event.BATCH_SAVED, sending.batch.origin() + " at " + watermark);
    assertThat(watermark)
        .as("the watermark of %s", sending.batch.origin())
        .isGreaterThan(sending.seenBefore);
    sending.watermark = watermark;
    settle(sending);
    oracle.saved(watermark, sending.links);
  }

  private void refused(Sending sending, Refusal refusal) {
    boolean old = sending.siblings.size() - sending.batch.origin().sequence() > WINDOW;
    if (!refusal.code().isTemporary() && !(old && refusal.code() == Code.SEQUENCE_TOO_OLD)) {
      throw new AssertionError(sending.batch.origin() + " was refused for good", refusal);
    }
    sending.inDoubt |= refusal.code().status() != 429;
    if (!sending.inDoubt && !sending.settled && world.chance(0.5)) {
      settle(sending); // Nothing was saved, and the answers had better agree.
    } else if (!sending.settled) {
      world.after(world.around(300 * MILLI), () -> send(sending));
    }
  }

  private void settle(Sending sending) {
    sending.settled = true;
    underway--;
  }

  private void repeatOne() {
    List<Sending> saved =
        world.oneOf(byProducer).stream().filter(sending -> sending.watermark > 0).toList();
    if (saved.isEmpty()) {
      return;
    }
    Sending sending = world.oneOf(saved);
    if (world.chance(0.8)) {
      send(sending);
      return;
    }
    Batch.Origin first = sending.batch.origin();
    var forged =
        new Batch(
            new Batch.Origin(first.producer(), first.sequence(), first.bodyHash() + 1),
            sending.batch.sender(),
            pack(someLinks()));
    save(forged, _ -> fail(first + " was accepted with another body"), _ -> {});
  }

  private void sendAnonymously() {
    List<Link> links = List.of(anonymousLink());
    underway++;
    fleet.ask(
        node -> node.links().save(new Batch(null, sender("somebody"), pack(links))),
        watermark -> {
          underway--;
          oracle.saved(watermark, links);
        },
        refusal -> {
          underway--;
          if (refusal.code().status() != 429) {
            oracle.lostTrackOfAnonymousBatch();
          }
        });
  }

  private List<Link> someLinks() {
    int most = 1 + fleet.shape().entities() / world.oneOf(List.of(10, 40, 100));
    return Stream.generate(() -> link(TAGS.stream().filter(_ -> world.chance(0.2)).toList()))
        .limit(world.chance(0.05) ? 0 : world.between(1, most))
        .toList();
  }

  /** With tags that do not compress, a few hundred links need several messages and log entries. */
  private List<Link> heavyLinks() {
    heavyBatchesLeft--;
    world.happened(Event.BATCH_IN_FRAGMENTS, "");
    SplittableRandom noise = world.split();
    Supplier<String> tag =
        () -> {
          byte[] bytes = new byte[90];
          noise.nextBytes(bytes);
          return Base64.getEncoder().encodeToString(bytes);
        };
    return Stream.generate(() -> link(Stream.generate(tag).limit(12).toList()))
        .limit(world.between(500, 1_600))
        .toList();
  }

  /** Half join near neighbours, which makes long chains. A few are days late. */
  private Link link(List<String> tags) {
    int entities = fleet.shape().entities();
    int src = world.between(0, entities - 1);
    int dst =
        world.chance(0.5) ? (src + world.between(0, 2)) % entities : world.between(0, entities - 1);
    return link(world.hasSmallJobs() && world.chance(0.7) ? src % BUSY_ENTITIES : src, dst, tags);
  }

  private Link link(int src, int dst, List<String> tags) {
    Instant time = EPOCH.plusMillis(world.nowMicros() / MILLI - world.between(0, 3_000));
    time = (src + dst) % LATE_ONE_IN == 0 ? time.minus(Duration.ofDays(1 + src % 3)) : time;
    if (world.hasSmallJobs()) {
      time = time.minus(Duration.ofMinutes(world.between(0, MINUTES_OF_SMALL_JOBS)));
    }
    Instant received = EPOCH.plusSeconds(world.nowMicros() / MILLI / 1_000);
    return new Link(
        name(src),
        name(dst),
        time,
        world.oneOf(NAMES),
        tags,
        "tcp/" + dst % 3,
        "token-" + (world.hasGateways() ? received.getEpochSecond() : src) % 2,
        received);
  }

  private List<PackedChunk> pack(List<Link> links) {
    ChunkBuilder builder = BUILDER.get();
    var chunks = new ArrayList<PackedChunk>();
    for (int i = 0; i < links.size(); i++) {
      builder.add(links.get(i));
      if (builder.isFull() || i == links.size() - 1 || world.chance(0.05)) {
        chunks.add(PackedChunk.of(builder.take()));
      }
    }
    return chunks;
  }
}
