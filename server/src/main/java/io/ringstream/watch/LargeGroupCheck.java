package io.ringstream.watch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.api.Watch;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the large groups that have not alerted. It lists the largest groups, and then looks up a
 * member of each together with a watch's marks. That lookup has one watermark, so a group that
 * contains a mark is never taken for a new one, however the groups have merged since the listing.
 */
public record LargeGroupCheck(GroupLookup lookup) implements GroupCheck {
  private static final long MIN_PAUSE_MILLIS = 250;
  private static final long MAX_PAUSE_MILLIS = 10_000;

  /** Their marks and the listed members fit into one ring message. */
  private static final int WATCHES_PER_LOOKUP = 8;

  @Override
  public boolean isFor(GroupRule rule) {
    return rule.isBySize();
  }

  @Override
  public long pauseMillis(long passMillis) {
    return Math.clamp(passMillis, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
  }

  @Override
  public CompletableFuture<List<Finding>> run(
      List<StoredWatch> watches,
      Predicate<StoredWatch> mayRest,
      WatchLog.View view,
      long nowMillis) {
    long minSize = watches.stream().mapToLong(LargeGroupCheck::minSizeOf).min().orElseThrow();
    return lookup
        .largest(view.generation(), minSize, Watch.MAX_LARGE_GROUPS + 1)
        .thenCompose(
            listing -> {
              var findings = new ArrayList<Finding>();
              CompletableFuture<Boolean> done = completedFuture(true);
              for (List<StoredWatch> some : Lists.partition(watches, WATCHES_PER_LOOKUP)) {
                done =
                    done.thenCompose(_ -> lookUp(some, listing, view)).thenApply(findings::addAll);
              }
              return done.thenApply(_ -> findings);
            });
  }

  private CompletableFuture<List<Finding>> lookUp(
      List<StoredWatch> watches, Answer.Groups listing, WatchLog.View view) {
    var fingerprints = new NameHasher(view.key());
    List<Label> members =
        listing.groups().stream().map(it -> fingerprints.of(it.member())).toList();
    List<Label> labels =
        Stream.concat(
                members.stream(),
                watches.stream().flatMap(watch -> watch.groupProgress().marks().stream()))
            .distinct()
            .toList();
    return (labels.isEmpty()
            ? completedFuture(new GroupLookup.Groups(listing.watermark(), List.of()))
            : lookup.find(view.generation(), labels))
        .thenApply(
            found -> {
              var groups = new HashMap<Label, EntityLookup>();
              for (int i = 0; i < labels.size(); i++) {
                groups.put(labels.get(i), found.groups().get(i));
              }
              var pass = new Pass(listing, members, groups, found.watermark());
              return watches.stream().map(pass::judge).toList();
            });
  }

  private static long minSizeOf(StoredWatch watch) {
    return requireNonNull(watch.lists().groups()).minSize();
  }

  /** {@code groups} has the group of each listed member and of each mark, at that watermark. */
  private record Pass(
      Answer.Groups listing, List<Label> members, Map<Label, EntityLookup> groups, long watermark) {

    /** Keeps one mark in each group that is still large, and adds one for each that has none. */
    Finding judge(StoredWatch watch) {
      long minSize = minSizeOf(watch);
      var large = new HashSet<Label>();
      var marks = new ArrayList<Label>();
      for (Label mark : watch.groupProgress().marks()) {
        EntityLookup group = requireNonNull(groups.get(mark));
        if (group.size() >= minSize && large.add(group.label())) {
          marks.add(mark);
        }
      }
      var news = new LinkedHashMap<String, Alert.Group>();
      for (int i = 0; i < members.size(); i++) {
        EntityLookup group = requireNonNull(groups.get(members.get(i)));
        if (group.size() >= minSize
            && large.add(group.label())
            && marks.size() < Watch.MAX_LARGE_GROUPS
            && news.size() < MAX_NEWS) {
          marks.add(members.get(i));
          news.put(listing.groups().get(i).member(), GroupCheck.groupOf(group));
        }
      }
      boolean listsOnlyLarge = listing.groups().stream().allMatch(it -> it.size() >= minSize);
      boolean ranOutOfTime = listsOnlyLarge && listing.truncated();
      boolean hasMoreNews = marks.size() < Math.min(large.size(), Watch.MAX_LARGE_GROUPS);
      return new Finding(
          watch,
          hasMoreNews ? -1 : listing.watermark(),
          watermark,
          news,
          marks,
          ranOutOfTime
              || large.size() > Watch.MAX_LARGE_GROUPS
              || (listsOnlyLarge && members.size() > Watch.MAX_LARGE_GROUPS),
          hasMoreNews || ranOutOfTime ? 0 : WatchLists.NEVER);
    }
  }
}
