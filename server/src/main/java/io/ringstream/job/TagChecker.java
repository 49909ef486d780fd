package io.ringstream.job;

import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.TagMessages.ReportTagCheck;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.eval.SparedTags.Spared;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks among the stored links for each tag that a running cut spares and that is not known. If one
 * is missing, it looks for a link that the cut would drop and that has a tag, or gets one from a
 * later tagging. Each search stops at its first link. It works on the active controller's node,
 * beside the cut's build.
 */
final class TagChecker {
  private static final long CHECK_EVERY_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 3_000;

  /**
   * A cut with a missing tag is checked again after each further tagging. Beyond either limit every
   * link counts as tagged, so that the cut still ends.
   */
  private static final int MAX_REPEATS = 3;

  private static final int MAX_LATER_TAGGINGS = 16;

  private static final Formula NO_LINK = new Formula.Constant(false);
  private static final Formula IS_TAGGED =
      new Formula.Less(new IntExpr.Whole(0), new IntExpr.TagCount(0, new Formula.Constant(true)));

  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final LinkCounter links;
  private final ControllerClient controller;
  private final BooleanSupplier leads;

  /** By the number of the cut. */
  private final Map<Integer, Check> checks = new HashMap<>();

  /** How far one cut has been checked. A turn that fails is taken again. */
  private final class Check {
    final JobRecord cut;
    final int repeats;
    final int jobsThrough;
    final Formula isTagged;
    final Deque<Spared> sought = new ArrayDeque<>();
    final List<String> seen = new ArrayList<>();

    /** The first tag that no link has. The search is then for a tagged link that would go. */
    @Nullable Spared missing;

    @Nullable ReportTagCheck verdict;
    List<MatchTally> searched;
    boolean isBusy;

    Check(ClusterMetadata metadata, JobRecord cut, int repeats) {
      this.cut = cut;
      this.repeats = repeats;
      List<Formula> later =
          new JobQueue(metadata)
              .taggingsAfter(cut).stream()
                  .filter(tagging -> !cut.spec().heeded().contains(tagging.number()))
                  .map(tagging -> tagging.spec().formula())
                  .toList();
      boolean isExact = repeats <= MAX_REPEATS && later.size() <= MAX_LATER_TAGGINGS;
      this.jobsThrough = isExact ? metadata.jobs().placed() : ReportTagCheck.FINAL;
      this.isTagged =
          isExact
              ? later.stream().reduce(IS_TAGGED, (one, more) -> new Formula.Or(List.of(one, more)))
              : new Formula.Constant(true);
      this.searched = nothingSearched();
      List<Spared> spared = cut.spec().sparedTags();
      Set<String> known = knownTags(metadata);
      spared.stream().filter(tag -> !tag.isOneOf(known)).forEach(sought::add);
      isBusy = spared.isEmpty();
      if (sought.isEmpty()) {
        conclude(null);
      }
    }

    /** The verdict is sent again and again, since the controller keeps it only in memory. */
    void goOn() {
      if (isBusy) {
        return;
      }
      isBusy = true;
      if (verdict != null) {
        loop.when(
            controller.call(verdict, TIMEOUT_MILLIS), _ -> isBusy = false, _ -> isBusy = false);
        return;
      }
      loop.when(
          takeTurn(),
          reached -> {
            isBusy = false;
            note(reached);
            check();
          },
          _ -> isBusy = false);
    }

    private CompletableFuture<List<MatchTally>> takeTurn() {
      Formula wanted =
          missing == null
              ? sought.getFirst().isOnLink()
              : new Formula.And(List.of(isTagged, cut.spec().formula()));
      Formula held = missing == null ? NO_LINK : cut.spec().pinnedHeld().orElse(NO_LINK);
      List<MatchTally> from = searched;
      return links
          .readPresent()
          .thenCompose(
              now -> links.takeTurn(wanted, held, CountMatches.Only.FIRST_MATCH, from, now));
    }

    private void note(List<MatchTally> reached) {
      boolean isFound = reached.stream().anyMatch(shard -> shard.matching() > 0);
      if (!isFound && !reached.stream().allMatch(MatchTally::isComplete)) {
        searched = reached;
        return;
      }
      searched = nothingSearched();
      if (missing != null) {
        conclude(isFound ? missing.complaint() : null);
      } else if (!isFound) {
        missing = sought.getFirst();
      } else {
        String tag = sought.removeFirst().tag();
        if (tag != null) {
          seen.add(tag);
        }
        if (sought.isEmpty()) {
          conclude(null);
        }
      }
    }

    private void conclude(@Nullable String complaint) {
      int through = missing == null || complaint != null ? ReportTagCheck.FINAL : jobsThrough;
      verdict = new ReportTagCheck(cut.number(), List.copyOf(seen), complaint, through);
    }

    private List<MatchTally> nothingSearched() {
      return LongStream.of(cut.positions()).mapToObj(MatchTally.EMPTY::extendedTo).toList();
    }
  }

  TagChecker(
      EventLoop loop,
      MetadataCache metadataCache,
      LinkCounter links,
      ControllerClient controller,
      BooleanSupplier leads) {
    this.loop = loop;
    this.metadataCache = metadataCache;
    this.links = links;
    this.controller = controller;
    this.leads = leads;
  }

  void start() {
    loop.afterEvery(CHECK_EVERY_MILLIS, this::check);
  }

  /** Earlier taggings have ended before a cut runs, so the links show their tags. */
  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata == null || !leads.getAsBoolean()) {
      checks.clear();
      return;
    }
    List<JobRecord> running =
        new JobQueue(metadata).unfinishedCuts().stream().filter(JobRecord::counts).toList();
    checks.keySet().retainAll(running.stream().map(JobRecord::number).toList());
    for (JobRecord cut : running) {
      checks.compute(cut.number(), (_, known) -> current(metadata, cut, known)).goOn();
    }
  }

  private Check current(ClusterMetadata metadata, JobRecord cut, @Nullable Check known) {
    if (known == null) {
      return new Check(metadata, cut, 0);
    }
    return known.verdict == null || known.verdict.covers(new JobQueue(metadata).taggingsAfter(cut))
        ? known
        : new Check(metadata, cut, known.repeats + 1);
  }

  /** A tag that a tagging is about to add has been spelled alike twice. */
  private static Set<String> knownTags(ClusterMetadata metadata) {
    var known = new HashSet<>(metadata.retention().knownTags());
    for (JobRecord job : metadata.jobs().all()) {
      if (!job.hasEnded() && job.spec().tag() != null) {
        known.add(job.spec().tag());
      }
    }
    return known;
  }
}
