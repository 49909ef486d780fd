package io.ringstream.watch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.rpc.Futures;
import io.ringstream.watch.GroupLookup.LinkSightings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Looks in the stored links for the names of watches without targets, which see muted links too. A
 * forest has no muted link, so while a mute is in force it cannot prove that a name is absent.
 *
 * <p>Each pass reads on from where the last one ended, for a bounded time. A name stays in doubt
 * until the shards have been read to their ends for it. What was read need not be read again after
 * a job, because no job adds a link. One loop uses it.
 */
final class MutedLinkSearch {
  private static final int MAX_COHORTS = 3;

  private final GroupLookup lookup;
  private PackedNameList all = PackedNameList.of(List.of());
  private IdentifiedNames allAsSent = IdentifiedNames.of(all);
  private long indexedRevision = -1;

  /** By a watch's revision, the index in {@link #all} of each of its names. */
  private Map<Long, int[]> indexes = Map.of();

  /** Oldest first. New names read the history apart, so that they delay no other name's alert. */
  private List<Cohort> cohorts = List.of();

  private boolean isBehind;

  /** Names that no link before these positions has. Without positions, nothing has been read. */
  private record Cohort(BitSet names, long[] positions) {
    Cohort only(BitSet wanted) {
      var left = (BitSet) names.clone();
      left.and(wanted);
      return new Cohort(left, positions);
    }

    Cohort with(Cohort other) {
      var both = (BitSet) names.clone();
      both.or(other.names);
      return new Cohort(
          both,
          IntStream.range(0, Math.min(positions.length, other.positions.length))
              .mapToLong(shard -> Math.min(positions[shard], other.positions[shard]))
              .toArray());
    }
  }

  MutedLinkSearch(GroupLookup lookup) {
    this.lookup = lookup;
  }

  /** Whether the last pass left a name in doubt. */
  boolean isBehind() {
    return isBehind;
  }

  /** Adds what the links show to a pass that has the forest's answers for those matchers. */
  CompletableFuture<?> complete(
      WatchLookupPass pass, WatchState state, Collection<WatchMatcher> matchers) {
    if (pass.isAbandoned()) {
      return completedFuture(true);
    }
    if (!lookup.hasMutes(pass.generation())) {
      isBehind = false;
      return completedFuture(true);
    }
    List<WatchMatcher> plain = matchers.stream().filter(it -> !it.hasTargets()).toList();
    index(state);
    var wanted = new BitSet();
    forEachUnknown(plain, pass, (name, _) -> wanted.set(name));
    List<Cohort> asked = cohortsOf(wanted);
    return Futures.all(
            asked.stream()
                .map(
                    it ->
                        lookup.searchLinks(
                            pass.generation(), allAsSent, it.names(), it.positions()))
                .toList())
        .thenAccept(
            replies -> {
              if (!pass.isAbandoned()) {
                accept(asked, replies, plain, pass);
              }
            });
  }

  private void accept(
      List<Cohort> asked,
      List<LinkSightings> replies,
      List<WatchMatcher> plain,
      WatchLookupPass pass) {
    var found = new BitSet();
    var inDoubt = new BitSet();
    var caughtUp = new ArrayList<Cohort>();
    var next = new ArrayList<Cohort>();
    for (int i = 0; i < asked.size(); i++) {
      LinkSightings reply = replies.get(i);
      pass.noteWatermark(reply.watermark());
      found.or(reply.found());
      BitSet absent = asked.get(i).names();
      absent.andNot(reply.found());
      (reply.isComplete() ? caughtUp : next).add(new Cohort(absent, reply.reached()));
    }
    next.forEach(behind -> inDoubt.or(behind.names()));
    caughtUp.stream().reduce(Cohort::with).ifPresent(next::addFirst);
    cohorts = next;
    isBehind = !inDoubt.isEmpty();
    forEachUnknown(
        plain,
        pass,
        (name, slot) -> {
          if (found.get(name)) {
            pass.noteInLinks(slot);
          } else if (inDoubt.get(name)) {
            pass.noteInDoubt(slot);
          }
        });
  }

  /** A name that no cohort has begins at the shards' first links. */
  private List<Cohort> cohortsOf(BitSet wanted) {
    var asked = new ArrayList<Cohort>();
    var fresh = (BitSet) wanted.clone();
    for (Cohort cohort : cohorts) {
      asked.add(cohort.only(wanted));
      fresh.andNot(cohort.names());
    }
    asked.add(new Cohort(fresh, new long[0]));
    asked.removeIf(cohort -> cohort.names().isEmpty());
    if (asked.size() > MAX_COHORTS) {
      asked.add(asked.removeLast().with(asked.removeLast()));
    }
    return asked;
  }

  /** Makes one list of all names, so that a shard's links are read once for all watches. */
  private void index(WatchState state) {
    if (state.revision() == indexedRevision) {
      return;
    }
    List<StoredWatch> plain =
        state.watches().values().stream().filter(it -> it.lists().b() == null).toList();
    PackedNameList next =
        PackedNameList.of(plain.stream().flatMap(it -> it.lists().a().toList().stream()).toList());
    int[] moves = all.indexesIn(next);
    cohorts = cohorts.stream().map(cohort -> moved(cohort, moves)).toList();
    all = next;
    allAsSent = IdentifiedNames.of(next);
    indexedRevision = state.revision();
    indexes = new HashMap<>();
    plain.forEach(it -> indexes.put(it.revision(), it.lists().a().indexesIn(next)));
  }

  private static Cohort moved(Cohort cohort, int[] moves) {
    var names = new BitSet();
    cohort.names().stream().map(name -> moves[name]).filter(name -> name >= 0).forEach(names::set);
    return new Cohort(names, cohort.positions());
  }

  private void forEachUnknown(
      List<WatchMatcher> plain, WatchLookupPass pass, WatchMatcher.SlotVisitor visitor) {
    for (WatchMatcher matcher : plain) {
      int[] indexInAll = requireNonNull(indexes.get(matcher.revision()));
      matcher.forEachUnknown(pass, (name, slot) -> visitor.visit(indexInAll[name], slot));
    }
  }
}
