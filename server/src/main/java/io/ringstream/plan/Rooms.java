package io.ringstream.plan;

import io.ringstream.config.MemoryBudget;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What nodes do with the memory of the stages that they do not host. Both uses are caches, so a
 * node gives them up as soon as a plan needs the room.
 *
 * @param standbys for the serving generation's stages, the keeper that holds each ready, if any
 * @param sheets for each node with a sheet, whose atlas it belongs to
 */
public record Rooms(Map<Integer, Integer> standbys, Map<Integer, LayoutId> sheets) {
  /**
   * Standbys leave a cut this share of the nodes. Without an atlas, a large one would take hours.
   */
  private static final int SHEETS_ONE_IN = 3;

  /** During a cut, the serving head keeps the sheets of this share of a large cluster's nodes. */
  private static final int SERVING_ONE_IN = 5;

  private static final int LARGE_CLUSTER_NODES = 16;

  public static Rooms of(Plan plan) {
    var free = new TreeMap<Integer, Integer>();
    plan.workers().forEach(node -> free.put(node, MemoryBudget.STAGES_PER_NODE));
    for (Generation generation : plan.generations()) {
      generation
          .posts()
          .forEach(post -> free.computeIfPresent(post.host(), (_, rooms) -> rooms - 1));
    }
    var sheetHosts = new TreeSet<>(free.keySet());
    sheetHosts.removeIf(node -> free.getOrDefault(node, 0) <= 0);
    // A head has enough to do.
    plan.generations().forEach(generation -> sheetHosts.remove(generation.head()));
    int reserved = plan.building() == null ? 0 : free.size() / SHEETS_ONE_IN;

    var standbys = new TreeMap<Integer, Integer>();
    List<Post> posts = plan.serving().posts();
    for (int stage = 0; stage < posts.size(); stage++) {
      boolean sheetsAreScarce = sheetHosts.size() <= reserved;
      Optional<Integer> keeper =
          posts.get(stage).keepers().stream()
              .filter(
                  node ->
                      free.getOrDefault(node, 0)
                          > (sheetsAreScarce && sheetHosts.contains(node) ? 1 : 0))
              .min(Comparator.comparing(standbys::containsValue));
      if (keeper.isPresent()) {
        standbys.put(stage, keeper.get());
        if (free.merge(keeper.get(), -1, Integer::sum) == 0) {
          sheetHosts.remove(keeper.get());
        }
      }
    }
    var sheets = new TreeMap<Integer, LayoutId>();
    for (int node : sheetHosts) {
      boolean staysServing = free.size() >= LARGE_CLUSTER_NODES && node % SERVING_ONE_IN == 0;
      sheets.put(node, (staysServing ? plan.serving() : plan.generations().getLast()).layoutId());
    }
    return new Rooms(standbys, sheets);
  }
}
