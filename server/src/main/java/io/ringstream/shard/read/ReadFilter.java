package io.ringstream.shard.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.model.Chunk;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.RangeMatch;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies cuts, mutes and taggings to a shard's stored links as they are read. Stored bytes change
 * only in a purge, which removes what cuts have dropped and writes in what taggings have added
 * ({@link MaterializedTags}). Mutes and unpurged jobs are applied here on every read, in the order
 * of their scopes. So a cut judges by the tags as they stood at its scope, except for what {@link
 * CutSparing} says of later taggings, and applying a job is idempotent.
 */
public final class ReadFilter {
  private static final long BRIEF_MILLIS = 500;

  /** A view is read for good, and must leave its loop to the others. */
  private static final long BRIEF_MILLIS_OF_VIEW = 20;

  /**
   * So much work on predicates is done before the time is checked: a few tenths of a second at
   * worst.
   */
  private static final long STEPS_PER_TURN = 500_000;

  private static final long ARCHIVE_PAGE_BYTES = 4 << 20;

  private final List<Rule> rules = new ArrayList<>();
  private final List<LinkPredicate> mutes = new ArrayList<>();

  private final AppliedJobs applied;
  private final int endedJobs;
  private final long unreadableEnd;
  private final long upgradedMillis;
  private final long nameSeed;
  private @Nullable ViewFilter view;

  /** A mute is a rule only while its matches are counted. */
  private record Rule(
      int number, JobSpec spec, LinkPredicate predicate, CutSparing sparing, long end) {
    static Rule of(JobRecord job, int shard) {
      // The purge of a cut that dropped nothing still erases the log and what was set aside.
      JobSpec spec =
          job.droppedNothing() ? job.spec().withFormula(new Formula.Constant(false)) : job.spec();
      var predicate = LinkPredicate.of(spec.formula());
      return new Rule(
          job.number(), spec, predicate, new CutSparing(spec, predicate), job.end(shard));
    }

    boolean isCut() {
      return spec.kind() == Job.Kind.CUT;
    }

    /** True of the links that it may drop or tag. */
    Formula changes() {
      return spec.kind() == Job.Kind.MUTE ? new Formula.Constant(false) : spec.drops();
    }

    boolean mayTouch(long from, long earliestMillis, long latestMillis) {
      return from < end && predicate.over(earliestMillis, latestMillis) != RangeMatch.NONE;
    }
  }

  /** The rows to which a tagging has added its tag. */
  record Addition(int order, String tag, BitSet rows) {}

  /**
   * A stored chunk after the rules.
   *
   * @param chunk all its links, with the tags that were added
   * @param rows those that are in the span that was asked for, and survive
   * @param counts what the last job, and the unfinished ones before it, found in the span
   * @param end where the span ends
   */
  record Filtered(Chunk chunk, long[] positions, BitSet rows, JobMatchCounts counts, long end) {}

  /**
   * Creates a filter for the first {@code jobsThrough} jobs, for a replica that has purged the
   * first {@code purgedThrough}.
   */
  ReadFilter(ClusterMetadata metadata, int shard, int jobsThrough, int purgedThrough) {
    this(metadata, shard, AppliedJobs.first(jobsThrough), purgedThrough);
  }

  ReadFilter(ClusterMetadata metadata, int shard, AppliedJobs applied, int purgedThrough) {
    this(
        metadata
            .jobs()
            .between(Math.max(purgedThrough, metadata.jobs().retired()), applied.taggingsThrough()),
        metadata,
        shard,
        applied,
        Math.max(
            purgedThrough < metadata.jobs().retired() ? metadata.jobs().retiredEnd(shard) : 0,
            purgedThrough < metadata.migratedJobs() ? metadata.migratedEnd(shard) : 0));
    metadata
        .mutes(applied.through())
        .forEach(mute -> mutes.add(LinkPredicate.of(mute.spec().formula())));
  }

  private ReadFilter(
      List<JobRecord> jobs,
      ClusterMetadata metadata,
      int shard,
      AppliedJobs applied,
      long unreadableEnd) {
    this.applied = applied;
    this.endedJobs = metadata.jobs().ended();
    this.unreadableEnd = unreadableEnd;
    this.upgradedMillis = metadata.inheritance().upgradedMillis();
    this.nameSeed = WatermarkLinkReader.seedOf(metadata);
    int migrated = metadata.migratedJobs();
    jobs.stream()
        .filter(job -> job.number() > migrated && applied.contains(job) && applies(job))
        .forEach(job -> rules.add(Rule.of(job, shard)));
  }

  /**
   * A view's filter has no mutes, and passes only the view's links. It counts as matched the links
   * that the awaited jobs add to the view or take out of it.
   */
  static ReadFilter ofView(
      ClusterMetadata metadata, int shard, ForestGeneration generation, int purgedThrough) {
    var filter = new ReadFilter(metadata, shard, generation.appliedJobs(), purgedThrough);
    filter.mutes.clear();
    filter.rules.removeIf(rule -> rule.spec().kind() == Job.Kind.MUTE);
    filter.view = new ViewFilter(generation);
    return filter;
  }

  /**
   * The next ended jobs for a purge: the rest of the metadata's, or a page of retired ones. Empty
   * while this node's archive lacks those.
   */
  public static Optional<ReadFilter> toPurge(
      ClusterMetadata metadata, JobAndAuditArchive archive, int shard, int purgedThrough) {
    int applied = Math.max(purgedThrough, metadata.migratedJobs());
    if (applied >= metadata.jobs().retired()) {
      return Optional.of(new ReadFilter(metadata, shard, metadata.purgeableJobs(), applied));
    }
    try {
      // The archive may be ahead of the metadata, and a replica must never be.
      List<JobRecord> page =
          archive.jobsAfter(applied, ARCHIVE_PAGE_BYTES).stream()
              .filter(job -> job.number() <= metadata.purgeableJobs())
              .toList();
      return page.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new ReadFilter(page, metadata, shard, AppliedJobs.first(page.getLast().number()), 0));
    } catch (RpcException damaged) {
      return Optional.empty();
    }
  }

  /** Whether reads have to apply that job to the stored links. */
  public static boolean applies(JobRecord job) {
    boolean matchedNothing =
        job.state() instanceof JobRecord.Done done && JobMatchCounts.NONE.equals(done.counts());
    return job.counts()
        && switch (job.kind()) {
          case CUT -> true;
          case TAGGING -> !matchedNothing;
          case MUTE -> !job.hasEnded();
          case UNMUTE -> false;
        };
  }

  public int jobsThrough() {
    return applied.through();
  }

  /** The position up to which there may be something to drop. */
  public long cutsEnd() {
    return rules.stream().filter(Rule::isCut).mapToLong(Rule::end).max().orElse(0);
  }

  /** Whether every stored link survives, and, unless {@code withMuted}, is part of the graph. */
  boolean keepAll(boolean withMuted) {
    return unreadableEnd == 0 && cutsEnd() == 0 && (withMuted || mutes.isEmpty());
  }

  /** The position up to which there may be something to drop or to tag. */
  public long end() {
    return rules.stream().mapToLong(Rule::end).max().orElse(0);
  }

  /** Finds the stored links that these rules may drop or tag. */
  public Pushdown changesIn(LinkStore store, LinkIndex index) {
    return pushdown(store, index, rules.stream().map(Rule::changes));
  }

  /**
   * Finds the stored links that may match a formula once these rules are applied.
   *
   * @param withDropped also those that the rules may drop
   */
  Pushdown matchesIn(LinkStore store, LinkIndex index, Formula wanted, boolean withDropped) {
    Stream<Formula> dropped =
        withDropped ? rules.stream().filter(Rule::isCut).map(Rule::changes) : Stream.empty();
    return pushdown(store, index, Stream.concat(Stream.of(wanted), dropped));
  }

  /**
   * Summaries lack the tags that these rules add. But the first tagging to change a link sees its
   * stored tags, so it is enough to take in the links that any tagging matches by those.
   */
  private Pushdown pushdown(LinkStore store, LinkIndex index, Stream<Formula> wanted) {
    Formula any = unreadableEnd > 0 ? new Formula.Constant(true) : new Formula.Or(wanted.toList());
    var all = new ArrayList<>(List.of(any));
    // A tagging matters only if it changes what a formula or a later tagging that matters reads.
    for (Rule rule : rules.reversed()) {
      String tag = rule.spec().tag();
      if (tag != null && all.stream().anyMatch(it -> LinkPredicate.mayDependOnTag(it, tag))) {
        all.add(rule.changes());
      }
    }
    return new Pushdown(store, index, nameSeed, new Formula.Or(all), applied.taggingsThrough());
  }

  public boolean mayChange(SegmentInfo segment) {
    return segment.links() > 0
        && mayChange(segment.span().from(), segment.earliestMillis(), segment.latestMillis());
  }

  /** What a purge stores in place of a chunk, which is the chunk itself if nothing changes. */
  public List<StoredChunk> purged(StoredChunk stored) {
    var purge = new ChunkPurge(this, stored);
    boolean isDone;
    do {
      isDone = purge.takeTurn();
    } while (!isDone);
    return purge.result();
  }

  /**
   * Filters chunks that were read for {@code span}, and returns the position that it reached. Rules
   * can be so costly that one chunk outlasts anyone's timeout, so it may pass a chunk on in parts,
   * and stop after any of them.
   *
   * @param takers the predicates that {@code taker} runs, other than the mutes
   */
  long applyFilterUntil(
      BooleanSupplier isOutOfTime,
      List<StoredChunk> chunks,
      PositionRange span,
      List<LinkPredicate> takers,
      Consumer<Filtered> taker) {
    return applyFilterUntil(isOutOfTime, ChunkSource.DIRECT, chunks, span, takers, taker);
  }

  private long applyFilterUntil(
      BooleanSupplier isOutOfTime,
      ChunkSource source,
      List<StoredChunk> chunks,
      PositionRange span,
      List<LinkPredicate> takers,
      Consumer<Filtered> taker) {
    long reached = span.from();
    for (StoredChunk stored : chunks) {
      if (stored.links() > 0 && !isOutsideView(stored)) {
        Chunk links = source.unpack(stored);
        while (true) {
          Filtered part =
              applyFilterForOneTurn(stored, links, new PositionRange(reached, span.to()), takers);
          taker.accept(part);
          reached = part.end();
          if (reached == Math.min(span.to(), stored.to())) {
            break;
          }
          if (isOutOfTime.getAsBoolean()) {
            return reached;
          }
        }
      }
      reached = Math.min(span.to(), stored.to());
      if (isOutOfTime.getAsBoolean()) {
        break;
      }
    }
    return reached;
  }

  /** Filters for a limited time, for a request that may be answered in part and then continued. */
  long applyFilterBriefly(
      EventLoop clock, List<StoredChunk> chunks, PositionRange span, Consumer<Filtered> taker) {
    return applyFilterBriefly(clock, ChunkSource.DIRECT, chunks, span, taker);
  }

  long applyFilterBriefly(
      EventLoop clock,
      ChunkSource source,
      List<StoredChunk> chunks,
      PositionRange span,
      Consumer<Filtered> taker) {
    long untilMillis = clock.nowMillis() + (view == null ? BRIEF_MILLIS : BRIEF_MILLIS_OF_VIEW);
    List<LinkPredicate> takers = view == null ? List.of() : List.of(view.predicate());
    return applyFilterUntil(
        () -> clock.nowMillis() > untilMillis, source, chunks, span, takers, taker);
  }

  /** Finds the stored links that may be in the view, before or after any of the rules. */
  Pushdown viewIn(LinkStore store, LinkIndex index) {
    return matchesIn(store, index, requireNonNull(view).formula(), false);
  }

  private boolean isOutsideView(StoredChunk stored) {
    return view != null && stored.from() >= unreadableEnd && view.excludes(stored);
  }

  /**
   * The chunk must have links.
   *
   * @throws RpcException if this replica has yet to purge retired jobs that may concern the chunk
   */
  Filtered applyFilter(StoredChunk stored, PositionRange span) {
    return applyFilter(stored, stored.chunk().unpack(), span, _ -> {});
  }

  /** The same for as much of the span as these rules and {@code takers} get through in one turn. */
  Filtered applyFilterForOneTurn(
      StoredChunk stored, PositionRange span, List<LinkPredicate> takers) {
    return applyFilterForOneTurn(stored, stored.chunk().unpack(), span, takers);
  }

  private Filtered applyFilterForOneTurn(
      StoredChunk stored, Chunk links, PositionRange span, List<LinkPredicate> takers) {
    return applyFilter(stored, links, oneTurnOf(stored, links, span, takers), _ -> {});
  }

  /** The start of the span that these rules and {@code takers} get through in one turn. */
  PositionRange oneTurnOf(
      StoredChunk stored, Chunk links, PositionRange span, List<LinkPredicate> takers) {
    PackedChunk packed = stored.chunk();
    Stream<LinkPredicate> ofRules =
        rules.stream()
            .filter(
                rule ->
                    rule.mayTouch(stored.from(), packed.earliestMillis(), packed.latestMillis()))
            .flatMap(
                rule -> Stream.concat(Stream.of(rule.predicate()), rule.sparing().predicates()));
    long steps =
        Streams.concat(ofRules, mutes.stream(), takers.stream())
            .mapToLong(predicate -> predicate.stepsPerLinkOf(links))
            .sum();
    long to = span.to();
    long rows = Math.max(1, STEPS_PER_TURN / Math.max(1, steps));
    if (rows < links.size()) {
      long[] positions = stored.positions();
      int next = rowsBefore(positions, span.from()) + (int) rows;
      to = next < positions.length ? Math.min(to, positions[next]) : to;
    }
    return new PositionRange(span.from(), to);
  }

  Filtered applyFilter(
      StoredChunk stored, Chunk links, PositionRange span, Consumer<Addition> additions) {
    if (span.from() < unreadableEnd && stored.from() < unreadableEnd) {
      throw RpcException.declined("this replica has yet to purge some old jobs");
    }
    long[] positions = stored.positions();
    var rows = new BitSet();
    rows.set(rowsBefore(positions, span.from()), rowsBefore(positions, span.to()));
    return applyRules(stored, links, rows, span, additions);
  }

  /** Clears the {@code rows} that those rules drop. */
  private Filtered applyRules(
      StoredChunk stored,
      Chunk links,
      BitSet rows,
      PositionRange span,
      Consumer<Addition> additions) {
    PackedChunk packed = stored.chunk();
    var storedTags = new MaterializedTags(links);
    Chunk chunk =
        storedTags.visibleAfter(applied.taggingsThrough()).receivedByDefaultAt(upgradedMillis);
    long[] positions = stored.positions();
    JobMatchCounts counts = JobMatchCounts.NONE;
    long changedInView = 0;
    for (Rule rule : rules) {
      if (!rule.mayTouch(stored.from(), packed.earliestMillis(), packed.latestMillis())) {
        continue;
      }
      BitSet matching = rule.predicate().matchesAmong(chunk, rows);
      matching.clear(rowsBefore(positions, rule.end()), positions.length);
      storedTags.clearRowsPast(rule.number(), matching);
      int held = rule.sparing().spare(chunk, matching);
      int matched = matching.cardinality() + held;
      int untaggable = 0;
      String tag = rule.spec().tag();
      if (rule.isCut()) {
        rows.andNot(matching);
        changedInView += view == null ? 0 : view.countDropped(rule.number(), chunk, matching);
      } else if (tag != null && matched > 0) {
        matching.and(MaterializedTags.rowsWhere(chunk, tags -> !tags.contains(tag)));
        BitSet full =
            MaterializedTags.rowsWhere(chunk, tags -> tags.size() >= Link.MAX_TAGS_AFTER_TAGGINGS);
        full.and(matching);
        untaggable = full.cardinality();
        Chunk untagged = chunk;
        chunk = chunk.tagged(matching, tag);
        changedInView +=
            view == null ? 0 : view.countMoved(rule.number(), untagged, chunk, matching);
        if (!matching.isEmpty()) {
          additions.accept(new Addition(rule.number(), tag, matching));
        }
      }
      var found = new JobMatchCounts(matched, held, untaggable);
      if (rule.number() == applied.through()) {
        counts = counts.plus(found);
      } else if (rule.number() > endedJobs && rule.number() < applied.through()) {
        counts = counts.plus(found.asEarlier(rule.number()));
      }
    }
    if (view != null) {
      rows.and(view.predicate().matchesAmong(chunk, rows));
      counts = new JobMatchCounts(changedInView, 0, 0);
    }
    return new Filtered(chunk, positions, rows, counts, Math.min(span.to(), stored.to()));
  }

  /** The surviving rows that are part of the graph. */
  BitSet unmuted(Filtered filtered) {
    var rows = (BitSet) filtered.rows().clone();
    mutes.forEach(mute -> rows.andNot(mute.matchesAmong(filtered.chunk(), rows)));
    return rows;
  }

  /** Empty if the links that a file has counted must be read to tell which of them pass. */
  Optional<PairFilter> pairFilter(IndexRun file, boolean withMuted, List<LinkPredicate> required) {
    long from = file.span().from();
    return from < unreadableEnd || mayDrop(from, file.earliestMillis(), file.latestMillis())
        ? Optional.empty()
        : PairFilter.of(file, required, withMuted ? List.of() : mutes);
  }

  public boolean mayDrop(long from, long earliestMillis, long latestMillis) {
    return rules.stream()
        .anyMatch(rule -> rule.isCut() && rule.mayTouch(from, earliestMillis, latestMillis));
  }

  boolean mayChange(long from, long earliestMillis, long latestMillis) {
    return rules.stream().anyMatch(rule -> rule.mayTouch(from, earliestMillis, latestMillis));
  }

  public static int rowsBefore(long[] positions, long position) {
    int found = Arrays.binarySearch(positions, position);
    return found >= 0 ? found : -found - 1;
  }
}
