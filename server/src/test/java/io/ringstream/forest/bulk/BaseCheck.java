package io.ringstream.forest.bulk;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.model.Label;
import io.ringstream.query.base.BaseGroupPage;
import io.ringstream.query.base.BaseReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares all that a base says with a plain union-find of the same links. */
final class BaseCheck {
  private final TestGraph graph;
  private final LocalBase base;
  private final BaseReader reader;
  private final Random random;
  private final Map<FirstSet, List<Integer>> groups = new HashMap<>();

  private static final class Sets {
    final Map<Integer, Integer> parents = new HashMap<>();

    int root(int name) {
      int at = name;
      while (parents.computeIfAbsent(at, self -> self) != at) {
        parents.put(at, parents.get(parents.get(at)));
        at = parents.getOrDefault(at, at);
      }
      return at;
    }

    boolean join(TestGraph.Ends link) {
      int a = root(link.src());
      int b = root(link.dst());
      parents.put(a, b);
      return a != b;
    }
  }

  BaseCheck(TestGraph graph, LocalBase base, Random random) {
    this.graph = graph;
    this.base = base;
    this.reader = new BaseReader(base);
    this.random = random;
    var sets = new Sets();
    graph.links.values().forEach(sets::join);
    for (List<Integer> members :
        List.copyOf(sets.parents.keySet()).stream().collect(groupingBy(sets::root)).values()) {
      Label id =
          members.stream()
              .map(graph::fingerprint)
              .min(Comparator.comparing(Label::high))
              .orElseThrow();
      groups.put(new FirstSet(id, members.size()), members.stream().sorted().toList());
    }
  }

  void checkAll(ForestTotals totals) {
    checkTotals(totals);
    checkListing(1, Long.MAX_VALUE);
    checkListing(2, 2 + random.nextInt(3));
    groups.forEach(
        (group, members) -> {
          checkNames(group, members);
          Set<Long> tree = checkMembers(group, members);
          for (int i = 0; i < Math.min(4, members.size() - 1); i++) {
            checkPath(
                members.get(random.nextInt(members.size())),
                members.get(random.nextInt(members.size())),
                tree);
          }
        });
  }

  private void checkTotals(ForestTotals totals) {
    var sizes = groups.keySet().stream().mapToLong(FirstSet::size).summaryStatistics();
    long largest = Math.max(0, sizes.getMax());
    List<Long> counts =
        IntStream.rangeClosed(0, GroupSizeHistogram.bucket(largest))
            .mapToObj(
                bucket ->
                    groups.keySet().stream().filter(group -> group.size() >> bucket == 1).count())
            .toList();
    long entities = sizes.getSum();
    assertThat(totals)
        .isEqualTo(
            new ForestTotals(1, entities, entities, entities - groups.size(), largest, counts));
  }

  private void checkListing(long min, long max) {
    var listed = new ArrayList<FirstSet>();
    for (long cursor = BaseGroupPage.START; cursor != BaseGroupPage.END; ) {
      int limit = 1 + random.nextInt(200);
      BaseGroupPage page = base.await(reader.groups(min, max, cursor, limit));
      assertThat(page.groups().size()).isLessThanOrEqualTo(limit);
      int taken = Math.min(page.groups().size(), 1 + random.nextInt(200));
      page.groups()
          .subList(0, taken)
          .forEach(group -> listed.add(new FirstSet(group.label(), group.size())));
      cursor = taken < page.groups().size() ? page.groups().get(taken).cursor() : page.next();
    }
    List<FirstSet> wanted =
        groups.keySet().stream()
            .filter(group -> group.size() >= min && group.size() <= max)
            .toList();
    assertThat(listed).hasSameSizeAs(wanted);
    assertThat(Set.copyOf(listed)).isEqualTo(Set.copyOf(wanted));
  }

  private void checkNames(FirstSet group, List<Integer> members) {
    List<Label> fingerprints = members.stream().map(graph::fingerprint).toList();
    NameLookupResults found = base.await(base.lookUpNames(fingerprints));
    var records =
        IntStream.range(0, members.size())
            .mapToObj(i -> found.record(i, fingerprints.get(i)))
            .toList();
    assertThat(records).allMatch(record -> record.set().equals(group));
    assertThat(records.stream().map(record -> graph.nameAt(record.address())).toList())
        .isEqualTo(members);
  }

  /** Returns the tree links. */
  private Set<Long> checkMembers(FirstSet group, List<Integer> members) {
    var listed = new ArrayList<Integer>();
    var tree = new ArrayList<Long>();
    while (listed.size() < members.size()) {
      int count = 1 + random.nextInt(members.size());
      int wanted = Math.min(members.size(), listed.size() + count);
      for (GroupMemberRange range :
          base.await(reader.members(group.label(), group.size(), listed.size(), count))) {
        if (range instanceof GroupMemberRange.Entity entity) {
          listed.add(graph.nameAt(entity.address()));
        } else {
          tree.add(((GroupMemberRange.TreeLink) range).address());
        }
      }
      assertThat(listed).hasSize(wanted);
    }
    assertThat(listed.stream().sorted().toList()).isEqualTo(members);
    var sets = new Sets();
    assertThat(tree).hasSize(members.size() - 1).allMatch(link -> sets.join(graph.link(link)));
    assertThat(members.stream().map(sets::root).distinct()).hasSize(1);
    return new HashSet<>(tree);
  }

  private void checkPath(int from, int to, Set<Long> tree) {
    var path = new ArrayList<Long>();
    expand(from, to, path);
    assertThat(path).allMatch(tree::contains).hasSameSizeAs(Set.copyOf(path));
  }

  /** It ends only when the links lead from one name to the other without a gap. */
  private void expand(int from, int to, List<Long> path) {
    for (int at = from; at != to; ) {
      var gap =
          new BaseReader.Gap(graph.fingerprint(at), graph.fingerprint(to), 1 + random.nextInt(30));
      List<Hop> hops = base.await(reader.split(List.of(gap))).getFirst();
      assertThat(hops.size()).isBetween(1, gap.maxHops());
      assertThat(path.size()).isLessThan(graph.links.size());
      for (Hop hop : hops) {
        TestGraph.Ends link = graph.link(hop.address());
        expand(at, hop.forward() ? link.src() : link.dst(), path);
        path.add(hop.address());
        at = hop.forward() ? link.dst() : link.src();
      }
    }
  }
}
