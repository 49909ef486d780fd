package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.ringstream.api.Changes;
import io.ringstream.api.Changes.Gap;
import io.ringstream.api.Changes.Step;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.service.ReplyMemory;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** A client that follows one forest's changes, and now and then reads some again. */
final class ChangeFollower {
  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final SimulatedView view;
  private final TreeMap<Long, Step> stepsByEnd = new TreeMap<>();
  private final List<Step> gaps = new ArrayList<>();

  /** Each stretch of watermarks through which it has followed without a gap, by its start. */
  private final TreeMap<Long, Long> stretches = new TreeMap<>(Map.of(0L, 0L));

  private long reached;
  private long merges;
  private NameHasher hasher;

  /** {@code view} is null for the main forest. */
  ChangeFollower(World world, Fleet fleet, Oracle oracle, SimulatedView view) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
    this.view = view;
  }

  void start(BooleanSupplier wanted) {
    world.repeat(700 * MILLI, wanted, () -> readOn(_ -> {}));
    world.repeat(3 * SECOND, wanted, this::readAgain);
  }

  /** Reads one more page, and says whether it has reached that watermark. */
  void review(long watermark, Consumer<Boolean> met) {
    readOn(
        gotOn -> {
          if (gotOn && reached < watermark) {
            review(watermark, met);
          } else {
            met.accept(reached >= watermark);
          }
        });
  }

  List<Step> gaps() {
    return gaps;
  }

  long merges() {
    return merges;
  }

  private void readOn(Consumer<Boolean> gotOn) {
    long after = reached;
    read(
        after,
        1,
        page -> {
          if (page.isPresent() && reached == after) {
            follow(page.get());
          }
          gotOn.accept(reached > after);
        });
  }

  private void readAgain() {
    read(
        Math.min(world.between(0, reached + 2), Math.max(reached, oracle.highestSeen())),
        world.between(1, 4),
        _ -> {});
  }

  private void read(long after, long minSize, Consumer<Optional<Changes>> then) {
    int limit = world.oneOf(List.of(1, 3, 100, 100));
    long lastCut = oracle.highestCutSeen();
    String id = view == null ? null : view.toString();
    fleet.ask(
        node -> node.changes().read(id, after, minSize, limit, ReplyMemory.unlimited()),
        page -> {
          assertThat(page.steps()).hasSizeLessThanOrEqualTo(limit);
          long end = after;
          for (Step step : page.steps()) {
            assertThat(step.to()).isGreaterThan(end).isGreaterThan(step.from());
            assertThat(step.gap() == null ? step.from() : step.to())
                .as("%s after a cut", step)
                .isGreaterThanOrEqualTo(lastCut);
            assertThat(step == page.steps().getFirst() || step.from() >= end).isTrue();
            end = step.to();
            note(step, minSize);
          }
          assertThat(page.watermark()).isGreaterThanOrEqualTo(end);
          then.accept(Optional.of(page));
        },
        refusal -> {
          if (view == null || refusal.code() != Code.NOT_FOUND) {
            Analysts.temporary(refusal);
          }
          then.accept(Optional.empty());
        });
  }

  private void note(Step step, long minSize) {
    if (step.gap() == null) {
      Step same = stepsByEnd.computeIfAbsent(step.to(), _ -> step);
      assertThat(step.from()).as("the start of the step to %d", step.to()).isEqualTo(same.from());
      assertThat(stepsByEnd.subMap(step.from(), false, step.to(), false))
          .as("the steps within %s", step)
          .isEmpty();
      oracle.judgeLater(() -> truthAt(step.to()).ifPresent(it -> judge(step, minSize, it)));
    } else if (Set.of(Gap.CUT, Gap.MUTE, Gap.TAGGING).contains(step.gap())) {
      assertThat(step.gap() != Gap.CUT || step.from() == 0).as("%s replaces all", step).isTrue();
      oracle.judgeLater(() -> assertThat(oracle.jobWatermarks()).contains(step.to()));
    }
  }

  private void follow(Changes page) {
    for (Step step : page.steps()) {
      if (step.gap() == null) {
        assertThat(step.from()).as("%s after %d", step, reached).isGreaterThanOrEqualTo(reached);
        expectNoChangeUntil(step.from());
        merges += step.groups().stream().filter(group -> group.was().size() > 1).count();
        stretches.put(stretches.lastKey(), step.to());
      } else {
        expectNoChangeUntil(step.from());
        gaps.add(step);
        stretches.put(step.to(), step.to());
      }
      reached = step.to();
    }
    expectNoChangeUntil(page.watermark());
    reached = page.watermark();
  }

  private void expectNoChangeUntil(long to) {
    long from = reached;
    if (to > from) {
      stretches.put(stretches.lastKey(), to);
      oracle.judgeLater(
          () ->
              truthAt(to)
                  .ifPresent(
                      truth ->
                          assertThat(groupsOf(truth.apply(to)))
                              .as("the groups of %s at %d, with no step since %d", view, to, from)
                              .isEqualTo(groupsOf(truth.apply(from)))));
    }
  }

  /** Empty for a view that moves with the time, if no answer has told which time it had then. */
  private Optional<LongFunction<Graph>> truthAt(long watermark) {
    if (view == null) {
      return Optional.of(oracle::at);
    }
    Map.Entry<Long, Long> stretch = stretches.floorEntry(watermark);
    return watermark <= stretch.getValue()
        ? view.throughout(stretch.getKey(), stretch.getValue())
        : view.throughout(watermark, watermark);
  }

  private void judge(Step step, long minSize, LongFunction<Graph> truth) {
    Graph before = truth.apply(step.from());
    Graph after = truth.apply(step.to());
    Set<Set<String>> earlier = groupsOf(before);
    Set<Set<String>> changed = groupsOf(after);
    assertThat(earlier)
        .as("the groups before %s", step)
        .allMatch(it -> after.groupOf(it.iterator().next()).containsAll(it));
    changed.removeAll(earlier);
    var due = new HashMap<String, Set<String>>();
    changed.stream().filter(it -> it.size() >= minSize).forEach(it -> due.put(idOf(it), it));
    List<Changes.Group> told =
        step.groups().stream().filter(it -> !Sensors.isAnonymous(it.links().getFirst())).toList();
    assertThat(step.omitted()).isZero();
    assertThat(told.stream().map(Changes.Group::group))
        .as("the groups of %s in %s", view, step)
        .containsExactlyInAnyOrderElementsOf(due.keySet());
    List<Link> arrived = new ArrayList<>(untagged(after.unmuted()));
    untagged(before.links()).forEach(arrived::remove);
    if (view != null) {
      world.happened(Event.VIEW_STEP_JUDGED, view);
    }
    for (Changes.Group group : told) {
      if (group.was().size() > 1) {
        world.happened(Event.MERGE_IN_A_STEP, group.group());
      }
      Set<String> members = due.get(group.group());
      assertThat(group.size()).as("the size of %s", group).isEqualTo(members.size());
      assertThat(group.was())
          .as("what %s was", group)
          .containsExactlyInAnyOrderElementsOf(
              earlier.stream()
                  .filter(members::containsAll)
                  .map(it -> new Changes.Earlier(idOf(it), it.size()))
                  .toList());
      assertThat(group.added())
          .isEqualTo(members.stream().filter(it -> before.groupOf(it).isEmpty()).count());
      assertThat(untagged(group.links()))
          .as("the links of %s", group)
          .hasSizeBetween(1, 3)
          .allMatch(link -> members.contains(link.src()) && arrived.contains(link));
    }
  }

  private static List<Link> untagged(List<Link> links) {
    return links.stream().map(link -> link.withTags(List.of())).toList();
  }

  /** An anonymous batch may count or not, and is a group by itself. */
  private static Set<Set<String>> groupsOf(Graph graph) {
    Set<Set<String>> groups = Sets.newIdentityHashSet();
    graph.unmuted().stream()
        .filter(link -> !Sensors.isAnonymous(link))
        .forEach(link -> groups.add(graph.groupOf(link.src())));
    return new HashSet<>(groups);
  }

  private String idOf(Set<String> members) {
    if (hasher == null) {
      hasher =
          new NameHasher(
              fleet.hosts().stream()
                  .flatMap(host -> host.disk().metadata().stream())
                  .findFirst()
                  .orElseThrow()
                  .key());
    }
    return members.stream()
        .map(hasher::of)
        .min(Comparator.comparingLong(Label::high).thenComparingLong(Label::low))
        .orElseThrow()
        .text();
  }
}
