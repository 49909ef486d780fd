package io.ringstream.watch;

import io.ringstream.metadata.Forest;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.codec.StoredFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a watch looks for. Without {@code b}, a name in {@code a} matches if a stored link has it.
 *
 * @param maxAlerts null unless a name alerts for each of its neighbours
 * @param expiresMillis for each name in {@code a}, unless none expires
 * @param followed says which names of both lists the cluster has added, if any
 * @param addedNames how many names {@code a} has beyond those that were set
 * @param addedTargets the same for {@code b}
 * @param groups if it is a watch on groups, which has no {@code b}
 * @param atAnySite its private addresses without a site match at every site, since a name for each
 *     site would be too many
 */
@StoredFormat
public record WatchLists(
    PackedNameList a,
    @Nullable PackedNameList b,
    @Nullable String view,
    @Nullable Integer maxAlerts,
    long @Nullable [] expiresMillis,
    @Since(FeatureLevels.THIRD) @Nullable FollowedNames followed,
    @Since(FeatureLevels.THIRD) int addedNames,
    @Since(FeatureLevels.THIRD) int addedTargets,
    @Since(FeatureLevels.THIRD) @Nullable GroupRule groups,
    @Since(FeatureLevels.FOURTH) boolean atAnySite) {
  public static final long NEVER = Long.MAX_VALUE;

  public WatchLists(PackedNameList a, @Nullable PackedNameList b) {
    this(a, b, null, null, null);
  }

  public WatchLists(
      PackedNameList a,
      @Nullable PackedNameList b,
      @Nullable String view,
      @Nullable Integer maxAlerts,
      long @Nullable [] expiresMillis) {
    this(a, b, view, maxAlerts, expiresMillis, null, 0, 0, null, false);
  }

  public static WatchLists onGroups(GroupRule rule, @Nullable String view) {
    var a = PackedNameList.of(Stream.ofNullable(rule.groupOf()).toList());
    return new WatchLists(a, null, view, null, null, null, 0, 0, rule, false);
  }

  /** These lists as they replace that watch's, whose followed names they take over. */
  public WatchLists replacing(@Nullable StoredWatch old) {
    return replacing(old, false);
  }

  WatchLists replacing(@Nullable StoredWatch old, boolean dropsFound) {
    FollowedNames earlier = old == null ? null : old.lists().followed();
    if (old != null && earlier != null && dropsFound && old.lists().hasTargets() && !hasTargets()) {
      earlier = earlier.withoutOrigins(ListPatterns.of(old.lists()).all());
    }
    WatchLists next = old != null && old.lists().atAnySite() && !isOnGroups() ? toAnySite() : this;
    return old == null || earlier == null ? next : earlier.passedTo(next, old.lists()).addTo(next);
  }

  /**
   * These lists, with each name that has alerted in that watch and now gives way to a pattern.
   * Otherwise it would leave the watch, be found again, and alert twice.
   */
  public WatchLists keepingAlertedOf(@Nullable StoredWatch old) {
    if (old == null || !hasTargets() || !old.lists().hasTargets()) {
      return this;
    }
    FollowedNames followed = old.lists().followed();
    Set<String> added = followed == null ? Set.of() : followed.added();
    List<String> leaving =
        old.alertedNames().stream()
            .mapToObj(old.lists().a()::get)
            .filter(name -> !a.contains(name) && !added.contains(name))
            .toList();
    List<String> pairs =
        leaving.isEmpty()
            ? List.of()
            : FollowedNames.adopted(leaving, a, PackedNameList.of(List.of()));
    return pairs.isEmpty() ? this : new FollowedNames(PackedNameList.of(pairs)).addTo(this);
  }

  WatchLists toAnySite() {
    return new WatchLists(
        a, b, view, maxAlerts, expiresMillis, followed, addedNames, addedTargets, groups, true);
  }

  /** These lists, in which each name of {@code follows} has brought in its others. */
  public WatchLists following(Map<String, List<String>> follows) {
    return follows.isEmpty() ? this : FollowedNames.of(FollowedNames.pairsIn(follows)).addTo(this);
  }

  public List<PackedNameList> each() {
    return b == null ? List.of(a) : List.of(a, b);
  }

  public boolean readsLinks() {
    return b == null && groups == null;
  }

  public boolean hasTargets() {
    return b != null;
  }

  public boolean isOnGroups() {
    return groups != null;
  }

  public boolean isOnLargeGroups() {
    return groups != null && groups.isBySize();
  }

  public boolean eachNeighbor() {
    return maxAlerts != null;
  }

  /** The forest whose groups it is about, unless it reads the links. */
  public String forest() {
    return view == null ? Forest.MAIN_VIEW : view;
  }

  public long expiry(int name) {
    return expiresMillis == null ? NEVER : expiresMillis[name];
  }

  boolean hasPatternWithCapitals() {
    return readsLinks() && hasPattern(it -> !it.equals(it.toLowerCase(Locale.ROOT)));
  }

  public boolean hasPattern(Predicate<String> kind) {
    return a.likePatterns().mapToObj(a::get).anyMatch(kind);
  }

  /** Whether a match means the same for both. */
  boolean isLike(WatchLists other) {
    return readsLinks() == other.readsLinks()
        && isOnGroups() == other.isOnGroups()
        && isOnLargeGroups() == other.isOnLargeGroups()
        && eachNeighbor() == other.eachNeighbor()
        && Objects.equals(view, other.view);
  }

  /** Whether a name that expires here by that time expires later in the other lists. */
  boolean isOutlastedBy(WatchLists other, long byMillis) {
    if (expiresMillis == null) {
      return false;
    }
    int[] there = a.indexesIn(other.a);
    return IntStream.range(0, there.length)
        .anyMatch(
            i -> there[i] >= 0 && expiry(i) <= byMillis && expiry(i) < other.expiry(there[i]));
  }

  /** Whether every alert that is due under {@code old} is also due under these lists. */
  public boolean covers(WatchLists old) {
    return isLike(old)
        && keepsTargetsOf(old)
        && Objects.equals(groups, old.groups)
        && a.containsAll(old.a)
        && !isOutlastedBy(old, NEVER)
        && Objects.requireNonNullElse(maxAlerts, 0) >= Objects.requireNonNullElse(old.maxAlerts, 0);
  }

  public int names() {
    return a.size() + (b == null ? 0 : b.size());
  }

  /** Whether a name that matches the targets of {@code old} is sure to match these too. */
  boolean keepsTargetsOf(WatchLists old) {
    return b == null || (old.b != null && isLike(old) && b.containsAll(old.b));
  }

  public long bytes() {
    return a.utf8().length
        + (b == null ? 0L : b.utf8().length)
        + (followed == null ? 0L : followed.bytes())
        + (expiresMillis == null ? 0L : (long) Long.BYTES * expiresMillis.length);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WatchLists lists
        && a.equals(lists.a)
        && Objects.equals(b, lists.b)
        && Objects.equals(view, lists.view)
        && Objects.equals(followed, lists.followed)
        && Objects.equals(groups, lists.groups)
        && atAnySite == lists.atAnySite
        && addedNames == lists.addedNames
        && addedTargets == lists.addedTargets
        && Objects.equals(maxAlerts, lists.maxAlerts)
        && Arrays.equals(expiresMillis, lists.expiresMillis);
  }

  @Override
  public int hashCode() {
    return a.hashCode();
  }
}
