package io.ringstream.ring.head;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.EraReport;
import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.directory.EntityResolver;
import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.home.Attempt;
import io.ringstream.home.HomeClient;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.GenerationPurpose;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.Beat;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.ring.head.HeadTakeover.Standing;
import io.ringstream.ring.head.MessagesUnderway.Message;
import io.ringstream.ring.head.PendingQueries.Question;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import io.ringstream.ring.protocol.RingMessages.Shape;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.service.QuestionTimeline;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The start and end of a ring, until its ring epoch ends or another head takes over. It decides the
 * total order in which all stages see links and questions, and it alone knows which point in the
 * stream each ring message stands for.
 *
 * <p>Links and questions are first resolved in the directory, through some number of retired
 * stages. A ring message enters the ring at the lowest such number of anything that has yet to be
 * sent. So every label meets every stage, on disk or in memory, and messages never enter further
 * back than earlier ones did. Once a message that skipped a stage has been seen, the controller can
 * free that stage.
 */
public final class RingHead {
  // The most bytes that may be in flight. More shards are asked at once in a larger cluster.
  private static final long WINDOW_BYTES = 24 << 20;
  private static final long WINDOW_BYTES_A_SHARD = 1 << 18;
  private static final long MAX_WINDOW_BYTES = 44 << 20;
  private static final int WINDOW_RING_MESSAGES = 256;
  private static final long POLL_TIMEOUT_MILLIS = 2_000;
  private static final long TICK_MILLIS = 100;

  // Reads of the controller overlap, so that a question's read goes into the next round and not the
  // one after.
  private static final long READ_EVERY_MILLIS = 8;
  private static final int READS_PER_ROUND = 8;
  private static final int MAX_READS = 4;

  /**
   * A node that has yet to store the news of a retired stage holds up whatever needs that stage on
   * disk. Among many nodes one always is late, so a short ring goes on using the stage in memory.
   */
  private static final long ALL_HEAR_MILLIS = 400;

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private final List<String> mutes;
  private final long windowBytes;
  private final RingSender sender;
  private final RoundPlanner planner;
  private final RoundRunner runner;
  private final PendingQueries questions;
  private final StageLogs logs;
  private final StageRefeeder refeeder;
  private final MessagesUnderway underway;

  /** Whether its messages have what a takeover needs. */
  private final boolean preparesTakeovers;

  /** Earlier heads may have answered up to here. */
  private final long resumedAt;

  /**
   * The checkpoints at the ends of the eras that have yet to retire, by the number of the next era.
   */
  private final TreeMap<Integer, RingCheckpoint> eraEnds = new TreeMap<>();

  private ForestGeneration generation;

  /** Rounds and questions go through this many stages on disk. */
  private int retired;

  private @Nullable WatermarkResponse newest;
  private RingCheckpoint lastSent;

  /** The point of the last message that has completed the ring, or else that of the start. */
  private RingCheckpoint progress;

  private boolean hasProgress;

  /** The last watermark that has completed the ring. */
  private long stoodAt;

  private int reads;
  private boolean justRead;
  private boolean closed;

  /** A head that takes over begins where the ring is {@code standing}, and not at the base. */
  public RingHead(
      RingContext context,
      ClusterMetadata metadata,
      ForestGeneration generation,
      @Nullable Standing standing) {
    this.context = context;
    this.generation = generation;
    this.retired = generation.directory().retired();
    this.ringEpoch = generation.ringEpochId();
    this.mutes =
        generation.isOfView()
            ? List.of()
            : metadata.mutes(generation.jobsThrough()).stream()
                .map(mute -> mute.spec().id())
                .toList();
    this.windowBytes =
        Math.min(
            MAX_WINDOW_BYTES,
            WINDOW_BYTES + metadata.placements().shards().size() * WINDOW_BYTES_A_SHARD);
    this.sender = new RingSender(context, generation);
    RingCheckpoint start = standing == null ? generation.base() : standing.point();
    this.preparesTakeovers = metadata.featureLevel() >= FeatureLevels.THIRD;
    this.resumedAt = standing == null ? 0 : standing.resume().watermark();
    this.logs =
        new StageLogs(
            preparesTakeovers && !generation.isOfView() ? firstEmptyStage(start) : StageLogs.NONE);
    this.refeeder =
        new StageRefeeder(
            context, sender, logs, generation, standing == null ? 0 : generation.ring().term());
    this.underway =
        new MessagesUnderway(sender, logs, generation, metadata.version(), this::completed);
    var sets =
        new EntityResolver(
            new LabelLookupClient(context.endpoint(), context.metadataCache(), true),
            generation.id());
    this.planner =
        new RoundPlanner(
            ringEpoch,
            start,
            requireNonNull(generation.ring().homes()),
            ReadPolicy.of(GenerationPurpose.of(generation, metadata)));
    this.runner =
        new RoundRunner(context, generation, planner, sender, this::proceed, this::lookAgain);
    var resolver = new HomeQuestionResolver(new HomeClient(context.endpoint()), generation, sets);
    this.questions = new PendingQueries(context.loop(), resolver, planner, runner, this::proceed);
    this.progress = start;
    this.stoodAt = start.watermark();
    this.lastSent = start;
    if (standing != null) {
      standing.eraEnds().forEach(end -> eraEnds.put(end.firstStage(), end));
      runner.resume(standing.resume(), assignment().firstNumber());
    }
    // The first ring message is empty, and comes back when the stage has opened.
    send(List.of(), lastSent.firstStage());
    poll();
    tick();
  }

  private static int firstEmptyStage(RingCheckpoint start) {
    boolean builderIsEmpty =
        !start.stages().isEmpty()
            && start.stages().getLast().blocks() == 0
            && start.stages().getLast().entities() == 0;
    return start.endStage() - (builderIsEmpty ? 1 : 0);
  }

  public StageAssignment assignment() {
    return generation.ring().head();
  }

  /** Takes a later metadata version of the same ring epoch. */
  public void update(ClusterMetadata metadata, ForestGeneration next) {
    checkState(next.ringEpochId().equals(ringEpoch), "a head serves one ring epoch");
    int stored = next.directory().retired();
    int storedBefore = generation.directory().retired();
    checkState(stored >= storedBefore, "a retired stage has come back");
    generation = next;
    sender.enterTerm(next.ring().term());
    refeeder.update(metadata, next);
    underway.update(next, metadata.version());
    eraEnds.headMap(stored, true).clear();
    runner.update(next);
    if (!requireNonNull(next.ring().homes()).usesGrid() || next.ring().stages().size() > 2) {
      retired = stored;
    } else if (stored > storedBefore) {
      context.loop().after(ALL_HEAR_MILLIS, () -> retired = Math.max(retired, stored));
    }
    questions.resolve(retired);
    proceed();
  }

  /** The question's time runs from {@code arrivedMillis}, when it reached this node. */
  public CompletableFuture<LookupResponse> ask(LookupRequest ask, long arrivedMillis) {
    return ask(ask, true, arrivedMillis);
  }

  /** Answers also while this generation is being built, so the answer is not for clients. */
  public CompletableFuture<LookupResponse> askServingOrNot(LookupRequest ask) {
    return ask(ask, false, context.loop().nowMillis());
  }

  private CompletableFuture<LookupResponse> ask(
      LookupRequest ask, boolean mustServe, long arrivedMillis) {
    CompletableFuture<LookupResponse> reply = questions.add(ask, mustServe, arrivedMillis);
    read();
    return reply;
  }

  /** Only for a generation that has a lineup. */
  public Attempt attempt() {
    return requireNonNull(runner.latestAttempt());
  }

  public void returned(RingResult ringMessage) {
    underway.returned(ringMessage);
    proceed();
  }

  public void close() {
    closed = true;
    sender.close();
    runner.close();
    questions.close();
    underway.close();
    logs.close();
  }

  private void completed(Message sent, RingResult result) {
    RingCheckpoint point = sent.point().withStages(result.allStats());
    progress = point;
    hasProgress = true;
    stoodAt = Math.max(stoodAt, point.watermark());
    if (sent.sealsBefore() > 0) {
      eraEnds.put(sent.sealsBefore(), point.startingAt(sent.sealsBefore()).withStages(List.of()));
    }
    Optional.ofNullable(sent.resume())
        .map(ResumePoint::lineup)
        .ifPresent(runner.copies()::builderHas);
    // Without takeovers, a builder applies the parts of a round one by one.
    if ((!preparesTakeovers && sent.questions().isEmpty()) || point.totals().arePossible()) {
      reply(sent.questions(), point, result);
    } else {
      sender.reportContradiction("its counts of groups fit no graph");
      sent.questions().forEach(it -> it.reply.completeExceptionally(contradiction()));
    }
  }

  private static Refusal contradiction() {
    return Refusal.unavailable(
        "The forest contradicts itself, and must be built again. That begins by itself, or when an upgrade that is under way is finalized.");
  }

  private void lookAgain() {
    questions.startOver(retired);
  }

  private boolean knowsShardsOf(WatermarkResponse target) {
    return target.positions().length
        <= context.metadataCache().metadata().placements().shards().size();
  }

  /** Does all that can be done now: sends what is ready, and asks for more. */
  private void proceed() {
    while (!closed) {
      int unsent = Math.min(planner.oldestRetired(retired), questions.oldestRetired(retired));
      int first = Math.min(unsent, planner.heldRetired());
      // What was asked for before the window filled must not pile up into one huge ring message.
      // And a full window must not keep retired stages in memory, since it may be waiting for their
      // room.
      if (planner.heldBytes() >= RoundPlanner.FULL_LOAD_BYTES
          || planner.endsEra(generation.ring().endStage())
          || unsent > lastSent.firstStage()
          || runner.copies().isUnsent()) {
        send(List.of(), first);
        continue;
      }
      if (underway.count() >= WINDOW_RING_MESSAGES) {
        return;
      }
      List<Question> boarding =
          planner.isAtRest() ? questions.takeAnswerable(planner.watermark()) : List.of();
      if (!boarding.isEmpty()
          || (planner.isAtRest() && planner.watermark() > lastSent.watermark())) {
        sendWithQuestions(boarding, first);
      } else if (planner.isAtRest()
          && newest != null
          && newest.watermark() > planner.watermark()
          && knowsShardsOf(newest)) {
        runner.aimAt(newest);
      } else {
        boolean serving = newest != null && newest.role() == Role.SERVING;
        runner.pull(windowBytes - underway.bytes(), serving, retired);
        questions.lookAhead(retired);
        return;
      }
    }
  }

  /**
   * Questions that wait for a lookup get a message of their own, so that the others do not wait for
   * it.
   */
  private void sendWithQuestions(List<Question> boarding, int firstStage) {
    Predicate<Question> mustWait = question -> questions.lacksLook(question, planner.watermark());
    send(boarding.stream().filter(mustWait.negate()).toList(), firstStage);
    if (boarding.stream().anyMatch(mustWait)) {
      send(boarding.stream().filter(mustWait).toList(), firstStage);
    }
  }

  private void send(List<Question> boarding, int firstStage) {
    checkState(
        firstStage >= lastSent.firstStage(),
        "a ring message would enter at stage %s, which an earlier one has let go",
        firstStage);
    checkState(
        boarding.isEmpty() || planner.watermark() != RingCheckpoint.BETWEEN_WATERMARKS,
        "a question would enter the ring between two watermarks");
    RoundPlanner.Load load = planner.take(generation.ring().endStage());
    RingCheckpoint before = lastSent;
    lastSent = load.point().startingAfter(totalsBefore(firstStage));
    boarding.forEach(question -> question.stamps.round = runner.lastRound());
    List<byte[]> bundles = load.bundles();
    // No result brings back the bundles of a message that seals, so they go ahead of it.
    if (preparesTakeovers
        && (planner.heldBytes() > 0 || (load.sealsBefore() > 0 && !bundles.isEmpty()))) {
      // The builder applies no part by itself, so a part reaches no new point.
      underway.send(
          Message.part(bundles, before.startingAfter(lastSent.retired())),
          completedFuture(List.of()));
      bundles = List.of();
      if (load.sealsBefore() == 0) {
        return;
      }
    }
    underway.send(
        new Message(
            bundles,
            lastSent,
            false,
            load.sealsBefore(),
            preparesTakeovers
                ? new ResumePoint(
                    lastSent,
                    newestWatermark(),
                    assignment().host(),
                    planner.rounds(),
                    runner.copies().takeForRing(load.sealsBefore() > 0))
                : null,
            boarding,
            boarding.stream().anyMatch(question -> question.ask.wantsShape())),
        finalLookups(boarding, firstStage, load.point().watermark()));
  }

  private CompletableFuture<List<EntityLookup>> finalLookups(
      List<Question> boarding, int firstStage, long watermark) {
    return Futures.all(
            boarding.stream().map(it -> questions.finalLookups(it, firstStage, watermark)).toList())
        .thenApply(
            lookups -> {
              boarding.forEach(question -> question.stamps.sentMillis = context.loop().nowMillis());
              return lookups.stream().flatMap(List::stream).toList();
            });
  }

  private long newestWatermark() {
    return newest == null ? resumedAt : newest.watermark();
  }

  /** A stage is retired only after a checkpoint from this head, or its base, had it as sealed. */
  private ForestTotals totalsBefore(int stage) {
    return progress.startingAt(stage).retired();
  }

  private void reply(List<Question> answered, RingCheckpoint point, RingResult ringMessage) {
    ForestTotals totals = point.totals();
    GroupSizeHistogram.SnapshotPoint moment = ringMessage.moment();
    // The answers' watermark may be later than that of their read of the controller, and a tagging
    // may lie between the two.
    long knownVersion =
        Math.max(
            newest == null ? 0 : newest.metadataVersion(),
            context.metadataCache().metadata().version());
    boolean tellsTimeline =
        context.metadataCache().metadata().featureLevel() >= FeatureLevels.THIRD;
    int from = 0;
    for (Question question : answered) {
      QuestionTimeline timeline =
          new RingTimeline(context.counters())
              .answered(question.stamps, context.loop().nowMillis());
      int to = from + question.ask.entityLookups().size();
      var readView =
          new ReadView(
              point.watermark(),
              point.watermark() < question.freshAt,
              mutes,
              ringEpoch,
              Math.max(question.metadataVersion, knownVersion),
              point.positions());
      question.reply.complete(
          new LookupResponse(
              readView,
              ringMessage.entityLookups().subList(from, to),
              point.links(),
              totals.entities(),
              totals.entities() - totals.joins(),
              totals.largest(),
              question.ask.wantsShape()
                  ? new Shape(
                      GroupSizeHistogram.of(totals, requireNonNull(moment)), point.positions())
                  : null,
              point.endStage(),
              tellsTimeline ? timeline : null));
      from = to;
    }
  }

  /** Tells the controller how far the ring has got, and learns of each new watermark. */
  private void poll() {
    if (!closed) {
      boolean hasTerms = context.metadataCache().metadata().featureLevel() >= FeatureLevels.THIRD;
      var poll =
          new PollWatermark(
              ringEpoch,
              hasProgress ? progress : null,
              stoodAt,
              newest == null ? -1 : newest.watermark(),
              false,
              new EraReport(
                  List.copyOf(eraEnds.values()),
                  runner.slowHome(),
                  refeeder.settledTerm(),
                  hasTerms ? logs.firstStage() : 0,
                  runner.unreportedLineup()));
      context
          .loop()
          .when(
              context.controller().call(poll, POLL_TIMEOUT_MILLIS),
              watermarkResponse -> {
                see(watermarkResponse);
                context
                    .loop()
                    .after(
                        watermarkResponse.role() == Role.SUPERSEDED ? TICK_MILLIS : pauseMillis(),
                        this::poll);
              },
              _ -> context.loop().after(TICK_MILLIS, this::poll));
    }
  }

  private long pauseMillis() {
    return generation.restMillis(context.metadataCache().metadata());
  }

  private void read() {
    List<Question> unread =
        justRead || reads == MAX_READS ? List.of() : questions.takeUnread(retired);
    if (unread.isEmpty()) {
      return;
    }
    reads++;
    justRead = true;
    context
        .loop()
        .after(
            unread.size() > 1 ? sharedReadMillis() : READ_EVERY_MILLIS,
            () -> {
              justRead = false;
              read();
            });
    context
        .loop()
        .when(
            context
                .controller()
                .call(
                    new PollWatermark(ringEpoch, null, 0, 0, true, EraReport.NONE),
                    POLL_TIMEOUT_MILLIS),
            watermarkResponse -> {
              reads--;
              questions.read(unread, watermarkResponse);
              see(watermarkResponse);
              read();
            },
            failure -> {
              reads--;
              unread.forEach(question -> question.reply.completeExceptionally(failure));
              read();
            });
  }

  /**
   * Each read costs the controller's members requests, and brings its own lookups and ring message.
   * Questions wait for a round anyway, so they share a read for a small part of its time, or longer
   * once the core fills. See journal/one-beat.md.
   */
  private long sharedReadMillis() {
    long roundMillis = planner.isAtRest() ? 0 : runner.lastRound().millis();
    return Beat.periodMillis(context.loop()) > Beat.SHORTEST_MILLIS
        ? Beat.SHORTEST_MILLIS
        : Math.clamp(roundMillis / READS_PER_ROUND, READ_EVERY_MILLIS, Beat.SHORTEST_MILLIS);
  }

  /** A watermark is for this ring only if the ring was still in the metadata at that watermark. */
  private void see(WatermarkResponse watermarkResponse) {
    if (watermarkResponse.role() != Role.SUPERSEDED
        && watermarkResponse.watermark() >= generation.floor()
        && watermarkResponse.watermark() >= newestWatermark()) {
      newest = watermarkResponse;
      planner.note(newest);
    }
    proceed();
  }

  private void tick() {
    if (!closed) {
      questions.expire(context.loop().nowMillis());
      questions.resolve(retired);
      proceed();
      context.loop().after(TICK_MILLIS, this::tick);
    }
  }
}
