package io.ringstream.query.stages;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ringstream.api.Link;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupMemberRange;
import io.ringstream.model.LinkAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds a path by reading its group's whole spanning tree. That takes a few rounds, where following
 * a chain that grew at one end takes a round for each stage in which it grew.
 */
record WholeTreePath(StageAndShardReader reader, EntityLookup group) {
  /** The reading then costs no more than the largest page of members. */
  static final int MAX_GROUP_SIZE = 10_000;

  private record Step(long link, String to) {}

  /** The addresses of the tree links from one member to another. */
  CompletableFuture<List<Long>> find(String from, String to) {
    return new GroupMemberExpansion(reader, MAX_GROUP_SIZE, true)
        .expand(List.of(GroupMemberExpansion.groupOf(group, reader.stages())))
        .thenCompose(
            ranges -> {
              List<Long> ends =
                  ranges.stream()
                      .flatMap(
                          range ->
                              range instanceof GroupMemberRange.TreeLink(long link)
                                  ? Stream.of(link, LinkAddress.dstOf(link))
                                  : Stream.empty())
                      .toList();
              return reader.bareLinks(ends).thenApply(links -> search(ends, links, from, to));
            });
  }

  private static List<Long> search(List<Long> ends, List<Link> links, String from, String to) {
    ListMultimap<String, Step> neighbours = ArrayListMultimap.create();
    for (int i = 0; i < ends.size(); i += 2) {
      Link link = links.get(i);
      neighbours.put(link.src(), new Step(ends.get(i), link.dst()));
      neighbours.put(link.dst(), new Step(ends.get(i), link.src()));
    }
    var towardsEnd = new HashMap<String, Step>();
    for (var queue = new ArrayDeque<>(List.of(to)); !towardsEnd.containsKey(from); ) {
      String near = queue.remove();
      for (Step step : neighbours.get(near)) {
        if (towardsEnd.putIfAbsent(step.to(), new Step(step.link(), near)) == null) {
          queue.add(step.to());
        }
      }
    }
    var path = new ArrayList<Long>();
    for (String at = from; !at.equals(to); ) {
      Step step = requireNonNull(towardsEnd.get(at));
      path.add(step.link());
      at = step.to();
    }
    return path;
  }
}
