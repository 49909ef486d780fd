package io.ringstream.harness.faults;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The builds that read every stored link, as the logs of the nodes that read them tell it. A job's
 * result or a new generation proves no such thing, since either could come from the old forest.
 *
 * @param keptLinks by generation, and then by each shard that was read to its end
 * @param withoutRoom the generations whose spill files did not fit, so that an empty ring took in
 *     all links instead
 */
record FullBuilds(Map<Long, Map<Long, Long>> keptLinks, Set<Long> withoutRoom) {
  private static final Pattern READ =
      Pattern.compile("build of generation (\\d+) has read all of shard (\\d+), and kept (\\d+) ");
  private static final Pattern NO_ROOM =
      Pattern.compile("spill files of generation (\\d+), so its links go through a ring");

  static FullBuilds in(List<String> logs) {
    var builds = new FullBuilds(new TreeMap<>(), new TreeSet<>());
    for (String log : logs) {
      for (Matcher read = READ.matcher(log); read.find(); ) {
        builds
            .keptLinks
            .computeIfAbsent(Long.valueOf(read.group(1)), _ -> new TreeMap<>())
            .put(Long.valueOf(read.group(2)), Long.valueOf(read.group(3)));
      }
      NO_ROOM
          .matcher(log)
          .results()
          .forEach(it -> builds.withoutRoom.add(Long.valueOf(it.group(1))));
    }
    return builds;
  }

  /** Whether a generation after that one has read any whole shard, or has had no room to. */
  boolean hasBegunAfter(long generation) {
    return Sets.union(keptLinks.keySet(), withoutRoom).stream().anyMatch(id -> id > generation);
  }

  /** Whether a generation after that one has read all shards, and found just so many links. */
  boolean hasReadAll(long after, int shards, long links) {
    return withoutRoom.stream().anyMatch(generation -> generation > after)
        || keptLinks.entrySet().stream()
            .filter(build -> build.getKey() > after && build.getValue().size() == shards)
            .anyMatch(build -> build.getValue().values().stream().mapToLong(n -> n).sum() == links);
  }
}
