package io.ringstream.watch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Alert;
import io.ringstream.model.NameHasher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Compares the group of each watched name with that of its last alert, in one lookup. A name that
 * may not alert yet is not looked up, so a group that never stops growing costs nothing in between.
 */
public record ChangedGroupCheck(GroupLookup lookup) implements GroupCheck {
  private static final long PAUSE_MILLIS = 100;
  private static final Alert.Group NO_GROUP = new Alert.Group(null, 0);

  @Override
  public boolean isFor(GroupRule rule) {
    return !rule.isBySize();
  }

  @Override
  public long pauseMillis(long passMillis) {
    return PAUSE_MILLIS;
  }

  @Override
  public boolean leftSomeOut(Finding finding) {
    return finding.repeatInMillis() != WatchLists.NEVER;
  }

  @Override
  public CompletableFuture<List<Finding>> run(
      List<StoredWatch> watches,
      Predicate<StoredWatch> mayRest,
      WatchLog.View view,
      long nowMillis) {
    List<String> names =
        watches.stream()
            .flatMap(
                watch ->
                    watch.lists().a().toList().stream()
                        .filter(
                            name ->
                                !mayRest.test(watch) || restMillis(watch, name, nowMillis) == 0))
            .distinct()
            .toList();
    var fingerprints = new NameHasher(view.key());
    return (names.isEmpty()
            ? completedFuture(new GroupLookup.Groups(view.newestWatermark(), List.of()))
            : lookup.find(view.generation(), names.stream().map(fingerprints::of).toList()))
        .thenApply(
            found -> {
              var groups = new LinkedHashMap<String, Alert.Group>();
              for (int i = 0; i < names.size(); i++) {
                groups.put(names.get(i), GroupCheck.groupOf(found.groups().get(i)));
              }
              return watches.stream()
                  .map(
                      watch ->
                          compare(watch, mayRest.test(watch), groups, found.watermark(), nowMillis))
                  .toList();
            });
  }

  private static Finding compare(
      StoredWatch watch,
      boolean mayRest,
      Map<String, Alert.Group> groups,
      long watermark,
      long nowMillis) {
    var news = new LinkedHashMap<String, Alert.Group>();
    long repeatInMillis = WatchLists.NEVER;
    for (String name : watch.lists().a().toList()) {
      long rest = mayRest ? restMillis(watch, name, nowMillis) : 0;
      Alert.Group last = watch.groupProgress().lastGroupOf(name);
      if (rest > 0) {
        repeatInMillis = Math.min(repeatInMillis, rest);
      } else if (!Objects.requireNonNullElse(last, NO_GROUP).equals(groups.get(name))) {
        if (news.size() == MAX_NEWS) {
          return new Finding(watch, -1, watermark, news, List.of(), false, 0);
        }
        news.put(name, requireNonNull(groups.get(name)));
      }
    }
    return new Finding(watch, watermark, watermark, news, List.of(), false, repeatInMillis);
  }

  /** How long the name may not alert. A clock that is put far back does not silence it. */
  private static long restMillis(StoredWatch watch, String name, long nowMillis) {
    GroupProgress.Reported last = watch.groupProgress().reported().get(name);
    long everyMillis = 1_000L * requireNonNull(watch.lists().groups()).everySeconds();
    return last == null || Math.abs(nowMillis - last.atMillis()) >= everyMillis
        ? 0
        : last.atMillis() + everyMillis - nowMillis;
  }
}
