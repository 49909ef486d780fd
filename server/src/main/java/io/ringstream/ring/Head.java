package io.ringstream.ring;

import static java.util.Objects.requireNonNull;

import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.control.ControlMessages.Poll;
import io.ringstream.control.ControlMessages.Role;
import io.ringstream.directory.DirectoryClient;
import io.ringstream.forest.Census;
import io.ringstream.forest.ForestTotals;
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
import io.ringstream.ring.RingMessages.Vantage;
import io.ringstream.ring.RingMessages.Waiting;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where one layout's ring begins and ends. It decides the one order in which all stages see links
 * and questions, and it alone knows which point in the stream each parcel stands for.
 *
 * <p>Links and questions are first resolved in the directory, through some number of retired
 * stages. A parcel enters the ring at the lowest such number of anything that has yet to be sent.
 * So every label meets every stage, on disk or in memory, and parcels never enter further back than
 * earlier ones did. Once a parcel that skipped a stage has been seen, control can free that stage.
 */
final class Head {
  // What may be on its way at once. More shards are asked at once in a larger cluster.
  private static final long WINDOW_BYTES = 12 << 20;
  private static final long WINDOW_BYTES_A_SHARD = 1 << 18;
  private static final long MAX_WINDOW_BYTES = 44 << 20;
  private static final int WINDOW_PARCELS = 256;
  private static final long FULL_PARCEL_BYTES = 256 * 1024;
  private static final long POLL_PATIENCE_MILLIS = 2_000;
  private static final long TICK_MILLIS = 100;

  // Reads of control overlap, so that a question goes into the next round and not the one after.
  private static final long READ_EVERY_MILLIS = 8;
  private static final int MAX_READS = 4;

  private final Site site;
  private final LayoutId layout;
  private final List<String> mutes;
  private final long windowBytes;
  private final ParcelSender sender;
  private final Pump pump;
  private final Questions questions;
  private final RingProgress progress;
  private final TreeMap<Long, Underway> underway = new TreeMap<>();
  private Generation generation;
  private long planVersion;
  private @Nullable Horizon newest;
  private Checkpoint lastSent;
  private long nextSequence;
  private long underwayBytes;
  private int reads;
  private boolean justRead;
  private boolean closed;

  /** {@code point} has the totals of the stages that the parcel skipped, and no tallies. */
  private record Underway(Checkpoint point, long bytes, List<Question> questions) {}

  Head(Site site, Plan plan, Generation generation) {
    this.site = site;
    this.generation = generation;
    this.planVersion = plan.version();
    this.layout = generation.layoutId();
    this.mutes =
        plan.mutes(generation.ordersThrough()).stream().map(mute -> mute.terms().id()).toList();
    this.windowBytes =
        Math.min(MAX_WINDOW_BYTES, WINDOW_BYTES + plan.shards().size() * WINDOW_BYTES_A_SHARD);
    this.sender = new ParcelSender(site, layout);
    this.pump = new Pump(site, generation, windowBytes, this::proceed);
    this.questions =
        new Questions(
            new DirectoryClient(site.endpoint(), site.briefing(), true),
            generation.id(),
            this::proceed);
    this.progress = new RingProgress(generation.base());
    this.lastSent = generation.base();
    // The first parcel is empty, and comes back when every stage has loaded.
    send(List.of(), lastSent.firstStage());
    poll();
    tick();
  }

  /** Takes a later plan of the same layout. */
  void update(Plan plan, Generation next) {
    generation = next;
    planVersion = plan.version();
    questions.resolve(retired());
    proceed();
  }

  CompletableFuture<Sighted> ask(Ask ask) {
    CompletableFuture<Sighted> reply = questions.add(ask, site.loop().nowMillis(), retired());
    read();
    return reply;
  }

  void returned(Returned parcel) {
    Underway sent = closed ? null : underway.remove(parcel.sequence());
    if (sent != null) {
      underwayBytes -= sent.bytes();
      Checkpoint point = sent.point().withTallies(parcel.tallies());
      progress.returned(parcel.sequence(), point);
      reply(sent.questions(), point, parcel);
      proceed();
    }
  }

  void waiting(Waiting parcel) {
    Underway sent = underway.get(parcel.sequence());
    if (sent != null) {
      progress.passed(parcel.sequence(), sent.point().withTallies(parcel.tallies()));
    }
  }

  void close() {
    closed = true;
    sender.close();
    pump.close();
    questions.close();
    for (Underway parcel : underway.values()) {
      parcel
          .questions()
          .forEach(question -> question.reply.completeExceptionally(Questions.notServing()));
    }
  }

  private int retired() {
    return generation.directory().retired();
  }

  /** Does all that can be done now: sends what is ready, and asks for more. */
  private void proceed() {
    while (!closed) {
      long now = site.loop().nowMillis();
      int unsent = Math.min(pump.oldestRetired(retired()), questions.oldestRetired(retired()));
      int first = Math.min(unsent, pump.heldRetired());
      // What was asked for before the window filled must not pile up into one huge parcel. And a
      // full window must not keep retired stages in memory, since it may be waiting for their room.
      if (pump.heldBytes() >= FULL_PARCEL_BYTES || unsent > lastSent.firstStage()) {
        send(List.of(), first);
        continue;
      }
      if (underway.size() >= WINDOW_PARCELS) {
        return;
      }
      List<Question> boarding =
          pump.isAtRest() ? questions.board(pump.watermark(), now) : List.of();
      if (!boarding.isEmpty() || (pump.isAtRest() && pump.watermark() > lastSent.watermark())) {
        send(boarding, first);
      } else if (pump.isAtRest() && newest != null && newest.watermark() > pump.watermark()) {
        pump.aimAt(newest);
      } else {
        boolean serving = newest != null && newest.role() == Role.SERVING;
        pump.pull(windowBytes - underwayBytes, serving, retired());
        return;
      }
    }
  }

  private void send(List<Question> boarding, int firstStage) {
    Pump.Load load = pump.take();
    lastSent = load.point().startingAfter(totalsBefore(firstStage));
    underway.put(nextSequence, new Underway(lastSent, load.bytes(), boarding));
    underwayBytes += load.bytes();
    sender.send(
        generation.ring().post(firstStage).host(),
        new Parcel(
            layout,
            planVersion,
            nextSequence,
            firstStage,
            nextSequence == 0,
            load.bundles(),
            boarding.stream().flatMap(question -> question.sightings().stream()).toList(),
            boarding.stream().anyMatch(question -> question.ask.wantsShape()),
            List.of()));
    nextSequence++;
  }

  /** A stage is retired only after a checkpoint from this head, or its base, had it as sealed. */
  private ForestTotals totalsBefore(int stage) {
    return progress.point().startingAt(stage).retired();
  }

  private void reply(List<Question> answered, Checkpoint point, Returned parcel) {
    ForestTotals totals = point.totals();
    Census.Moment moment = parcel.moment();
    // The answers' watermark may be later than their read, and a tagging may lie between the two.
    long knownVersion =
        Math.max(newest == null ? 0 : newest.planVersion(), site.briefing().plan().version());
    int from = 0;
    for (Question question : answered) {
      int to = from + question.ask.sightings().size();
      var vantage =
          new Vantage(
              point.watermark(),
              point.watermark() < question.freshAt,
              mutes,
              layout,
              Math.max(question.planVersion, knownVersion),
              point.positions());
      question.reply.complete(
          new Sighted(
              vantage,
              parcel.sightings().subList(from, to),
              point.links(),
              totals.entities(),
              totals.entities() - totals.joins(),
              totals.largest(),
              question.ask.wantsShape()
                  ? new Shape(Census.of(totals, requireNonNull(moment)), point.positions())
                  : null));
      from = to;
    }
  }

  /** Tells control how far the ring has got, and learns of each new watermark. */
  private void poll() {
    if (!closed) {
      var poll =
          new Poll(
              layout,
              progress.hasStarted() ? progress.point() : null,
              progress.lastWatermark(),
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
    if (!closed) {
      questions.resolve(retired());
      proceed();
      questions.expire(site.loop().nowMillis());
      site.loop().after(TICK_MILLIS, this::tick);
    }
  }
}
