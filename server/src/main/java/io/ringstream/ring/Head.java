package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.control.ControlMessages.Overflowed;
import io.ringstream.control.ControlMessages.Poll;
import io.ringstream.control.ControlMessages.Role;
import io.ringstream.forest.Census;
import io.ringstream.forest.Sighting;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.ring.Questions.Question;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.Parcel;
import io.ringstream.ring.RingMessages.Returned;
import io.ringstream.ring.RingMessages.Shape;
import io.ringstream.ring.RingMessages.Sighted;
import io.ringstream.ring.RingMessages.Trace;
import io.ringstream.ring.RingMessages.Traced;
import io.ringstream.ring.RingMessages.Vantage;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one layout's ring begins and ends. It decides the one order in which all stages see links
 * and questions, and it alone knows which point in the stream each parcel stands for.
 */
final class Head {
  // What may be on its way at once. A longer ring holds more, and more shards are asked at once.
  private static final long WINDOW_BYTES = 10 << 20;
  private static final long WINDOW_BYTES_A_STAGE = 1 << 20;
  private static final long WINDOW_BYTES_A_SHARD = 1 << 18;
  private static final long MAX_WINDOW_BYTES = 44 << 20;

  private static final int WINDOW_PARCELS = 256;
  private static final long FULL_PARCEL_BYTES = 256 * 1024;
  private static final long POLL_PATIENCE_MILLIS = 2_000;
  private static final long TICK_MILLIS = 100;

  // Reads of control overlap, so that a question goes into the next round and not the one after.
  private static final long READ_EVERY_MILLIS = 8;
  private static final int MAX_READS = 4;
  private static final long STALL_MILLIS = 20_000;

  private final Site site;
  private final Generation generation;
  private final LayoutId layout;
  private final List<String> mutes;
  private final Consumer<Parcel> firstStage;
  private final Redundancy redundancy;
  private final Pump pump;
  private final Questions questions;
  private final List<Tracing> tracings = new ArrayList<>();
  private final TreeMap<Long, Underway> underway = new TreeMap<>();
  private @Nullable Horizon newest;
  private @Nullable Checkpoint progress;
  private Checkpoint lastExact;
  private Checkpoint lastSent;
  private long nextSequence;
  private long lastReturned = -1;
  private long underwayBytes;
  private long lastMovementMillis;
  private int reads;
  private boolean justRead;
  private boolean stopped;
  private boolean closed;

  private record Tracing(List<Sighting> sightings, CompletableFuture<Traced> reply) {}

  private record Underway(
      Checkpoint point, long links, long bytes, List<Question> questions, List<Tracing> tracings) {}

  Head(Site site, Plan plan, Generation generation, Consumer<Parcel> firstStage) {
    this.site = site;
    this.generation = generation;
    this.layout = generation.layoutId();
    this.mutes =
        plan.mutes(generation.ordersThrough()).stream().map(mute -> mute.terms().id()).toList();
    this.firstStage = firstStage;
    this.redundancy = new Redundancy(generation.base());
    this.pump = new Pump(site, generation, redundancy, this::proceed);
    this.questions = new Questions(generation);
    this.lastExact = generation.base();
    this.lastSent = generation.base();
    if (generation.id() != plan.serving().id()) {
      pump.stopFirstAt(plan.currentOrder().orElseThrow().positions());
    }
    // The first parcel is empty, and comes back when every stage has loaded.
    send(List.of());
    poll();
    tick();
  }

  CompletableFuture<Sighted> ask(Ask ask) {
    CompletableFuture<Sighted> reply = questions.add(ask, site.loop().nowMillis());
    read();
    return reply;
  }

  CompletableFuture<Traced> trace(Trace trace) {
    if (stopped || tracings.size() >= WINDOW_PARCELS) {
      throw PeerFailure.declined("the ring is busy");
    }
    var tracing = new Tracing(trace.sightings(), new CompletableFuture<>());
    tracings.add(tracing);
    proceed();
    return tracing.reply();
  }

  void returned(Returned parcel) {
    // Once stopped it must not answer: the ring will be set back to the last point that it
    // reported.
    Underway sent = stopped ? null : underway.remove(parcel.sequence());
    if (sent == null) {
      return;
    }
    underwayBytes -= sent.bytes();
    lastMovementMillis = site.loop().nowMillis();
    Checkpoint point = sent.point().withStages(parcel.tallies());
    redundancy.returned(sent.links(), point);
    if (parcel.sequence() > lastReturned) {
      lastReturned = parcel.sequence();
      progress = point;
    }
    if (point.watermark() > lastExact.watermark()) {
      lastExact = point;
    }
    reply(sent, point, parcel);
    proceed();
  }

  void overflow() {
    if (!stopped) {
      stopped = true;
      site.insist(
          new Overflowed(layout, lastExact, progress == null ? lastExact : progress),
          () -> !closed,
          _ -> {});
    }
  }

  void close() {
    closed = true;
    stopped = true;
    pump.close();
    questions.close();
    for (Underway parcel : underway.values()) {
      parcel
          .questions()
          .forEach(question -> question.reply.completeExceptionally(Questions.notServing()));
      tracings.addAll(parcel.tracings());
    }
    tracings.forEach(tracing -> tracing.reply().completeExceptionally(Questions.notServing()));
  }

  /** Does all that can be done now: sends what is ready, and asks for more. */
  private void proceed() {
    // What was asked for before the window filled must not pile up into one huge parcel.
    while (!stopped
        && (underway.size() < WINDOW_PARCELS || pump.heldBytes() >= FULL_PARCEL_BYTES)) {
      long now = site.loop().nowMillis();
      List<Question> boarding =
          pump.isAtRest() ? questions.board(pump.watermark(), now) : List.of();
      boolean arrived = pump.isAtRest() && pump.watermark() > lastSent.watermark();
      if (arrived
          || pump.isAtScope()
          || !boarding.isEmpty()
          || !tracings.isEmpty()
          || pump.heldBytes() >= FULL_PARCEL_BYTES) {
        send(boarding);
      } else if (pump.isAtRest()
          && newest != null
          && newest.watermark() > pump.watermark()
          && !generation.isFull()) {
        pump.aimAt(newest);
      } else {
        pump.pull(windowBytes() - underwayBytes, newest != null && newest.role() == Role.SERVING);
        questions.expire(now);
        return;
      }
    }
  }

  private long windowBytes() {
    int stages = progress == null ? 0 : progress.stages().size();
    int shards = lastSent.positions().length;
    return Math.min(
        MAX_WINDOW_BYTES,
        WINDOW_BYTES + stages * WINDOW_BYTES_A_STAGE + shards * WINDOW_BYTES_A_SHARD);
  }

  private void send(List<Question> boarding) {
    Pump.Load load = pump.take();
    List<Tracing> traced = List.copyOf(tracings);
    tracings.clear();
    List<Sighting> sightings =
        Stream.concat(
                boarding.stream().map(question -> question.ask.sightings()),
                traced.stream().map(Tracing::sightings))
            .flatMap(List::stream)
            .toList();
    if (underway.isEmpty()) {
      lastMovementMillis = site.loop().nowMillis();
    }
    lastSent = load.point();
    underway.put(
        nextSequence, new Underway(load.point(), load.links(), load.bytes(), boarding, traced));
    underwayBytes += load.bytes();
    Census census =
        boarding.stream().anyMatch(question -> question.ask.wantsShape()) ? Census.blank() : null;
    firstStage.accept(
        new Parcel(
            layout, 0, nextSequence, nextSequence, load.bundles(), sightings, census, List.of()));
    nextSequence++;
  }

  private void reply(Underway sent, Checkpoint point, Returned parcel) {
    List<Sighting> sightings = parcel.sightings();
    Shape shape = parcel.census() == null ? null : new Shape(parcel.census(), point.positions());
    // The answers' watermark may be later than their read, and a tagging may lie between the two.
    long planVersion =
        Math.max(newest == null ? 0 : newest.planVersion(), site.briefing().plan().version());
    int from = 0;
    for (Question question : sent.questions()) {
      int to = from + question.ask.sightings().size();
      var vantage =
          new Vantage(
              point.watermark(),
              point.watermark() < question.freshAt,
              mutes,
              layout,
              Math.max(question.planVersion, planVersion),
              point.positions());
      question.reply.complete(
          new Sighted(
              vantage,
              sightings.subList(from, to),
              point.links(),
              point.entities(),
              point.groups(),
              point.largest(),
              question.ask.wantsShape() ? shape : null));
      from = to;
    }
    for (Tracing tracing : sent.tracings()) {
      tracing
          .reply()
          .complete(new Traced(sightings.subList(from, from + tracing.sightings().size())));
      from += tracing.sightings().size();
    }
  }

  /** Tells control how far the ring has got, and learns of each new watermark. */
  private void poll() {
    if (!closed) {
      var poll =
          new Poll(
              layout,
              progress,
              lastExact.watermark(),
              newest == null ? -1 : newest.watermark(),
              false);
      site.loop()
          .when(
              site.control().call(poll, POLL_PATIENCE_MILLIS),
              horizon -> {
                see(horizon);
                site.loop().after(horizon.role() == Role.SUPERSEDED ? TICK_MILLIS : 0, this::poll);
              },
              _ -> site.loop().after(TICK_MILLIS, this::poll));
    }
  }

  private void read() {
    List<Question> unread = justRead || reads == MAX_READS ? List.of() : questions.takeUnread();
    if (unread.isEmpty()) {
      return;
    }
    reads++;
    justRead = true;
    site.loop()
        .after(
            READ_EVERY_MILLIS,
            () -> {
              justRead = false;
              read();
            });
    site.loop()
        .when(
            site.control().call(new Poll(layout, null, 0, 0, true), POLL_PATIENCE_MILLIS),
            horizon -> {
              reads--;
              questions.read(unread, horizon);
              see(horizon);
              if (closed) {
                questions.close();
              }
              read();
            },
            failure -> {
              reads--;
              unread.forEach(question -> question.reply.completeExceptionally(failure));
              read();
            });
  }

  /** A watermark is for this ring only if the ring was still in the plan at that watermark. */
  private void see(Horizon horizon) {
    if (horizon.role() != Role.SUPERSEDED
        && horizon.watermark() >= generation.floor()
        && (newest == null || horizon.watermark() >= newest.watermark())) {
      newest = horizon;
    }
    proceed();
  }

  private void tick() {
    if (closed) {
      return;
    }
    proceed();
    questions.expire(site.loop().nowMillis());
    if (!stopped
        && !underway.isEmpty()
        && site.loop().nowMillis() - lastMovementMillis > STALL_MILLIS) {
      stopped = true;
      site.insist(new Broken(layout, PeerFailure.NOBODY), () -> !closed, _ -> {});
    }
    site.loop().after(TICK_MILLIS, this::tick);
  }
}
