package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.SenderLinks;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  /** Aging reads every link before it refuses, so it then rests this many times as long. */
  private static final int REST_PER_WORK = 3;

  /** A time this far in the future was taken from a clock that has since been put back. */
  private static final long MAX_FUTURE_MILLIS = 60_000;

  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final JobService service;
  private final Supplier<CompletableFuture<Usage>> usage;
  private final ClusterClock calendar;
  private final BooleanSupplier leads;
  private final Predicate<String> waitsForTime;
  private final HoldCheck holds;

  /** The ids of the policies that are deciding on a cut, which may take aging minutes. */
  private final Set<String> deciding = ConcurrentHashMap.newKeySet();

  /** Policies that were refused for a reason that lasts. Futures end on several threads. */
  private final Set<StoredPolicy> resting = ConcurrentHashMap.newKeySet();

  /** Since when, by the loop's clock, a policy has waited for a purge or for its clock's jump. */
  private final Map<StoredPolicy, Long> waitingSince = new ConcurrentHashMap<>();

  /** The numbers of the failed cuts after which aging has had its rest. */
  private final Set<Integer> restedAfter = ConcurrentHashMap.newKeySet();

  /** Why each policy was last refused, until it has run without a refusal. */
  private final Map<String, String> refusals = new ConcurrentSkipListMap<>();

  /** Since when, by the loop's clock, each policy has failed for reasons that should pass. */
  private final Map<String, Long> failingSince = new ConcurrentHashMap<>();

  public PolicyRunner(
      EventLoop loop,
      MetadataCache metadataCache,
      JobService service,
      Supplier<CompletableFuture<Usage>> usage,
      ClusterClock calendar,
      BooleanSupplier leads,
      Predicate<String> waitsForTime) {
    this.loop = loop;
    this.metadataCache = metadataCache;
    this.service = service;
    this.usage = usage;
    this.calendar = calendar;
    this.leads = leads;
    this.waitsForTime = waitsForTime;
    this.holds = new HoldCheck(keep -> service.compile(keep, calendar.millis()), loop::nowMillis);
    loop.execute(this::check);
  }

  /**
   * Sentences for the status, on each policy that should cut now and cannot, and on broken holds.
   */
  public List<String> warnings() {
    return Stream.concat(
            refusals.entrySet().stream()
                .map(
                    refusal ->
                        "The policy "
                            + refusal.getKey()
                            + " deletes nothing. "
                            + refusal.getValue()),
            holds.warnings().stream())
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
          AgingPlanner.unspared(aging);
      case Policy.Backup _ -> "true";
      case Policy.Schedule _ ->
          throw new Refusal(
              Code.INVALID_REQUEST, "every_seconds must be at least 1, and less than a lifetime.");
      case Policy.Aging _ ->
          throw new Refusal(
              Code.INVALID_REQUEST, "threshold and keep are shares, between 0 and 1.");
    };
  }

  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    Set<String> running =
        metadata != null && leads.getAsBoolean() ? metadata.policies().keySet() : Set.of();
    refusals.keySet().retainAll(running);
    failingSince.keySet().retainAll(running);
    waitingSince
        .keySet()
        .retainAll(metadata == null ? Set.of() : Set.copyOf(metadata.policies().values()));
    restedAfter.removeIf(number -> metadata == null || metadata.jobs(number - 1, number).isEmpty());
    CompletableFuture<?> work =
        holds.run(
            metadata != null && leads.getAsBoolean()
                ? StoredHold.predicates(metadata.holds())
                : Map.of());
    // The status warns of clocks that do not agree.
    if (metadata != null && leads.getAsBoolean() && calendar.isAgreed()) {
      for (var policy : metadata.policies().entrySet()) {
        if (!resting.contains(policy.getValue())
            && !waitsForTime.test(policy.getKey())
            && deciding.add(policy.getKey())) {
          decide(work, metadata, policy.getKey(), policy.getValue());
        }
      }
    }
    work.thenRun(() -> loop.after(CHECK_EVERY_MILLIS, this::check));
  }

  /** A policy that fails, or takes long, must not keep the others from running. */
  private void decide(
      CompletableFuture<?> holdsChecked,
      ClusterMetadata metadata,
      String name,
      StoredPolicy policy) {
    long startMillis = loop.nowMillis();
    holdsChecked
        .thenCompose(_ -> run(metadata, name, policy))
        .thenRun(
            () -> {
              refusals.remove(name);
              failingSince.remove(name);
            })
        .exceptionallyCompose(
            failure -> putOff(name, policy, failure, loop.nowMillis() - startMillis))
        .thenRun(() -> deciding.remove(name));
  }

  private CompletableFuture<Void> putOff(
      String name, StoredPolicy policy, Throwable failure, long workedMillis) {
    Throwable cause = RpcException.cause(failure);
    if (cause instanceof Refusal refusal && !refusal.code().isTemporary()) {
      LOG.warn("The policy {} deletes nothing: {}", name, refusal.getMessage());
      refusals.put(name, refusal.detail());
      resting.add(policy);
      loop.after(
          Math.max(restMillis(policy.policy()), REST_PER_WORK * workedMillis),
          () -> resting.remove(policy));
    } else {
      LOG.info("The policy {} will be tried again: {}", name, cause.getMessage());
      long failingMillis =
          loop.nowMillis() - failingSince.computeIfAbsent(name, _ -> loop.nowMillis());
      if (cause instanceof Refusal refusal && refusal.code() == Code.BACKPRESSURE) {
        refusals.put(name, refusal.detail());
      } else if (failingMillis >= REST_MILLIS) {
        refusals.put(name, "Every try has failed for over a minute: " + cause.getMessage());
      }
    }
    return completedFuture(null);
  }

  /** With a short retention, links become old enough sooner. */
  private static long restMillis(Policy policy) {
    return policy instanceof Policy.Aging aging && aging.minAgeSeconds() > 0
        ? Math.min(REST_MILLIS, aging.minAgeSeconds() * 1_000)
        : REST_MILLIS;
  }

  /** A policy waits for its own last cut, and for no other job. */
  private CompletableFuture<?> run(ClusterMetadata metadata, String name, StoredPolicy standing) {
    List<JobRecord> earlier = metadata.cutsOfPolicy(name);
    if (!earlier.stream().allMatch(JobRecord::hasEnded)
        || standing.hasGivenUp(earlier)
        || standing.mustBeSetAgain()) {
      return completedFuture(false);
    }
    return switch (standing.policy()) {
      case Policy.Backup _ -> completedFuture(false);
      case Policy.Schedule schedule -> {
        long now = calendar.millis();
        yield isDue(standing, schedule, earlier, now)
            ? service.placeFor(
                new PolicyDecision(name, standing, 0),
                Protections.of(metadata),
                standing.nextCutId(name, earlier),
                schedule.drop(),
                null,
                now)
            : completedFuture(false);
      }
      case Policy.Aging aging ->
          usage
              .get()
              .thenCompose(
                  now ->
                      age(
                          new PolicyDecision(name, standing, now.watermark()),
                          aging,
                          earlier,
                          now));
    };
  }

  private boolean isDue(
      StoredPolicy standing, Policy.Schedule schedule, List<JobRecord> earlier, long nowMillis) {
    long periodMillis = schedule.everySeconds() * 1_000;
    long sinceMillis = standing.sinceMillis();
    long lastMillis =
        earlier.isEmpty() || earlier.getLast().number() <= standing.jobsBefore()
            ? sinceMillis
            : earlier.getLast().spec().atMillis();
    if (lastMillis - nowMillis > Math.min(periodMillis, MAX_FUTURE_MILLIS)) {
      // How long ago that was is unknown, so a whole period must pass from now.
      return waitedMillis(standing) >= periodMillis;
    }
    waitingSince.remove(standing);
    return Math.floorDiv(nowMillis - sinceMillis, periodMillis)
        > Math.floorDiv(lastMillis - sinceMillis, periodMillis);
  }

  private long waitedMillis(StoredPolicy standing) {
    return loop.nowMillis() - waitingSince.computeIfAbsent(standing, _ -> loop.nowMillis());
  }

  private CompletableFuture<?> age(
      PolicyDecision decision, Policy.Aging aging, List<JobRecord> earlier, Usage now) {
    StoredPolicy standing = decision.policy();
    Protections protections = Protections.of(metadataCache.metadata());
    var planner =
        new AgingPlanner(aging, calendar.instant(), protections.jumps(), earlier, now.linksSaved());
    calendar.requireAgreed(planner.now().toEpochMilli());
    boolean isOver = now.diskFill() >= aging.threshold() || now.diskFull();
    if (isOver && now.freeing()) {
      if (waitedMillis(standing) >= REST_MILLIS) {
        throw new Refusal(
            Code.CONFLICT,
            "It waits until the nodes that are up have purged the last cut, which may make enough room.");
      }
      return completedFuture(false);
    }
    waitingSince.remove(standing);
    if (!isOver) {
      return completedFuture(false);
    }
    if (!planner.mayFollow()) {
      if (now.diskFull()) {
        throw new Refusal(
            Code.CONFLICT,
            "A disk is still full after its last cut, and too few links have come since to explain that: free some space, or order a cut by hand.");
      }
      return completedFuture(false);
    }
    restAfterLackOfTags(earlier);
    return countBySender(decision, protections, planner, now)
        .thenApply(planner::plan)
        .thenCompose(
            plan ->
                plan.map(
                        cut ->
                            service
                                .placeFor(
                                    decision,
                                    protections,
                                    standing.nextCutId(decision.name(), earlier),
                                    cut.drop(),
                                    cut.maxDropped(),
                                    calendar.millis())
                                .thenApply(_ -> true))
                    .orElseGet(() -> completedFuture(false)));
  }

  /** A plan that was made under other holds would take more from a sender than it should. */
  private CompletableFuture<List<SenderLinks>> countBySender(
      PolicyDecision decision, Protections protections, AgingPlanner planner, Usage now) {
    Runnable checkStillWanted =
        () -> {
          ClusterMetadata metadata = metadataCache.metadata();
          if (!leads.getAsBoolean()
              || !decision.policy().equals(metadata.policies().get(decision.name()))
              || !protections.equals(Protections.of(metadata))) {
            throw Refusal.unavailable(
                "The policy, the holds or the controller changed while it counted.");
          }
        };
    return service
        .counter()
        .countBySender(
            planner.oldEnough(),
            protections,
            "!(" + AgingPlanner.unspared(planner.aging()) + ")",
            planner.now().toEpochMilli(),
            now.linksStored(),
            checkStillWanted);
  }

  /** Whoever has cancelled a tagging may be about to order a better one. */
  private void restAfterLackOfTags(List<JobRecord> earlier) {
    if (!earlier.isEmpty()
        && earlier.getLast().state() instanceof JobRecord.Failed failed
        && failed.isForLackOfTags()
        && restedAfter.add(earlier.getLast().number())) {
      throw new Refusal(Code.CONFLICT, "Its last cut failed. " + failed.reason());
    }
  }

  private static boolean isShare(double value) {
    return value > 0 && value <= 1;
  }
}
