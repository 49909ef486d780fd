package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the cuts that stored policies call for. It runs beside the active controller, as one more
 * client; a cut's id follows from the metadata, so two nodes that both think they lead submit the
 * same job, which runs once.
 */
public final class PolicyRunner {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRunner.class);
  private static final long CHECK_EVERY_MILLIS = 1_000;
  private static final long REST_MILLIS = 60_000;

  /**
   * Aging waits for this share of new links, or a fill that links did not cause would make it
   * delete them all.
   */
  private static final double MIN_GROWTH = 0.1;

  /**
   * Aging submits no cut that drops less than this share of what it should. Such a cut would delete
   * evidence and rebuild the forest, and free next to nothing.
   */
  private static final double MIN_YIELD = 0.1;

  /** A cut that dropped less than this share of what it should is continued as links grow older. */
  private static final double FULL_YIELD = 0.8;

  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final JobService service;
  private final Supplier<CompletableFuture<Status>> status;
  private final InstantSource calendar;
  private final BooleanSupplier leads;

  /** Policies that were refused for a reason that lasts. Futures end on several threads. */
  private final Set<StoredPolicy> resting = ConcurrentHashMap.newKeySet();

  /** Why each policy was last refused, until it has run without a refusal. */
  private final Map<String, String> refusals = new ConcurrentSkipListMap<>();

  public PolicyRunner(
      EventLoop loop,
      MetadataCache metadataCache,
      JobService service,
      Supplier<CompletableFuture<Status>> status,
      InstantSource calendar,
      BooleanSupplier leads) {
    this.loop = loop;
    this.metadataCache = metadataCache;
    this.service = service;
    this.status = status;
    this.calendar = calendar;
    this.leads = leads;
    loop.execute(this::check);
  }

  /** Sentences for the status, on each policy that should cut now and cannot. */
  public List<String> warnings() {
    return refusals.entrySet().stream()
        .map(
            refusal -> "The policy " + refusal.getKey() + " deletes nothing. " + refusal.getValue())
        .toList();
  }

  /**
   * Refuses a policy that makes no sense; otherwise returns a predicate of it, for the compiler.
   */
  static String validate(Policy policy) {
    return switch (policy) {
      case Policy.Schedule schedule
          when schedule.everySeconds() >= 1 && schedule.everySeconds() < Integer.MAX_VALUE ->
          schedule.drop();
      case Policy.Aging aging
          when isShare(aging.threshold()) && isShare(aging.keep()) && aging.keep() < 1 ->
          unspared(aging);
      case Policy.Schedule _ ->
          throw new Refusal(
              Code.INVALID_REQUEST, "every_seconds must be at least 1, and less than a lifetime.");
      case Policy.Aging _ ->
          throw new Refusal(
              Code.INVALID_REQUEST, "threshold and keep are shares, between 0 and 1.");
    };
  }

  /**
   * The time up to which {@code share} of all links are unspared, going by each shard's sample.
   * Links of one time go together, so it stops short of a time that would cost over half of what is
   * to stay.
   */
  static OptionalLong threshold(List<CountedMatches> shards, double share) {
    var weightByTime = new TreeMap<Long, Double>();
    long links = shards.stream().mapToLong(shard -> shard.matching() + shard.others()).sum();
    for (CountedMatches shard : shards) {
      for (long time : shard.matchingTimes()) {
        weightByTime.merge(
            time, (double) shard.matching() / shard.matchingTimes().length, Double::sum);
      }
    }
    OptionalLong last = OptionalLong.empty();
    double dropped = 0;
    for (Map.Entry<Long, Double> entry : weightByTime.entrySet()) {
      if (dropped >= share * links
          || links - dropped - entry.getValue() < (1 - share) * links / 2) {
        break;
      }
      dropped += entry.getValue();
      last = OptionalLong.of(entry.getKey());
    }
    return last;
  }

  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    refusals
        .keySet()
        .retainAll(
            metadata != null && leads.getAsBoolean() ? metadata.policies().keySet() : Set.of());
    CompletableFuture<?> work = completedFuture(true);
    if (metadata != null && leads.getAsBoolean() && metadata.currentJob().isEmpty()) {
      for (var policy : metadata.policies().entrySet()) {
        if (resting.contains(policy.getValue())) {
          continue;
        }
        work =
            work.thenCompose(_ -> run(metadata, policy.getKey(), policy.getValue()))
                .thenRun(() -> refusals.remove(policy.getKey()))
                .exceptionallyCompose(
                    failure -> putOff(policy.getKey(), policy.getValue(), failure));
      }
    }
    work.thenRun(() -> loop.after(CHECK_EVERY_MILLIS, this::check));
  }

  /** A policy that fails must not keep the others from running. */
  private CompletableFuture<Void> putOff(String name, StoredPolicy policy, Throwable failure) {
    Throwable cause = RpcException.cause(failure);
    if (cause instanceof Refusal refusal && !refusal.code().isTemporary()) {
      LOG.warn("The policy {} deletes nothing: {}", name, refusal.getMessage());
      refusals.put(name, refusal.detail());
      resting.add(policy);
      loop.after(restMillis(policy.policy()), () -> resting.remove(policy));
    } else {
      LOG.info("The policy {} will be tried again: {}", name, cause.getMessage());
    }
    return completedFuture(null);
  }

  /** With a short minimum age, links become old enough sooner. */
  private static long restMillis(Policy policy) {
    return policy instanceof Policy.Aging aging && aging.minAgeSeconds() > 0
        ? Math.min(REST_MILLIS, aging.minAgeSeconds() * 1_000)
        : REST_MILLIS;
  }

  private CompletableFuture<?> run(ClusterMetadata metadata, String name, StoredPolicy standing) {
    Author by = Author.cluster(StoredPolicy.author(name));
    List<JobRecord> earlier = metadata.cutsOfPolicy(name);
    String id = standing.nextCutId(name, earlier);
    return switch (standing.policy()) {
      case Policy.Schedule schedule -> {
        long periodMillis = schedule.everySeconds() * 1_000;
        long lastMillis = earlier.isEmpty() ? 0 : earlier.getLast().spec().atMillis();
        long lastPeriod = Math.max(0, lastMillis - standing.sinceMillis()) / periodMillis;
        boolean due = (calendar.millis() - standing.sinceMillis()) / periodMillis > lastPeriod;
        yield due
            ? service.place(Job.Kind.CUT, id, schedule.drop(), null, by)
            : completedFuture(false);
      }
      case Policy.Aging _ when standing.hasGivenUp(earlier) -> completedFuture(false);
      case Policy.Aging aging ->
          status
              .get()
              .thenCompose(
                  now ->
                      isDue(aging, earlier, now)
                          ? age(aging, standing.failuresInARow(earlier), id, by)
                          : completedFuture(false));
    };
  }

  private static boolean isDue(Policy.Aging aging, List<JobRecord> earlier, Status status) {
    boolean diskFills =
        status.nodes().stream().anyMatch(node -> node.diskFill() >= aging.threshold());
    if (earlier.isEmpty() || earlier.getLast().state() instanceof JobRecord.Failed) {
      return diskFills;
    }
    JobRecord last = earlier.getLast();
    long kept = last.state() instanceof JobRecord.Done done ? done.kept() : 0;
    boolean hasGrown =
        status.linksSaved() - LongStream.of(last.positions()).sum() > MIN_GROWTH * kept;
    return (hasGrown || fellShort(aging, last)) && diskFills && last.isSettled();
  }

  /** Such a cut may free too little for the growth that would otherwise have to come first. */
  private static boolean fellShort(Policy.Aging aging, JobRecord cut) {
    return aging.minAgeSeconds() > 0
        && cut.state() instanceof JobRecord.Done done
        && done.dropped() > 0
        && done.dropped() < FULL_YIELD * (1 - aging.keep()) * (done.dropped() + done.kept());
  }

  /** If what was left did not fit, the next try keeps that share of it again. */
  private CompletableFuture<Boolean> age(Policy.Aging aging, int failures, String id, Author by) {
    double keep = Math.pow(aging.keep(), 1 + failures);
    String droppable = oldEnough(aging, calendar.instant()) + unspared(aging);
    return service
        .countMatches(droppable)
        .thenCompose(
            findings -> {
              requireEnoughToDrop(aging, findings.shards(), 1 - keep);
              OptionalLong last = threshold(findings.shards(), 1 - keep);
              if (last.isEmpty()
                  && findings.shards().stream().anyMatch(shard -> shard.matching() > 0)) {
                throw new Refusal(
                    Code.CONFLICT,
                    "Too many of the oldest links have the same time: order a cut by hand.");
              }
              return last.isEmpty()
                  ? completedFuture(false)
                  : service
                      .place(
                          Job.Kind.CUT,
                          id,
                          "time <= timestamp(\""
                              + Instant.ofEpochMilli(last.getAsLong())
                              + "\") && "
                              + droppable,
                          null,
                          by)
                      .thenApply(_ -> true);
            });
  }

  /**
   * The beginning of a conjunction. It is part of the cut, so no sample or trigger can evade it.
   */
  private static String oldEnough(Policy.Aging aging, Instant now) {
    if (aging.minAgeSeconds() == 0) {
      return "";
    }
    // A link's arrival is rounded down to the second, so the limit is too.
    Instant limit = now.minusSeconds(aging.minAgeSeconds()).truncatedTo(ChronoUnit.SECONDS);
    return "time < timestamp(\"" + limit + "\") && received < timestamp(\"" + limit + "\") && ";
  }

  private static void requireEnoughToDrop(
      Policy.Aging aging, List<CountedMatches> shards, double share) {
    long droppable = shards.stream().mapToLong(CountedMatches::matching).sum();
    long links = droppable + shards.stream().mapToLong(CountedMatches::others).sum();
    if (aging.minAgeSeconds() > 0 && droppable < MIN_YIELD * share * links) {
      throw new Refusal(
          Code.CONFLICT,
          String.format(
              Locale.ROOT,
              "The cluster is fuller than its threshold, but only about %,d of %,d links are past its minimum age (min_age_seconds is %d) and not spared: look for a flood from one sender and cut that, add space, or lower the minimum age.",
              droppable,
              links,
              aging.minAgeSeconds()));
    }
  }

  private static String unspared(Policy.Aging aging) {
    List<String> tags = Objects.requireNonNullElse(aging.exceptTags(), List.of());
    return tags.isEmpty()
        ? "true"
        : tags.stream()
            .map(tag -> "!(\"" + tag.replace("\\", "\\\\").replace("\"", "\\\"") + "\" in tags)")
            .collect(Collectors.joining(" && "));
  }

  private static boolean isShare(double value) {
    return value > 0 && value <= 1;
  }
}
