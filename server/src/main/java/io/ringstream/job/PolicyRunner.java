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

  /** Since when, by the loop's clock, a policy has waited for its clock's jump. */
  private final Map<StoredPolicy, Long> waitingSince = new ConcurrentHashMap<>();

  /** By the policy's id. */
  private final Map<String, AgingRunner> agings = new ConcurrentSkipListMap<>();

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
    return Stream.of(
            refusals.entrySet().stream()
                .map(
                    refusal ->
                        "The policy "
                            + refusal.getKey()
                            + " deletes nothing. "
                            + refusal.getValue()),
            agings.values().stream().flatMap(aging -> aging.warnings().stream()),
            holds.warnings().stream())
        .flatMap(part -> part)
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
      case Policy.Aging aging -> AgingPlanner.unspared(aging);
      case Policy.Backup _ -> "true";
      case Policy.Schedule _ ->
          throw new Refusal(
              Code.INVALID_REQUEST, "every_seconds must be at least 1, and less than a lifetime.");
    };
  }

  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    Set<String> running =
        metadata != null && leads.getAsBoolean()
            ? metadata.retention().policies().keySet()
            : Set.of();
    refusals.keySet().retainAll(running);
    failingSince.keySet().retainAll(running);
    waitingSince
        .keySet()
        .retainAll(
            metadata == null ? Set.of() : Set.copyOf(metadata.retention().policies().values()));
    agings.keySet().retainAll(running);
    agings
        .entrySet()
        .removeIf(
            it ->
                metadata == null
                    || !it.getValue().isOf(metadata.retention().policies().get(it.getKey())));
    agings.values().forEach(aging -> aging.countNewLinks(usage));
    List<String> overQuota =
        agings.values().stream().flatMap(aging -> aging.overQuota().stream()).toList();
    if (!overQuota.isEmpty()) {
      service.reportOverQuota(overQuota);
    }
    CompletableFuture<?> work =
        holds.run(
            metadata != null && leads.getAsBoolean()
                ? StoredHold.predicates(metadata.retention().holds())
                : Map.of());
    // The status warns of clocks that do not agree.
    if (metadata != null && leads.getAsBoolean() && calendar.isAgreed()) {
      for (var policy : metadata.retention().policies().entrySet()) {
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
          Math.max(REST_MILLIS, AgingRunner.REST_PER_WORK * workedMillis),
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

  /** A policy waits for its own last cut, and for no other job. */
  private CompletableFuture<?> run(ClusterMetadata metadata, String name, StoredPolicy standing) {
    List<JobRecord> earlier = metadata.jobs().cutsOfPolicy(name);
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
                now)
            : completedFuture(false);
      }
      case Policy.Aging aging -> {
        var context =
            new AgingRunner.Context(metadataCache, service, calendar, loop::nowMillis, leads);
        AgingRunner runner =
            agings.computeIfAbsent(name, _ -> new AgingRunner(name, standing, aging, context));
        yield usage.get().thenCompose(now -> runner.run(earlier, now));
      }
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
}
