package io.ringstream.watch;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Watch;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One watch as the controller replicates it.
 *
 * @param revision changes whenever the watch does, because findings are indexes into its lists
 * @param alerted a bit for each name in list {@code a}: it has alerted, and has not been seen to
 *     stop matching
 * @param lastAlert the number of its newest alert, or 0
 * @param delivered its webhook is owed no alert with this number or a lower one
 * @param expiredThroughMillis the expiries up to this time have taken effect, because all earlier
 *     links have been checked. It is 0 if no name expires, and until an upgrade from 0.3.0 is
 *     finalized.
 */
public record StoredWatch(
    String id,
    long revision,
    WatchLists lists,
    @Nullable Webhook webhook,
    String setBy,
    long setAtMillis,
    long[] alerted,
    long lastAlert,
    long delivered,
    LinkProgress links,
    String owner,
    @Since(FeatureLevels.SECOND) long expiredThroughMillis,
    @Since(FeatureLevels.THIRD) @Nullable GroupProgress groups) {

  /** A change of the watch may be committed this long after its time was taken. */
  private static final long COMMIT_MILLIS = 60_000;

  /** Versions before 0.3 stored no {@code links} and no owner, which is read as an empty one. */
  public StoredWatch {
    owner = owner.isEmpty() ? setBy : owner;
    links = Objects.requireNonNullElseGet(links, () -> LinkProgress.from(0));
  }

  public Watch summary(@Nullable String webhookError, boolean isSuspended) {
    BitSet alerting = alertedNames();
    Arrays.stream(links.pairNames()).forEach(alerting::set);
    PackedNameList b = lists.b();
    GroupRule rule = lists.groups();
    return new Watch(
        id,
        lists.a().size() - lists.addedNames(),
        b == null ? null : b.size() - lists.addedTargets(),
        alerting.cardinality() + groupProgress().alerting(),
        lastAlert,
        webhook == null ? null : new Watch.Delivery(webhook.origin(), owesAlerts(), webhookError),
        setBy,
        Instant.ofEpochMilli(setAtMillis),
        lists.view(),
        isSuspended,
        lists.eachNeighbor(),
        lists.maxAlerts(),
        alertsLeft() == 0 || groupProgress().limited(),
        owner,
        rule == null ? null : rule.groupOf(),
        rule == null || rule.isBySize() ? null : rule.everySeconds(),
        rule != null && rule.isBySize() ? rule.minSize() : null);
  }

  public GroupProgress groupProgress() {
    return Objects.requireNonNullElse(groups, GroupProgress.NONE);
  }

  /** Its lists, with a limit that also covers the pairs which it keeps from an earlier one. */
  public WatchLists listsAsCounted() {
    int pairs = links.pairs().length;
    return pairs <= Objects.requireNonNullElse(lists.maxAlerts(), 0)
        ? lists
        : new WatchLists(lists.a(), null, null, pairs, lists.expiresMillis());
  }

  /** With targets, it is 0 if the watch has no room for the entities that its patterns match. */
  public int alertsLeft() {
    if (!lists.readsLinks() && links.raised() > 0) {
      return 0;
    }
    Integer most = lists.maxAlerts();
    return most == null ? Integer.MAX_VALUE : Math.max(0, most - links.raised());
  }

  /**
   * The watch as it is sought in the links. With targets, that is for its patterns alone, to which
   * its {@link #links} refer.
   */
  StoredWatch asScanned() {
    if (lists.readsLinks()) {
      return this;
    }
    PackedNameList patterns = ListPatterns.of(lists).all();
    var sought = new WatchLists(patterns, patterns);
    sought = lists.atAnySite() ? sought.toAnySite() : sought;
    return new StoredWatch(
        id, revision, sought, null, setBy, setAtMillis, new long[0], 0, 0, links, owner, 0, null);
  }

  public boolean seeksEntities() {
    return !lists.readsLinks() && ListPatterns.of(lists).all().size() > 0;
  }

  boolean hasExpired(int name, long nowMillis) {
    return lists.expiry(name) <= (expiredThroughMillis == 0 ? nowMillis : expiredThroughMillis);
  }

  /** The earliest expiry that must wait for a check before it takes effect. */
  public long nextExpiryMillis() {
    long[] expiries = lists.expiresMillis();
    return expiries == null || expiredThroughMillis == 0
        ? WatchLists.NEVER
        : Arrays.stream(expiries)
            .filter(millis -> millis > expiredThroughMillis)
            .min()
            .orElse(WatchLists.NEVER);
  }

  StoredWatch expiredThrough(long millis) {
    return new StoredWatch(
        id,
        revision,
        lists,
        webhook,
        setBy,
        setAtMillis,
        alerted,
        lastAlert,
        delivered,
        links,
        owner,
        millis,
        groups);
  }

  /** The names for which a link would be news at that time. */
  BitSet soughtNames(long nowMillis) {
    var sought = new BitSet();
    sought.set(0, alertsLeft() == 0 ? 0 : lists.a().size());
    sought.andNot(alertedNames());
    for (int name = 0; lists.expiresMillis() != null && name < lists.a().size(); name++) {
      if (hasExpired(name, nowMillis)) {
        sought.clear(name);
      }
    }
    return sought;
  }

  /** The names that have yet to be sought in the older links. */
  BitSet unreadNames() {
    BitSet names = links.readNames();
    names.flip(0, lists.a().size());
    return names;
  }

  /** Those of the sightings that would raise an alert. */
  List<Sighting> news(List<Sighting> sightings) {
    return unreported(sightings).stream().limit(alertsLeft()).toList();
  }

  /** Those that would if the watch had no limit. */
  List<Sighting> unreported(List<Sighting> sightings) {
    if (lists.eachNeighbor()) {
      return List.copyOf(links.unknown(sightings));
    }
    BitSet known = alertedNames();
    var byName = new TreeMap<Integer, Sighting>();
    sightings.stream()
        .filter(it -> !known.get(it.name()))
        .forEach(it -> byName.putIfAbsent(it.name(), it));
    return List.copyOf(byName.values());
  }

  /**
   * Links that were passed over, for the limit or for an expiry, are read again if they now count.
   */
  LinkProgress linksFor(WatchLists next, long nextRevision, long nowMillis) {
    if (seeksEntities() && !next.readsLinks() && alertsLeft() > 0 && hasBegunToSeek(next)) {
      return links.moved(ListPatterns.of(lists).all().indexesIn(ListPatterns.of(next).all()));
    } else if (!next.readsLinks() || !next.isLike(lists)) {
      return LinkProgress.from(nextRevision);
    }
    LinkProgress kept = links.moved(lists.a().indexesIn(next.a()));
    return alertsLeft() == 0 || lists.isOutlastedBy(next, nowMillis + COMMIT_MILLIS)
        ? kept.unreadFrom(nextRevision)
        : kept;
  }

  /**
   * A watch that has neither read nor found anything starts anew, as it does in releases that seek
   * no entities.
   */
  private boolean hasBegunToSeek(WatchLists next) {
    return links.read().length > 0 || lists.followed() != null || next.followed() != null;
  }

  /** Whether the stored links must be searched if it is set to those lists at that time. */
  public boolean needsSearchFor(WatchLists next, long nowMillis) {
    PackedNameList sought = next.readsLinks() ? next.a() : ListPatterns.of(next).all();
    return linksFor(next, revision, nowMillis).readNames().cardinality() < sought.size();
  }

  StoredWatch following(WatchLogRecord.Followed gained, long nextRevision) {
    WatchLists next = gained.names().addTo(gained.toAnySite() ? lists.toAnySite() : lists);
    LinkProgress kept =
        !lists.readsLinks() && alertsLeft() == 0
            ? links.moved(ListPatterns.of(lists).all().indexesIn(ListPatterns.of(next).all()))
            : linksFor(next, nextRevision, WatchLists.NEVER - COMMIT_MILLIS);
    return new StoredWatch(
        id,
        nextRevision,
        next,
        webhook,
        setBy,
        setAtMillis,
        alertedAmong(next.a()).toLongArray(),
        lastAlert,
        delivered,
        gained.toAnySite() ? kept.unreadFrom(nextRevision) : kept,
        owner,
        expiredThroughMillis,
        groups);
  }

  StoredWatch with(LinkProgress progress) {
    return new StoredWatch(
        id,
        revision,
        lists,
        webhook,
        setBy,
        setAtMillis,
        alerted,
        lastAlert,
        delivered,
        progress,
        owner,
        expiredThroughMillis,
        groups);
  }

  StoredWatch with(GroupProgress progress) {
    return new StoredWatch(
        id,
        revision,
        lists,
        webhook,
        setBy,
        setAtMillis,
        alerted,
        lastAlert,
        delivered,
        links,
        owner,
        expiredThroughMillis,
        progress);
  }

  boolean owesAlerts() {
    return webhook != null && lastAlert > delivered;
  }

  BitSet alertedNames() {
    return BitSet.valueOf(alerted);
  }

  /** Which names of {@code next} have alerted under this watch. */
  BitSet alertedAmong(PackedNameList next) {
    return lists.a().move(alertedNames(), next);
  }

  /** Those findings about an earlier revision, as far as their names are still in the lists. */
  WatchLogRecord.Matched adopt(WatchLogRecord.Matched found, WatchLists earlier) {
    IntStream.Builder names = IntStream.builder();
    IntStream.Builder targets = IntStream.builder();
    for (int i = 0; lists.isLike(earlier) && i < found.a().length; i++) {
      int name = lists.a().indexOf(earlier.a().get(found.a()[i]));
      int target = requireNonNull(lists.b()).indexOf(requireNonNull(earlier.b()).get(found.b()[i]));
      if (name >= 0 && target >= 0) {
        names.add(name);
        targets.add(target);
      }
    }
    return new WatchLogRecord.Matched(
        id,
        revision,
        names.build().toArray(),
        targets.build().toArray(),
        found.watermark(),
        found.atMillis(),
        found.doubtfulMillis());
  }

  /** This watch, with those names free to alert again. */
  StoredWatch rearmed(BitSet names) {
    BitSet left = alertedNames();
    left.andNot(names);
    return withProgress(left.toLongArray(), lastAlert, delivered);
  }

  StoredWatch withProgress(long[] names, long last, long deliveredThrough) {
    return new StoredWatch(
        id,
        revision,
        lists,
        webhook,
        setBy,
        setAtMillis,
        names,
        last,
        deliveredThrough,
        links,
        owner,
        expiredThroughMillis,
        groups);
  }
}
