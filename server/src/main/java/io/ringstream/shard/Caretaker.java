package io.ringstream.shard;

import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.consensus.Seat;
import io.ringstream.disk.Durably;
import io.ringstream.net.Endpoint;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Borrow;
import io.ringstream.shard.ShardMessages.Lent;
import io.ringstream.store.LinkStore;
import io.ringstream.store.MissingLinks;
import io.ringstream.store.Segment;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after one copy of a shard, a small step at a time: it fills gaps from the other copies,
 * purges what cuts have dropped and writes in what taggings have added, repacks small chunks, and
 * scrubs for damage.
 */
final class Caretaker {
  private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);
  private static final long IDLE_MILLIS = 300;
  private static final long BORROW_MILLIS = 20_000;
  private static final long REINDEX_MILLIS = 3_000;

  /** About half of what a quiet node manages for each of three replicas. */
  private static final long REINDEX_LINKS_PER_MILLI = 100;

  private final int shard;
  private final Path folder;
  private final Endpoint upkeep;
  private final Briefing briefing;
  private final ReplicatedLog<?> log;
  private final ShardMachine machine;
  private final LinkStore store;
  private final long scrubEveryMillis;
  private final BooleanSupplier isCurrent;
  private @Nullable Purge purge;
  private long scrubbedTo = Long.MAX_VALUE;
  private long nextScrubMillis;
  private int lender;

  /** The purge of the cuts and taggings among the first {@code through} orders. */
  private static final class Purge {
    final int through;
    final Rules rules;
    boolean logErased;
    long purgedTo;
    @Nullable Long reindexedByMillis;

    Purge(int through, Rules rules) {
      this.through = through;
      this.rules = rules;
    }
  }

  Caretaker(
      int shard,
      Path folder,
      Endpoint upkeep,
      Briefing briefing,
      Seat<List<Outcome>, ShardMachine> seat,
      Seat.Taken<List<Outcome>, ShardMachine> taken,
      Duration scrubEvery) {
    this.shard = shard;
    this.folder = folder;
    this.upkeep = upkeep;
    this.briefing = briefing;
    this.log = taken.log();
    this.machine = taken.machine();
    this.store = machine.store();
    this.isCurrent = () -> seat.taken().orElse(null) == taken;
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.nextScrubMillis = upkeep.loop().nowMillis() + scrubEveryMillis;
    upkeep.loop().execute(this::step);
  }

  /** Starts the most urgent piece of work, and comes back when that is done. */
  private void step() {
    if (!isCurrent.getAsBoolean()) {
      return;
    }
    Plan plan = briefing.plan();
    List<Integer> others =
        plan.placement(shard).holders().stream().filter(node -> node != upkeep.self()).toList();
    List<Span> gaps = store.gaps();
    if (!gaps.isEmpty() && !others.isEmpty()) {
      borrow(
          others.get(Math.floorMod(lender, others.size())),
          gaps.get(Math.floorMod(lender / others.size(), gaps.size())));
    } else if (log.isCaughtUp() && machine.purgedThrough() < plan.endedOrders()) {
      purge(plan);
    } else {
      if (!store.compactOnce()) {
        scrub();
      }
      store.discardDamaged();
      discardAside(plan);
      rest();
    }
  }

  private int epoch() {
    return briefing.plan().placement(shard).epoch().number();
  }

  private void rest() {
    upkeep.loop().after(IDLE_MILLIS, this::step);
  }

  private void borrow(int from, Span gap) {
    upkeep
        .loop()
        .when(
            upkeep.call(from, new Borrow(shard, epoch(), gap.from(), gap.to()), BORROW_MILLIS),
            lent -> fill(gap, lent),
            _ -> {
              lender++;
              rest();
            });
  }

  private void fill(Span gap, Lent lent) {
    Plan plan = briefing.plan();
    if (!isCurrent.getAsBoolean()
        || plan.version() < lent.planVersion()
        || !log.isReadableIn(epoch())) {
      rest();
      return;
    }
    // The lender may not have purged as far as this copy says it has.
    List<StoredChunk> chunks = lent.chunks();
    for (int purged = lent.purgedThrough(); purged < plan.endedOrders(); ) {
      Rules rules = Rules.toPurge(plan, briefing.history(), shard, purged).orElse(null);
      if (rules == null) {
        lender++;
        rest();
        return;
      }
      chunks = chunks.stream().flatMap(chunk -> rules.purged(chunk).stream()).toList();
      purged = rules.ordersThrough();
    }
    var span = new Span(gap.from(), Math.min(gap.to(), chunks.getLast().to()));
    store.fill(span, chunks);
    step();
  }

  private void purge(Plan plan) {
    if (purge == null) {
      purge =
          Rules.toPurge(plan, briefing.history(), shard, machine.purgedThrough())
              .map(rules -> new Purge(rules.ordersThrough(), rules))
              .orElse(null);
    }
    if (purge == null) {
      rest();
      return;
    }
    Purge now = purge;
    long end = now.rules.end();
    if (store.end() < end) {
      rest();
    } else if (end > 0 && (!now.logErased || store.closedEnd() < end)) {
      // This also closes the open segment. It comes first, so that no replay can undo the rest.
      upkeep
          .loop()
          .when(
              log.erase(),
              _ -> {
                now.logErased = true;
                step();
              },
              _ -> rest());
    } else if (purgeNextSegment(now, end)) {
      upkeep.loop().execute(this::step);
    } else if (!purgeIndex(now)) {
      rest();
    } else if (end > 0 && !store.discardDamaged()) {
      // A damaged file may hold dropped links, and also the last copy of others. So it stays, and
      // the cut is not purged, until another copy has replaced it or an operator has removed it.
      rest();
    } else {
      // Only a cut is a reason to delete what may be the last of the shard's links.
      if (now.rules.cutsEnd() > 0) {
        Durably.deleteTree(folder.resolve(Seat.ASIDE));
      }
      machine.notePurged(now.through);
      purge = null;
      rest();
    }
  }

  /** False once there is none left. */
  private boolean purgeNextSegment(Purge now, long end) {
    Optional<Segment> next =
        store.segments().stream()
            .filter(
                segment ->
                    segment.span().to() > now.purgedTo
                        && segment.span().from() < end
                        && now.rules.mayChange(segment))
            .findFirst();
    next.ifPresent(
        segment -> {
          try {
            store.replaceChunks(segment, now.rules::purged);
            now.purgedTo = segment.span().to();
          } catch (MissingLinks _) {
            LOG.warn(
                "Shard {} has a damaged segment at {}, which another copy will replace",
                shard,
                segment.span());
          }
        });
    return next.isPresent();
  }

  /**
   * True once the index holds no dropped name. Its obsolete runs serve questions while they are
   * built again, but a node that is too busy for that must not keep the names for long.
   */
  private boolean purgeIndex(Purge now) {
    long obsolete =
        machine
            .index()
            .purge(
                now.through,
                run ->
                    now.rules.mayDrop(run.span().from(), run.earliestMillis(), run.latestMillis()));
    long nowMillis = upkeep.loop().nowMillis();
    if (now.reindexedByMillis == null) {
      now.reindexedByMillis = nowMillis + REINDEX_MILLIS + obsolete / REINDEX_LINKS_PER_MILLI;
    } else if (nowMillis >= now.reindexedByMillis) {
      machine.index().deleteObsolete();
    }
    return obsolete == 0;
  }

  private void scrub() {
    if (scrubbedTo == Long.MAX_VALUE && upkeep.loop().nowMillis() >= nextScrubMillis) {
      scrubbedTo = 0;
      nextScrubMillis = upkeep.loop().nowMillis() + scrubEveryMillis;
    }
    if (scrubbedTo < Long.MAX_VALUE) {
      Optional<Segment> next =
          store.segments().stream().filter(segment -> segment.span().to() > scrubbedTo).findFirst();
      scrubbedTo = next.map(segment -> segment.span().to()).orElse(Long.MAX_VALUE);
      next.filter(segment -> !store.scrub(segment))
          .ifPresent(
              segment ->
                  LOG.warn(
                      "Shard {} has a damaged segment at {}, which another copy will replace",
                      shard,
                      segment.span()));
    }
  }

  /** What was set aside is not needed once this copy has all that the ring has taken in. */
  private void discardAside(Plan plan) {
    if (log.isCaughtUp()
        && store.end() > 0
        && store.gaps().isEmpty()
        && store.end() >= plan.serving().base().positions()[shard]) {
      Durably.deleteTree(folder.resolve(Seat.ASIDE));
    }
  }
}
