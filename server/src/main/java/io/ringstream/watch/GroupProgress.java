package io.ringstream.watch;

import io.ringstream.api.Alert;
import io.ringstream.model.Label;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the controller replicates about the alerts of a watch on groups.
 *
 * @param reported for a watch on an entity's group, the last alert about each of its names
 * @param marks for a watch on a size, one member of each large group that has alerted. A group's id
 *     would not do, because it changes as the group grows.
 * @param limited that watch leaves some large groups out
 */
public record GroupProgress(Map<String, Reported> reported, List<Label> marks, boolean limited) {
  static final GroupProgress NONE = new GroupProgress(Map.of(), List.of(), false);

  public record Reported(Alert.Group group, long atMillis) {}

  /** What a watch with those lists keeps, if it replaces {@code old}. */
  static @Nullable GroupProgress keptFor(WatchLists next, @Nullable StoredWatch old) {
    GroupProgress earlier = old == null || !old.lists().isLike(next) ? null : old.groups();
    if (earlier == null) {
      return null;
    }
    var reported = new TreeMap<>(earlier.reported);
    reported.keySet().removeIf(name -> !next.a().contains(name));
    return new GroupProgress(reported, earlier.marks, earlier.limited);
  }

  Alert.@Nullable Group lastGroupOf(String name) {
    Reported last = reported.get(name);
    return last == null ? null : last.group();
  }

  /** How many groups have alerted, and are still watched. */
  int alerting() {
    return marks.size()
        + (int) reported.values().stream().filter(it -> it.group.size() > 0).count();
  }

  GroupProgress after(WatchLogRecord.GroupsSeen seen, GroupRule rule) {
    var all = new TreeMap<>(reported);
    if (!rule.isBySize()) {
      seen.news().forEach((name, group) -> all.put(name, new Reported(group, seen.atMillis())));
    }
    return new GroupProgress(all, seen.marks(), seen.limited());
  }
}
