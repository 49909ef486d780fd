package io.ringstream.watch;

import io.ringstream.metadata.Forest;
import io.ringstream.model.search.AnyRealm;
import io.ringstream.platform.codec.CborCodec;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that the controller replicates about watches. It is immutable, and changes only by {@link
 * #apply}.
 *
 * @param revision how many times a watch has been set or deleted
 * @param prefixes a webhook's URL must begin with one of these
 * @param upload the parts so far of the lists that are being set
 * @param readThrough the shards' positions from which a new leader reads on for watches without
 *     targets
 */
public record WatchState(
    long revision,
    Map<String, StoredWatch> watches,
    List<String> prefixes,
    AlertLog alerts,
    List<byte[]> upload,
    long[] readThrough) {
  public static final WatchState EMPTY =
      new WatchState(0, Map.of(), List.of(), AlertLog.EMPTY, List.of(), new long[0]);

  /** Versions before 0.3 stored no {@code readThrough}. */
  public WatchState {
    readThrough = Objects.requireNonNullElse(readThrough, new long[0]);
  }

  /** This state with only the watches that have targets in that forest. */
  public WatchState in(String forest) {
    return only(WatchLists::hasTargets, forest);
  }

  /** This state with only the watches on that forest's groups. */
  public WatchState onGroupsOf(String forest) {
    return only(WatchLists::isOnGroups, forest);
  }

  private WatchState only(Predicate<WatchLists> kind, String forest) {
    var some = new TreeMap<>(watches);
    some.values()
        .removeIf(watch -> !kind.test(watch.lists()) || !watch.lists().forest().equals(forest));
    return new WatchState(revision, some, prefixes, alerts, upload, readThrough);
  }

  /** Whether some watch has targets in the main forest. */
  public boolean needsMainForest() {
    return !in(Forest.MAIN_VIEW).watches().isEmpty();
  }

  /** The ids of the watches with targets in that view, for which its jobs wait. */
  public List<String> idsInView(String view) {
    return watches.values().stream()
        .filter(watch -> watch.lists().hasTargets() && view.equals(watch.lists().view()))
        .map(StoredWatch::id)
        .toList();
  }

  /** The forest that this watch asks. Null if it reads the links, or is gone. */
  public @Nullable String forestOf(String id) {
    StoredWatch watch = watches.get(id);
    return watch == null || watch.lists().readsLinks() ? null : watch.lists().forest();
  }

  /** No webhook is owed an alert with a lower number. */
  public long firstUndelivered() {
    return watches.values().stream()
        .filter(StoredWatch::owesAlerts)
        .mapToLong(watch -> watch.delivered() + 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public WatchState apply(WatchLogRecord change) {
    return switch (change) {
      case WatchLogRecord.Upload part -> upload(part);
      case WatchLogRecord.Put put -> put(put);
      case WatchLogRecord.Followed followed -> follow(followed);
      case WatchLogRecord.Overflowed full -> overflow(full.id());
      case WatchLogRecord.AlertsRetained kept ->
          new WatchState(
              revision,
              watches,
              prefixes,
              alerts.retained(kept.keepFrom(), kept.movedBlocks()),
              upload,
              readThrough);
      case WatchLogRecord.Delete delete -> delete(delete.id());
      case WatchLogRecord.SetPrefixes set ->
          new WatchState(revision, watches, set.prefixes(), alerts, upload, readThrough);
      case WatchLogRecord.Matched matched -> raise(matched);
      case WatchLogRecord.Unmatched unmatched -> clear(unmatched);
      case WatchLogRecord.EndedByJob ended ->
          change(ended.names(), StoredWatch::rearmed, readThrough);
      case WatchLogRecord.Sighted sighted -> raise(sighted);
      case WatchLogRecord.GroupsSeen seen -> raise(seen);
      case WatchLogRecord.PairsEnded ended ->
          change(
              ended.pairs(),
              (watch, pairs) -> watch.with(watch.links().without(pairs)),
              readThrough);
      case WatchLogRecord.LinksRead read ->
          change(
              read.names(),
              (watch, names) -> watch.with(watch.links().withRead(names)),
              read.through());
      case WatchLogRecord.Expired expired -> expire(expired);
      case WatchLogRecord.SearchAgain again -> searchAgain(again.id());
      case WatchLogRecord.Delivered delivered -> deliver(delivered.through());
    };
  }

  private WatchState upload(WatchLogRecord.Upload part) {
    var parts = new ArrayList<>(upload.subList(0, part.part()));
    parts.add(part.bytes());
    return new WatchState(revision, watches, prefixes, alerts, parts, readThrough);
  }

  /** A name that stays in the list keeps its bit, so a daily feed alerts only about what is new. */
  private WatchState put(WatchLogRecord.Put put) {
    var bytes = new ByteArrayOutputStream(upload.stream().mapToInt(part -> part.length).sum());
    upload.forEach(bytes::writeBytes);
    StoredWatch old = watches.get(put.id());
    WatchLists lists =
        CborCodec.decodeStored(bytes.toByteArray(), WatchLists.class)
            .replacing(old, put.dropsFound());
    LinkProgress links =
        old == null
            ? LinkProgress.from(revision + 1)
            : old.linksFor(lists, revision + 1, put.atMillis());
    boolean staysInLinks = old != null && old.lists().readsLinks() && lists.readsLinks();
    if (old != null && staysInLinks && put.keepsPairs() && !lists.isLike(old.lists())) {
      links = old.links().moved(old.lists().a().indexesIn(lists.a())).unreadFrom(revision + 1);
    }
    var alerted = new BitSet();
    if (old != null && staysInLinks && put.joinsSpellings()) {
      int[] indexes = old.lists().a().indexesOfAnySpellingIn(lists.a());
      links = links.withPairsOf(old.links(), indexes);
      old.alertedNames().stream()
          .map(name -> indexes[name])
          .filter(name -> name >= 0 && !lists.eachNeighbor())
          .forEach(alerted::set);
    }
    if (old != null && !lists.eachNeighbor() && !lists.isOnGroups()) {
      alerted.or(old.alertedAmong(lists.a()));
      Arrays.stream(links.pairNames()).forEach(alerted::set);
    }
    var all = new TreeMap<>(watches);
    all.put(
        put.id(),
        new StoredWatch(
            put.id(),
            revision + 1,
            lists,
            put.webhook(),
            put.by(),
            put.atMillis(),
            alerted.toLongArray(),
            old == null ? 0 : old.lastAlert(),
            old != null && old.owesAlerts() ? old.delivered() : alerts.newest(),
            links,
            put.owner(),
            0,
            GroupProgress.keptFor(lists, old)));
    return new WatchState(revision + 1, all, prefixes, alerts, List.of(), readThrough);
  }

  /** Searches again for the patterns with capitals, which 0.3.0 did not seek in lower case. */
  public List<WatchLogRecord> searchesAfterUpgrade() {
    return watches.values().stream()
        .filter(watch -> watch.lists().hasPatternWithCapitals())
        .<WatchLogRecord>map(watch -> new WatchLogRecord.SearchAgain(watch.id()))
        .toList();
  }

  /** Searches again for the users of any realm, whom 0.3.1 takes for whole names. */
  public List<WatchLogRecord> searchesForAnyRealm() {
    return watches.values().stream()
        .filter(
            watch -> watch.lists().readsLinks() && watch.lists().hasPattern(AnyRealm::isPattern))
        .<WatchLogRecord>map(watch -> new WatchLogRecord.SearchAgain(watch.id()))
        .toList();
  }

  private WatchState searchAgain(String id) {
    var all = new TreeMap<>(watches);
    all.computeIfPresent(id, (_, watch) -> watch.with(watch.links().unreadFrom(revision + 1)));
    return new WatchState(revision + 1, all, prefixes, alerts, upload, readThrough);
  }

  private WatchState follow(WatchLogRecord.Followed followed) {
    var all = new TreeMap<>(watches);
    all.computeIfPresent(followed.id(), (_, watch) -> watch.following(followed, revision + 1));
    return new WatchState(revision + 1, all, prefixes, alerts, upload, readThrough);
  }

  private WatchState overflow(String id) {
    StoredWatch watch = watches.get(id);
    return watch == null ? this : with(watch.with(watch.links().overflowed()), alerts);
  }

  private WatchState delete(String id) {
    var all = new TreeMap<>(watches);
    all.remove(id);
    return new WatchState(revision + 1, all, prefixes, alerts, upload, readThrough);
  }

  private WatchState raise(WatchLogRecord.Matched matched) {
    StoredWatch watch = watches.get(matched.id());
    if (watch == null || watch.revision() != matched.revision()) {
      return this;
    }
    BitSet alerted = watch.alertedNames();
    PackedNameList targets = watch.lists().b();
    var raised = new ArrayList<StoredAlert>();
    for (int i = 0; i < matched.a().length; i++) {
      if (!alerted.get(matched.a()[i])
          && !watch.hasExpired(matched.a()[i], matched.atMillis() - matched.doubtfulMillis())) {
        alerted.set(matched.a()[i]);
        raised.add(
            new StoredAlert(
                alerts.newest() + raised.size() + 1,
                watch.id(),
                watch.lists().a().get(matched.a()[i]),
                targets == null ? null : targets.get(matched.b()[i]),
                matched.watermark(),
                Instant.ofEpochMilli(matched.atMillis()),
                null));
      }
    }
    return raise(watch, alerted, raised);
  }

  private WatchState raise(WatchLogRecord.Sighted sighted) {
    StoredWatch watch = watches.get(sighted.id());
    if (watch == null || watch.revision() != sighted.revision()) {
      return this;
    }
    List<Sighting> news = watch.news(sighted.sightings());
    var raised = new ArrayList<StoredAlert>();
    for (Sighting sighting : news) {
      raised.add(
          new StoredAlert(
              alerts.newest() + raised.size() + 1,
              watch.id(),
              watch.lists().a().get(sighting.name()),
              sighting.neighbor(),
              sighted.watermark(),
              Instant.ofEpochMilli(sighted.atMillis()),
              sighting.link()));
    }
    BitSet alerted = watch.alertedNames();
    if (watch.lists().eachNeighbor()) {
      return raise(watch.with(watch.links().plus(news)), alerted, raised);
    }
    news.forEach(sighting -> alerted.set(sighting.name()));
    return raise(watch, alerted, raised);
  }

  private WatchState raise(WatchLogRecord.GroupsSeen seen) {
    StoredWatch watch = watches.get(seen.id());
    if (watch == null
        || watch.revision() != seen.revision()
        || watch.lastAlert() != seen.afterAlert()) {
      return this;
    }
    GroupProgress before = watch.groupProgress();
    var raised = new ArrayList<StoredAlert>();
    new TreeMap<>(seen.news())
        .forEach(
            (name, group) ->
                raised.add(
                    new StoredAlert(
                        alerts.newest() + raised.size() + 1,
                        watch.id(),
                        name,
                        null,
                        seen.watermark(),
                        Instant.ofEpochMilli(seen.atMillis()),
                        null,
                        new StoredAlert.GroupChange(group, before.lastGroupOf(name)))));
    StoredWatch next =
        watch.with(before.after(seen, Objects.requireNonNull(watch.lists().groups())));
    return raised.isEmpty() ? with(next, alerts) : raise(next, new BitSet(), raised);
  }

  private WatchState raise(StoredWatch watch, BitSet alerted, List<StoredAlert> raised) {
    if (raised.isEmpty()) {
      return this;
    }
    long delivered = watch.owesAlerts() ? watch.delivered() : alerts.newest();
    return with(
        watch.withProgress(alerted.toLongArray(), raised.getLast().number(), delivered),
        alerts.plus(raised));
  }

  private WatchState clear(WatchLogRecord.Unmatched unmatched) {
    StoredWatch watch = watches.get(unmatched.id());
    if (watch == null || watch.revision() != unmatched.revision()) {
      return this;
    }
    var names = new BitSet();
    Arrays.stream(unmatched.a()).forEach(names::set);
    return with(watch.rearmed(names), alerts);
  }

  private WatchState change(
      Map<String, long[]> bitsByWatch,
      BiFunction<StoredWatch, BitSet, StoredWatch> change,
      long[] through) {
    var all = new TreeMap<>(watches);
    bitsByWatch.forEach(
        (id, bits) ->
            all.computeIfPresent(id, (_, watch) -> change.apply(watch, BitSet.valueOf(bits))));
    return new WatchState(revision, all, prefixes, alerts, upload, through);
  }

  private WatchState expire(WatchLogRecord.Expired expired) {
    StoredWatch watch = watches.get(expired.id());
    return watch == null ? this : with(watch.expiredThrough(expired.throughMillis()), alerts);
  }

  private WatchState deliver(Map<String, Long> through) {
    var all = new TreeMap<>(watches);
    through.forEach(
        (id, number) ->
            all.computeIfPresent(
                id,
                (_, watch) ->
                    watch.withProgress(
                        watch.alerted(), watch.lastAlert(), Math.max(watch.delivered(), number))));
    return new WatchState(revision, all, prefixes, alerts, upload, readThrough);
  }

  private WatchState with(StoredWatch watch, AlertLog log) {
    var all = new TreeMap<>(watches);
    all.put(watch.id(), watch);
    return new WatchState(revision, all, prefixes, log, upload, readThrough);
  }
}
