package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.job.AgingPlanner.Standing;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one aging policy while this node leads. The disks decide only when it counts, and whether
 * senders over their quota are refused. What goes is up to {@link AgingPlanner}. One {@link #run}
 * must end before the next begins.
 */
final class AgingRunner {
  /** A count reads every link, so aging then rests this many times as long. */
  static final int REST_PER_WORK = 3;

  private static final long LEAST_REST_MILLIS = 5_000;

  private final String name;
  private final StoredPolicy stored;
  private final Policy.Aging aging;
  private final Context context;

  /** By the loop's clock: until when the last count, which found nothing to drop, stands. */
  private volatile long idleUntilMillis = Long.MIN_VALUE;

  private volatile long restUntilMillis = Long.MIN_VALUE;
  private volatile boolean hasSendersLeft;

  /** Whether it has ordered a cut since a disk became short of room. */
  private volatile boolean hasCutForRoom;

  private volatile int restedAfterCut;
  private volatile List<String> overQuota = List.of();
  private volatile List<String> misfit = List.of();

  /** It begins where the latest count ends, if a disk was short of room then. */
  private volatile @Nullable NewLinkCounter newLinks;

  private final AtomicBoolean isCountingNewLinks = new AtomicBoolean();

  /** What all aging policies share. */
  record Context(
      MetadataCache metadataCache,
      JobService service,
      ClusterClock calendar,
      LongSupplier loopMillis,
      BooleanSupplier leads) {}

  AgingRunner(String name, StoredPolicy stored, Policy.Aging aging, Context context) {
    this.name = name;
    this.stored = stored;
    this.aging = aging;
    this.context = context;
  }

  boolean isOf(@Nullable StoredPolicy policy) {
    return stored.equals(policy);
  }

  /** The senders that are to be refused while a disk is short of room. */
  List<String> overQuota() {
    NewLinkCounter counter = newLinks;
    return counter == null ? overQuota : union(overQuota, counter.wellOver());
  }

  /** Call it each second, also while a count or a cut is under way. */
  void countNewLinks(Supplier<CompletableFuture<Usage>> usage) {
    NewLinkCounter counter = newLinks;
    if (counter != null && isCountingNewLinks.compareAndSet(false, true)) {
      // After a failure, the next call counts the same links.
      completedFuture(null)
          .thenCompose(_ -> usage.get())
          .thenCompose(now -> counter.countOn(now, context.calendar().millis()))
          .whenComplete((_, _) -> isCountingNewLinks.set(false));
    }
  }

  private static List<String> union(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }

  List<String> warnings() {
    var warnings = new ArrayList<>(misfit);
    List<String> refused = overQuota();
    if (!refused.isEmpty()) {
      warnings.add(
          String.format(
              Locale.ROOT,
              "While a disk is over %.0f%% full, these tokens are refused, because they are well over their quota in the policy %s: %s. Cut their links by hand, raise their quota, or add space.",
              100 * Usage.SHORT_OF_ROOM,
              name,
              String.join(", ", refused.stream().map(AgingPlanner::quoted).toList())));
    }
    return warnings;
  }

  /** Counts and orders a cut, if one is due. Its {@code earlier} cuts must have ended. */
  CompletableFuture<?> run(List<JobRecord> earlier, Usage usage) {
    ClusterMetadata metadata = context.metadataCache().metadata();
    misfit = new QuotaFit(metadata, usage).warning(name, aging).stream().toList();
    if (usage.diskFill() < Usage.SHORT_OF_ROOM) {
      overQuota = List.of();
      newLinks = null;
      hasCutForRoom = false;
    }
    long startMillis = context.loopMillis().getAsLong();
    boolean isDue = startMillis >= idleUntilMillis && (hasSendersLeft || !hasCutLately(earlier));
    boolean lacksRoom = usage.isShortOfRoom() && !usage.freeing();
    if (!isDue && !(lacksRoom && startMillis >= restUntilMillis)) {
      return completedFuture(null);
    }
    restAfterLackOfTags(earlier);
    Protections protections = Protections.of(metadata);
    var planner = new AgingPlanner(aging, context.calendar().instant(), protections.jumps());
    context.calendar().requireAgreed(planner.now().toEpochMilli());
    var decision = new PolicyDecision(name, stored, usage.watermark());
    boolean refuses = lacksRoom && usage.diskFill() >= Usage.SHORT_OF_ROOM;
    return count(planner, protections, refuses)
        .thenApply(planner::standings)
        .thenCompose(
            standings -> {
              boolean cuts =
                  standings.stream()
                      .anyMatch(it -> isDue ? it.going() > 0 : it.isWorthAnEarlyCut());
              if (refuses) {
                noteWhoIsOver(standings, cuts, earlier);
              }
              if (cuts && earlier.stream().noneMatch(this::isDoneUnderThisPolicy)) {
                requireNamedTokens(metadata, standings);
              }
              rest(startMillis, isDue && !cuts);
              return cuts
                  ? order(decision, protections, earlier, planner.cut(standings), lacksRoom)
                  : completedFuture(null);
            });
  }

  private boolean hasCutLately(List<JobRecord> earlier) {
    if (!isLastDone(earlier)) {
      return false;
    }
    // The clock may have been put back since.
    long agoMillis = Math.abs(context.calendar().millis() - earlier.getLast().spec().atMillis());
    return agoMillis < aging.everySeconds() * 1_000;
  }

  private boolean isLastDone(List<JobRecord> earlier) {
    return !earlier.isEmpty() && isDoneUnderThisPolicy(earlier.getLast());
  }

  private boolean isDoneUnderThisPolicy(JobRecord cut) {
    return cut.number() > stored.jobsBefore() && cut.state() instanceof JobRecord.Done;
  }

  /**
   * Nobody is refused until the cut has had its chance, nor for links that a cancelled or failed
   * one would have dropped.
   */
  private void noteWhoIsOver(List<Standing> standings, boolean cuts, List<JobRecord> earlier) {
    if (hasCutForRoom || !cuts) {
      overQuota =
          standings.stream()
              .filter(it -> it.isWellOver() || (isLastDone(earlier) && it.isWellOverUntilCut()))
              .map(Standing::sender)
              .toList();
    }
    hasCutForRoom = false;
  }

  /** If such a name is misspelled, the token that was meant would be cut to the common quota. */
  private void requireNamedTokens(ClusterMetadata metadata, List<Standing> standings) {
    List<String> unknown =
        aging.maxLinksByToken().keySet().stream()
            .filter(token -> aging.quotaOf(token) > aging.maxLinks())
            .filter(token -> metadata.access().tokens().named(token).isEmpty())
            .filter(token -> standings.stream().noneMatch(it -> it.sender().equals(token)))
            .map(AgingPlanner::quoted)
            .toList();
    if (!unknown.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "It gives a larger quota to %s, but no token and no link's sender has such a name. Set it again with the right name, or create that token."
              .formatted(String.join(", ", unknown)));
    }
  }

  private void rest(long startMillis, boolean untilNextPeriod) {
    long nowMillis = context.loopMillis().getAsLong();
    restUntilMillis =
        nowMillis + Math.max(LEAST_REST_MILLIS, REST_PER_WORK * (nowMillis - startMillis));
    if (untilNextPeriod) {
      idleUntilMillis = startMillis + aging.everySeconds() * 1_000;
    }
  }

  private CompletableFuture<Void> order(
      PolicyDecision decision,
      Protections protections,
      List<JobRecord> earlier,
      AgingPlanner.Cut cut,
      boolean isForRoom) {
    String id = stored.nextCutId(name, earlier);
    return context
        .service()
        .placeFor(decision, protections, id, cut.drop(), context.calendar().millis())
        .thenRun(
            () -> {
              hasSendersLeft = !cut.isWhole();
              hasCutForRoom = isForRoom && cut.isWhole();
              idleUntilMillis = Long.MIN_VALUE;
            });
  }

  /** What is kept only grows as the count goes on, so a part can show a sender well over. */
  private CompletableFuture<SenderCensus> count(
      AgingPlanner planner, Protections protections, boolean refuses) {
    Consumer<SenderCensus> afterTurn =
        soFar -> {
          ClusterMetadata metadata = context.metadataCache().metadata();
          if (!context.leads().getAsBoolean()
              || !stored.equals(metadata.retention().policies().get(name))
              || !protections.equals(Protections.of(metadata))) {
            throw Refusal.unavailable(
                "The policy, the holds or the controller changed while it counted.");
          } else if (refuses) {
            overQuota = union(overQuota, planner.wellOver(soFar));
          }
        };
    LinkCounter counter = context.service().counter();
    return counter
        .readPresent()
        .thenCompose(
            present -> {
              overQuota = overQuota();
              newLinks =
                  refuses ? new NewLinkCounter(planner, protections, counter, present) : null;
              return counter.countBySender(planner, protections, new long[0], present, afterTurn);
            });
  }

  /** Whoever has cancelled a tagging may be about to order a better one. */
  private void restAfterLackOfTags(List<JobRecord> earlier) {
    if (!earlier.isEmpty()
        && earlier.getLast().state() instanceof JobRecord.Failed failed
        && failed.isForLackOfTags()
        && restedAfterCut != earlier.getLast().number()) {
      restedAfterCut = earlier.getLast().number();
      throw new Refusal(Code.CONFLICT, "Its last cut failed. " + failed.reason());
    }
  }
}
