package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.forest.EntityLookup;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairShareLimiter;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.head.NameResolver.Look;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The questions that wait at the head, and when each may enter the ring. A question waits for two
 * things at once. One is a read of the controller that began after it arrived: that read names the
 * watermark that makes its answer fresh, and proves that this ring still serves, which a stale
 * answer needs too. The other is the directory's answer about its entities.
 *
 * <p>A name that was not found may come with a later round. So while a round is under way, the
 * homes <i>hold</i> a small question's lookup until that round has ended there. Where they cannot,
 * the missing names get a <i>second look</i> after the round.
 *
 * <p>The work for an event must not grow with the questions that wait, or a head that is late gets
 * later. So each event has an index, which {@link #file} keeps.
 */
public final class PendingQueries {
  private static final int MAX_ENTITY_LOOKUPS = 50_000;
  private static final int MAX_ENTITY_LOOKUPS_PER_RING_MESSAGE = 10_000;
  private static final int MAX_QUESTIONS_PER_LOOKUP = 256;
  private static final int PARTS_OF_A_FAILED_LOOKUP = 8;
  private static final int MAX_RETRIES_AT_ONCE = 64;

  private final EventLoop loop;
  private final HomeQuestionResolver resolver;
  private final RoundPlanner planner;
  private final RoundRunner runner;
  private final Runnable onResolved;
  private final List<Question> unread = new ArrayList<>();

  /**
   * The questions that have neither entered the ring nor been refused, in the order of their
   * arrival.
   */
  private final Set<Question> waiting = new LinkedHashSet<>();

  /** All that wait, by when they accept a stale answer or expire. */
  private final QuestionIndex byTime = new QuestionIndex();

  /** All that wait, by the first stage that their lookups need in the ring. */
  private final QuestionIndex byStage = new QuestionIndex();

  /** Those that lack only a watermark, by that. */
  private final QuestionIndex ready = new QuestionIndex();

  /** The small ones that have a name which was not found, by the watermark that is fresh. */
  private final QuestionIndex missing = new QuestionIndex();

  /** The questions of failed lookups, in parts, so that one cannot hold up the others for long. */
  private final Queue<List<Question>> failed = new ArrayDeque<>();

  private long arrivals;

  /** For each ring message's question that waits for a lookup, how to make that lookup again. */
  private final Set<Runnable> secondLooks = new LinkedHashSet<>();

  /** Lookups from before the last {@link #startOver} count for nothing. */
  private long startsOver;

  /** Shared by token, in entities. */
  private final FairShareLimiter clients = new FairShareLimiter(MAX_ENTITY_LOOKUPS);

  /** The watches have room of their own, so that no client can delay an alert or a cut's check. */
  private int watchedLookups;

  /**
   * When a lookup was asked for.
   *
   * @param watermark the one at which the head rested, if any, or else the one that the round
   *     reaches
   * @param round the one for which the lookup was held
   */
  private record Moment(long watermark, @Nullable Round round) {
    /** Whether the lookup finds every name that this watermark has. */
    boolean covers(long wanted) {
      return watermark == wanted && (round == null || round.followsPlan());
    }
  }

  /** Entity lookups that the directory has resolved through that many stages. */
  private record Resolved(List<EntityLookup> entityLookups, int retired, Moment moment) {}

  private record Lookup(
      CompletableFuture<List<EntityLookup>> entityLookups, int retired, Moment moment) {}

  /** One question, from its arrival to its reply. */
  static final class Question {
    final long serial;
    final LookupRequest ask;
    final boolean mustServe;
    final RingTimeline.Stamps stamps;
    final CompletableFuture<LookupResponse> reply = new CompletableFuture<>();
    long freshAt;
    long metadataVersion;

    /** The lowest watermark that may answer it; none until the controller has been read. */
    private long lowest = Long.MAX_VALUE;

    private boolean acceptsStale;
    private @Nullable Resolved resolved;

    private @Nullable Lookup underway;

    Question(long serial, LookupRequest ask, boolean mustServe, long sinceMillis) {
      this.serial = serial;
      this.ask = ask;
      this.mustServe = mustServe;
      this.stamps = new RingTimeline.Stamps(sinceMillis);
    }

    /** One that allows a stale answer accepts it after half of its time. */
    private boolean mayYetAcceptStale() {
      return ask.freshness().allowStale() && !acceptsStale;
    }

    boolean isSmall() {
      return ask.entityLookups().size() <= 2;
    }

    /** Whether a lookup is under way that sees no name of a later round. */
    boolean isHeld() {
      return underway != null && underway.moment().round() != null;
    }

    List<EntityLookup> entityLookups() {
      return resolved == null ? ask.entityLookups() : resolved.entityLookups();
    }
  }

  PendingQueries(
      EventLoop loop,
      HomeQuestionResolver resolver,
      RoundPlanner planner,
      RoundRunner runner,
      Runnable onResolved) {
    this.loop = loop;
    this.resolver = resolver;
    this.planner = planner;
    this.runner = runner;
    this.onResolved = onResolved;
  }

  CompletableFuture<LookupResponse> add(LookupRequest ask, boolean mustServe, long arrivedMillis) {
    int weight = 1 + ask.entityLookups().size();
    var asker = new ClientKey(ask.token(), "");
    if (mustServe ? !clients.allows(asker, weight) : watchedLookups + weight > MAX_ENTITY_LOOKUPS) {
      throw Refusal.unavailable("Too many questions are waiting. Ask again in a moment.");
    }
    IntConsumer hold =
        mustServe ? change -> clients.add(asker, change) : change -> watchedLookups += change;
    hold.accept(weight);
    var question = new Question(arrivals++, ask, mustServe, arrivedMillis);
    question.reply.whenComplete(
        (_, _) -> {
          hold.accept(-weight);
          remove(question);
        });
    unread.add(question);
    waiting.add(question);
    file(question);
    return question.reply;
  }

  /** Call it after every change of a question. */
  private void file(Question question) {
    if (!waiting.contains(question)) {
      return;
    }
    Resolved resolved = question.resolved;
    Lookup underway = question.underway;
    byTime.put(
        question,
        question.stamps.arrivedMillis
            + question.ask.timeoutMillis() / (question.mayYetAcceptStale() ? 2 : 1));
    byStage.put(
        question,
        Math.min(
            resolved == null ? Integer.MAX_VALUE : resolved.retired(),
            underway == null ? Integer.MAX_VALUE : underway.retired()));
    if (resolved != null || question.isHeld()) {
      ready.put(question, Math.max(question.lowest, question.acceptsStale ? 0 : question.freshAt));
    } else {
      ready.remove(question);
    }
    if (question.isSmall()
        && underway == null
        && resolved != null
        && HomeQuestionResolver.mayMiss(question.ask.entityLookups(), resolved.entityLookups())) {
      missing.put(question, question.freshAt);
    } else {
      missing.remove(question);
    }
  }

  private void remove(Question question) {
    if (waiting.remove(question)) {
      List.of(byTime, byStage, ready, missing).forEach(index -> index.remove(question));
    }
  }

  /**
   * Retries failed lookups, and repeats those that stages have retired since. Otherwise a question
   * that waits for the ring to catch up would keep the stages that the ring needs to get rid of.
   */
  void resolve(int retired) {
    resolveInGroups(byStage.upTo(retired - 1L), retired);
    int retries = 0;
    while (retries < MAX_RETRIES_AT_ONCE && !failed.isEmpty()) {
      retries += resolve(failed.remove(), retired) ? 1 : 0;
    }
  }

  /**
   * Makes every lookup again, after a node has been left out. It may have been waiting for that
   * node, or have found a name of the attempt that was abandoned, whose set the ring will never
   * have.
   */
  void startOver(int retired) {
    startsOver++;
    for (Question question : waiting) {
      question.resolved = null;
      question.underway = null;
      file(question);
    }
    failed.clear();
    resolveInGroups(List.copyOf(waiting), retired);
    List.copyOf(secondLooks).forEach(Runnable::run);
  }

  /** The first stage that a waiting question still needs in the ring, or else {@code retired}. */
  int oldestRetired(int retired) {
    return (int) byStage.lowestKey(retired);
  }

  /**
   * Returns the questions for the next read of the controller, and begins to resolve them. The
   * small ones share a lookup.
   */
  List<Question> takeUnread(int retired) {
    List<Question> taken = List.copyOf(unread);
    unread.clear();
    resolveInGroups(taken, retired);
    return taken;
  }

  private void resolveInGroups(List<Question> all, int retired) {
    List<Question> sharing = all.stream().filter(Question::isSmall).toList();
    all.stream().filter(it -> !it.isSmall()).forEach(one -> resolve(List.of(one), retired));
    Lists.partition(sharing, MAX_QUESTIONS_PER_LOOKUP).forEach(some -> resolve(some, retired));
  }

  /** Has the homes hold lookups for the small questions whose names this round may bring. */
  void lookAhead(int retired) {
    planner
        .awaitableRound()
        .ifPresent(
            round -> {
              List<Question> reached = missing.upTo(round.watermark());
              reached.forEach(missing::remove);
              List<Question> due =
                  reached.stream().filter(it -> lacksLook(it, round.watermark())).toList();
              Lists.partition(due, MAX_QUESTIONS_PER_LOOKUP)
                  .forEach(some -> lookUp(some, retired, round));
            });
  }

  void read(List<Question> questions, WatermarkResponse watermarkResponse) {
    for (Question question : questions) {
      long wanted = question.ask.freshness().minWatermark();
      if (watermarkResponse.role() == Role.SUPERSEDED
          || (watermarkResponse.role() == Role.BUILDING && question.mustServe)) {
        question.reply.completeExceptionally(notServing());
      } else if (wanted > watermarkResponse.freshAt()) {
        question.reply.completeExceptionally(
            new Refusal(
                Code.RING_BEHIND,
                "There is no watermark %d yet: the newest is %d."
                    .formatted(wanted, watermarkResponse.freshAt())));
      } else {
        // The rings are frozen for the watches' lookups, which must therefore not wait for a thaw.
        question.freshAt =
            question.mustServe ? watermarkResponse.freshAt() : watermarkResponse.watermark();
        question.stamps.readMillis = loop.nowMillis();
        question.metadataVersion = watermarkResponse.metadataVersion();
        question.lowest = Math.max(wanted, watermarkResponse.floor());
        file(question);
      }
    }
  }

  /**
   * Removes and returns the questions that can be answered at {@code watermark}, which the ring is
   * about to reach.
   */
  List<Question> takeAnswerable(long watermark) {
    var boarding = new ArrayList<Question>();
    int lookupsLeft = MAX_ENTITY_LOOKUPS_PER_RING_MESSAGE;
    for (Optional<Question> next = ready.firstUpTo(watermark);
        next.isPresent() && lookupsLeft > 0;
        next = ready.firstUpTo(watermark)) {
      boarding.add(next.get());
      lookupsLeft -= next.get().ask.entityLookups().size();
      remove(next.get());
    }
    return boarding;
  }

  /** Whether the question must wait for a lookup, before it enters the ring at that watermark. */
  boolean lacksLook(Question question, long watermark) {
    Resolved known = question.resolved;
    return known == null
        || (!known.moment().covers(watermark)
            && HomeQuestionResolver.mayMiss(question.ask.entityLookups(), known.entityLookups()));
  }

  /**
   * The lookups with which an answerable question enters the ring. If they cannot be had, the
   * question is refused.
   */
  CompletableFuture<List<EntityLookup>> finalLookups(
      Question question, int retired, long watermark) {
    List<EntityLookup> known = question.entityLookups();
    if (!lacksLook(question, watermark)) {
      return completedFuture(known);
    }
    var found = new CompletableFuture<List<EntityLookup>>();
    Runnable secondLook =
        () -> {
          long asked = startsOver;
          loop.when(
              runner.watched(
                  resolver.resolveMissing(
                      question.ask.entityLookups(), known, runner.look(retired, watermark, 0))),
              found::complete,
              failure -> {
                if (asked == startsOver) {
                  found.completeExceptionally(failure);
                }
              });
        };
    secondLooks.add(secondLook);
    found.whenComplete((_, _) -> secondLooks.remove(secondLook));
    Lookup held = question.isHeld() ? question.underway : null;
    if (held != null && held.moment().covers(watermark)) {
      held.entityLookups()
          .whenComplete(
              (all, failure) -> {
                if (failure == null) {
                  found.complete(all);
                } else if (!found.isDone()) {
                  secondLook.run();
                }
              });
    } else {
      secondLook.run();
    }
    return found.exceptionally(
        _ -> {
          question.reply.completeExceptionally(RpcException.declined("a home is out of reach"));
          return known;
        });
  }

  /** Refuses the questions that have timed out, and notes those that now accept a stale answer. */
  void expire(long nowMillis) {
    for (Question question : byTime.upTo(nowMillis)) {
      if (question.mayYetAcceptStale()) {
        question.acceptsStale = true;
        file(question);
      } else {
        question.reply.completeExceptionally(
            question.resolved == null && !question.isHeld()
                ? Refusal.unavailable(
                    "The part of the forest that has these entities is out of reach. Ask again in a moment.")
                : new Refusal(
                    Code.RING_BEHIND,
                    "The ring is still catching up with the newest links. Ask again in a moment."));
      }
    }
  }

  void close() {
    List.copyOf(waiting).forEach(question -> question.reply.completeExceptionally(notServing()));
    unread.clear();
    failed.clear();
  }

  public static RpcException notServing() {
    return RpcException.declined("this ring does not serve");
  }

  /** Resolves all of those questions that need it, with one lookup, and says whether any did. */
  private boolean resolve(List<Question> questions, int retired) {
    var asking = new ArrayList<Question>();
    for (Question question : questions) {
      Resolved known = question.resolved;
      if (!waiting.contains(question)) {
        continue;
      }
      if (question.ask.entityLookups().isEmpty()) {
        question.resolved = new Resolved(List.of(), retired, new Moment(planner.watermark(), null));
        file(question);
      } else if (question.underway == null && (known == null || known.retired() != retired)) {
        asking.add(question);
      }
    }
    if (!asking.isEmpty()) {
      boolean mayHold = asking.stream().allMatch(Question::isSmall);
      lookUp(asking, retired, planner.awaitableRound().filter(_ -> mayHold).orElse(null));
    }
    return !asking.isEmpty();
  }

  /** It keeps what has been found through the same stages. */
  private void lookUp(List<Question> asking, int retired, @Nullable Round heldFor) {
    var entities = new ArrayList<EntityLookup>();
    var known = new ArrayList<EntityLookup>();
    for (Question question : asking) {
      entities.addAll(question.ask.entityLookups());
      boolean isCurrent = question.resolved != null && question.resolved.retired() == retired;
      known.addAll(isCurrent ? question.entityLookups() : question.ask.entityLookups());
    }
    var moment = new Moment(heldFor == null ? planner.watermark() : heldFor.watermark(), heldFor);
    Look look =
        heldFor == null
            ? runner.look(retired, Long.MAX_VALUE, 0)
            : runner.look(retired, heldFor.watermark(), heldFor.number());
    long asked = startsOver;
    var lookup = new CompletableFuture<List<EntityLookup>>();
    int end = 0;
    for (Question question : asking) {
      int from = end;
      int to = end += question.ask.entityLookups().size();
      question.underway =
          new Lookup(lookup.thenApply(all -> all.subList(from, to)), retired, moment);
      file(question);
    }
    loop.when(
        runner.watched(resolver.resolveMissing(entities, known, look)),
        found -> {
          lookup.complete(found);
          if (asked != startsOver) {
            return;
          }
          for (Question question : asking) {
            List<EntityLookup> own = requireNonNull(question.underway).entityLookups().resultNow();
            question.resolved = new Resolved(own, retired, moment);
            question.underway = null;
            file(question);
          }
          onResolved.run();
        },
        failure -> {
          if (asked == startsOver) {
            for (Question question : asking) {
              question.underway = null;
              file(question);
            }
            failed.addAll(
                Lists.partition(asking, Math.ceilDiv(asking.size(), PARTS_OF_A_FAILED_LOOKUP)));
          }
          lookup.completeExceptionally(failure);
        });
  }
}
