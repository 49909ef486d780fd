package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Holds answers about times against groups that are merged one time after another. */
public record GroupsOverTime(List<Link> links) {
  /** An answer that is not complete must only say nothing false. */
  public void judge(String a, String b, Answer.When answer) {
    NavigableMap<Instant, Set<String>> ofA = joinedOf(a);
    Instant since =
        ofA.entrySet().stream()
            .filter(it -> it.getValue().contains(b))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    assertThat(answer.connected()).isEqualTo(since != null);
    if (since == null || a.equals(b) || !answer.complete()) {
      assertThat(answer.since()).isNull();
      assertThat(answer.link()).isNull();
      assertThat(answer.complete()).isEqualTo(since == null || a.equals(b));
      return;
    }
    assertThat(answer.since()).isEqualTo(since).isEqualTo(answer.link().time());
    assertThat(links).contains(answer.link());
    assertThat(
            leaves(answer.link(), groupBefore(a, ofA, since))
                || leaves(answer.link(), groupBefore(b, joinedOf(b), since)))
        .as("%s leaves the group of %s or %s", answer.link(), a, b)
        .isTrue();
  }

  /** Returns whether it stopped before the size made it. */
  public boolean judge(String entity, int maxSize, Answer.History answer) {
    var left = new ArrayList<>(joinedOf(entity).entrySet());
    var members = new HashSet<String>();
    for (Answer.Event event : answer.events()) {
      Map.Entry<Instant, Set<String>> due = left.removeFirst();
      assertThat(event.time()).isEqualTo(due.getKey()).isEqualTo(event.link().time());
      assertThat(links).contains(event.link());
      assertThat(
              members.isEmpty()
                  ? List.of(event.link().src(), event.link().dst()).contains(entity)
                  : leaves(event.link(), members))
          .as("the link of %s", event)
          .isTrue();
      members.addAll(due.getValue());
      assertThat(event.size()).isEqualTo(members.size()).isLessThanOrEqualTo(maxSize);
      assertThat(event.joined())
          .doesNotHaveDuplicates()
          .hasSize(Math.min(100, due.getValue().size()))
          .allMatch(due.getValue()::contains);
    }
    assertThat(answer.stoppedAt()).isEqualTo(left.isEmpty() ? null : left.getFirst().getKey());
    return !left.isEmpty() && members.size() + left.getFirst().getValue().size() <= maxSize;
  }

  /** How many members its group had just before that time. */
  public int sizeBefore(String entity, Instant time) {
    return groupBefore(entity, joinedOf(entity), time).size();
  }

  private static boolean leaves(Link link, Set<String> group) {
    return group.contains(link.src()) != group.contains(link.dst());
  }

  private static Set<String> groupBefore(
      String entity, NavigableMap<Instant, Set<String>> joined, Instant time) {
    var group = new HashSet<>(Set.of(entity));
    joined.headMap(time).values().forEach(group::addAll);
    return group;
  }

  /** For each time at which the entity's group grew, its new members. */
  private NavigableMap<Instant, Set<String>> joinedOf(String entity) {
    var groups = new HashMap<String, Set<String>>();
    var joined = new TreeMap<Instant, Set<String>>();
    var known = new HashSet<String>();
    links.stream()
        .collect(Collectors.groupingBy(Link::time, TreeMap::new, Collectors.toList()))
        .forEach(
            (time, some) -> {
              some.forEach(link -> Graph.join(groups, link));
              Set<String> group = groups.getOrDefault(entity, Set.of());
              if (group.size() > known.size()) {
                joined.put(time, Set.copyOf(Sets.difference(group, known)));
                known.addAll(group);
              }
            });
    return joined;
  }
}
