package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.service.Author;
import io.ringstream.simulation.EventCounts.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The clients that order cuts, mutes and taggings, watch them, and change their minds. */
final class Operators {
  private static final List<Job.Kind> KINDS =
      List.of(Job.Kind.CUT, Job.Kind.TAGGING, Job.Kind.MUTE);

  private static final Pattern FAILED_TAGGING = Pattern.compile("The tagging (\\S+) has failed");

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final Function<Job, Criterion> ofPolicy;
  private final Map<String, Criterion> criteria = new HashMap<>();
  private final TreeMap<Long, Job> byScope = new TreeMap<>();
  private final Set<String> withdrawn = new HashSet<>();
  private final Map<String, Long> limits = new HashMap<>();
  private int unconfirmed;

  Operators(World world, Fleet fleet, Oracle oracle, Function<Job, Criterion> ofPolicy) {
    this.ofPolicy = ofPolicy;
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
  }

  void start() {
    world.repeat(
        world.oneOf(List.of(2, 5, 5, 30)) * SECOND,
        fleet::isStormy,
        () -> place(world.chance(0.4) ? Job.Kind.CUT : world.oneOf(KINDS), Criterion.draw(world)));
    world.repeat(15 * SECOND, fleet::isStormy, this::placeSeveral);
    world.repeat(300 * MILLI, fleet::isStormy, this::watchOne);
    world.repeat(4 * SECOND, fleet::isStormy, this::withdrawOne);
  }

  void place(Job.Kind kind, Criterion criterion) {
    String id = "order-" + criteria.size();
    criteria.put(id, criterion);
    if (kind == Job.Kind.CUT && criterion != Criterion.EVERYTHING && world.chance(0.3)) {
      limits.put(id, (long) world.between(0, world.oneOf(List.of(3, 100, 1_000))));
    }
    unconfirmed++;
    place(
        kind,
        id,
        kind == Job.Kind.TAGGING ? world.oneOf(Sensors.TAGS) : null,
        oracle.highestSeen());
  }

  /** Returns false if it knows of no mute to lift. */
  boolean liftAMute() {
    Optional<Job> mute =
        byScope.values().stream()
            .filter(job -> job.kind() == Job.Kind.MUTE && job.state() == Job.State.DONE)
            .filter(job -> !withdrawn.contains(job.id()))
            .findFirst();
    mute.ifPresent(this::withdraw);
    return mute.isPresent();
  }

  /** Reads every job, and says whether all have come that far. */
  void review(Predicate<Job> farEnough, Consumer<Boolean> verdict) {
    boolean allConfirmed = unconfirmed == 0;
    read(
        KINDS,
        complete ->
            verdict.accept(
                complete && allConfirmed && byScope.values().stream().allMatch(farEnough)));
  }

  /** Call it once all jobs have ended, and the fate of every batch is known. */
  void judge(Set<String> overtaken) {
    JobOrder.judge(List.copyOf(byScope.values()), world);
    for (Job job : byScope.values()) {
      if (job.state() == Job.State.DONE && job.kind() != Job.Kind.UNMUTE) {
        judgeCounts(job);
      }
      if (overtaken.contains(job.id())) {
        assertThat(job.state())
            .as("%s, which a hold or a change of policy overtook", job)
            .isEqualTo(Job.State.CANCELLED);
      } else if (job.state() == Job.State.CANCELLED) {
        assertThat(withdrawn).contains(job.id());
      }
      if (job.state() == Job.State.FAILED && job.reason().contains("max_dropped")) {
        world.happened(Event.CUT_OVER_ITS_LIMIT, job);
        assertThat(oracle.countsOf(job, criteria.get(job.id())).dropped())
            .as("what %s would drop", job)
            .isGreaterThan(limits.get(job.id()));
      } else if (job.state() == Job.State.FAILED && job.reason().contains("no stored link has")) {
        assertThat(oracle.foundBy(job).stream().flatMap(link -> link.tags().stream()).distinct())
            .as("the tags that %s could have found", job)
            .noneMatch(tag -> job.reason().contains("the tag \"" + tag + "\""));
      } else if (job.state() != Job.State.FAILED || !job.reason().contains("without the tags")) {
        assertThat(job.state()).as("the state of %s", job).isNotEqualTo(Job.State.FAILED);
      }
    }
  }

  /**
   * A job fails for lack of tags if, and only if, it reads the tag of a tagging that ended without
   * effect while the job waited behind it.
   */
  void judgeTags(List<AuditEntry> log, Map<String, List<Criterion>> holdsByCut) {
    var orderedAt = new HashMap<String, Long>();
    var abortedAt = new HashMap<String, Long>();
    for (AuditEntry entry : log) {
      if (entry.action().endsWith(".ordered")) {
        orderedAt.putIfAbsent(entry.subject(), entry.number());
      } else if (entry.action().matches("tagging.(failed|cancelled)")) {
        abortedAt.put(entry.subject(), entry.number());
      }
    }
    for (Job job : byScope.values()) {
      String reads =
          job.predicate()
              + holdsByCut.getOrDefault(job.id(), List.of()).stream().map(Criterion::cel).toList();
      boolean lacksTags =
          (job.kind() == Job.Kind.CUT || job.kind() == Job.Kind.TAGGING)
              && byScope.headMap(job.scope()).values().stream()
                  .anyMatch(
                      earlier ->
                          abortedAt.getOrDefault(earlier.id(), 0L) > orderedAt.get(job.id())
                              && reads.contains("'" + earlier.tag() + "' in tags"));
      if (job.state() == Job.State.DONE) {
        assertThat(lacksTags).as("%s ran without a tagging's tags", job).isFalse();
      } else if (job.state() == Job.State.FAILED && job.reason().contains("without the tags")) {
        assertThat(lacksTags).as("%s had a reason to fail", job).isTrue();
        world.happened(Event.JOB_ENDED_WITH_TAGGING, job);
      }
    }
  }

  private void judgeCounts(Job job) {
    Criterion criterion = criteria.get(job.id());
    JobMatchCounts truth = oracle.countsOf(job, criterion);
    if (job.kind() != Job.Kind.CUT) {
      assertThat(job.matched()).as("matched by %s", job).isEqualTo(truth.matched());
      return;
    }
    long doubt = criterion == Criterion.EVERYTHING ? oracle.anonymousInDoubt() : 0;
    assertThat(job.dropped() - truth.dropped()).as("surplus in %s", job).isBetween(0L, doubt);
    assertThat(job.dropped()).isLessThanOrEqualTo(limits.getOrDefault(job.id(), Long.MAX_VALUE));
    assertThat(job.held()).as("held from %s", job).isEqualTo(truth.held());
    if (truth.held() > 0) {
      world.happened(Event.LINKS_HELD, job);
    }
  }

  private void read(List<Job.Kind> kinds, Consumer<Boolean> complete) {
    if (kinds.isEmpty()) {
      complete.accept(true);
      return;
    }
    var known = new TreeMap<>(byScope);
    fleet.ask(
        node -> node.jobs().list(kinds.getFirst()),
        jobs -> {
          jobs.forEach(job -> hear(job, known.get(job.scope())));
          read(kinds.subList(1, kinds.size()), complete);
        },
        _ -> complete.accept(false));
  }

  private void place(Job.Kind kind, String id, String tag, long seenBefore) {
    fleet.ask(
        node ->
            limits.containsKey(id)
                ? node.jobs()
                    .placeLimitedCut(
                        id, criteria.get(id).cel(), limits.get(id), Author.cluster("operator"))
                : node.jobs()
                    .place(kind, id, criteria.get(id).cel(), tag, Author.cluster("operator")),
        job -> {
          unconfirmed--;
          assertThat(job.scope()).as("the scope of %s", job).isGreaterThan(seenBefore);
          hear(job, null);
          if (kind == Job.Kind.TAGGING && job.state() == Job.State.QUEUED) {
            oracle.judgeLater(() -> JobOrder.judgeEarlierCuts(job, byScope.values()));
          }
          if (kind == Job.Kind.TAGGING && fleet.isStormy() && world.chance(0.2)) {
            place(Job.Kind.CUT, Criterion.draw(world).sparing(tag));
            world.after(world.around(100 * MILLI), () -> withdraw(job));
          }
        },
        refusal -> {
          Matcher failed = FAILED_TAGGING.matcher(refusal.detail());
          if (failed.lookingAt()) {
            fleet.ask(
                node ->
                    node.jobs()
                        .withdraw(Job.Kind.TAGGING, failed.group(1), Author.cluster("operator")),
                job ->
                    assertThat(job.state()).as("the state of %s", job).isEqualTo(Job.State.FAILED),
                _ -> {});
          } else if (refusal.detail().contains("heeds an abandoned tagging")) {
            assertThat(withdrawn).as("%s is refused: %s", id, refusal).anyMatch(oracle::isTagging);
          } else if (!refusal.detail().contains("has already been delayed once")) {
            assertThat(refusal.code().isTemporary())
                .as("%s may be ordered: %s", id, refusal)
                .isTrue();
          }
          world.after(world.around(300 * MILLI), () -> place(kind, id, tag, seenBefore));
        });
  }

  /** Jobs share a build, or pass each other, only if some have to wait. */
  private void placeSeveral() {
    for (int left = world.between(3, 5); left > 0; left--) {
      place(world.oneOf(KINDS), Criterion.draw(world));
    }
  }

  private void watchOne() {
    List<Job> open =
        byScope.values().stream().filter(job -> !isSettled(job) || world.chance(0.02)).toList();
    if (!open.isEmpty()) {
      Job known = world.oneOf(open);
      fleet.ask(
          node -> node.jobs().find(kindOf(known), known.id()),
          job -> hear(job, job.scope() == known.scope() ? known : null),
          refusal ->
              assertThat(refusal.code()).as("asking after %s", known).isNotEqualTo(Code.NOT_FOUND));
    }
  }

  private void withdrawOne() {
    List<Job> open =
        byScope.values().stream()
            .filter(job -> !isSettled(job) || job.kind() == Job.Kind.MUTE)
            .toList();
    if (!open.isEmpty()) {
      withdraw(world.oneOf(open));
    }
  }

  private void withdraw(Job known) {
    withdrawn.add(known.id());
    fleet.ask(
        node -> node.jobs().withdraw(kindOf(known), known.id(), Author.cluster("operator")),
        job -> hear(job, null),
        refusal ->
            assertThat(refusal.code()).as("withdrawing %s", known).isNotEqualTo(Code.NOT_FOUND));
  }

  /** {@code knownBefore} is what had been heard of the order before the request was sent. */
  private void hear(Job job, Job knownBefore) {
    oracle.saw(job.scope());
    criteria.computeIfAbsent(job.id(), _ -> ofPolicy.apply(job));
    if (job.kind() == Job.Kind.TAGGING) {
      oracle.ordered(job, criteria.get(job.id()));
    }
    if (knownBefore != null && hasEnded(knownBefore)) {
      assertThat(hasEnded(job)).as("%s stays ended", knownBefore).isTrue();
    }
    Job known = byScope.get(job.scope());
    if (known == null || !hasEnded(known)) {
      byScope.put(job.scope(), job);
      noteEnd(job);
    } else if (hasEnded(job)) {
      assertThat(outcome(job)).isEqualTo(outcome(known));
      byScope.put(job.scope(), known.purged() ? known : job);
    }
  }

  private void noteEnd(Job job) {
    if (job.kind() == Job.Kind.CUT && hasEnded(job)) {
      oracle.cutEnded(job);
    }
    switch (job.state()) {
      case DONE -> {
        oracle.tookEffect(job, criteria.get(job.id()));
        world.happened(
            switch (job.kind()) {
              case CUT -> Event.CUT_DONE;
              case TAGGING -> Event.TAGGING_DONE;
              case MUTE -> Event.MUTE_DONE;
              case UNMUTE -> Event.MUTE_LIFTED;
            },
            job);
      }
      case CANCELLED -> {
        // Whether a hold cancelled a cut is known only at the end, from the audit log.
        if (job.kind() != Job.Kind.CUT) {
          assertThat(withdrawn).contains(job.id());
        }
        world.happened(Event.JOB_CANCELLED, job);
      }
      case FAILED -> world.happened(Event.JOB_FAILED, job);
      case QUEUED, RUNNING -> {}
    }
  }

  private static List<Object> outcome(Job job) {
    return Arrays.asList(
        job.kind(),
        job.id(),
        job.state(),
        job.watermark(),
        job.dropped(),
        job.held(),
        job.matched());
  }

  private static Job.Kind kindOf(Job job) {
    return job.kind() == Job.Kind.UNMUTE ? Job.Kind.MUTE : job.kind();
  }

  static boolean hasEnded(Job job) {
    return job.state() != Job.State.QUEUED && job.state() != Job.State.RUNNING;
  }

  static boolean isSettled(Job job) {
    return hasEnded(job) && (job.dropped() == null || job.purged());
  }
}
