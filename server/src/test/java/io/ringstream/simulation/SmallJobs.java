package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.pairs.TableSource;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Orders jobs one by one in the calm, kills a node in one step of each build, and then asks about
 * every entity. No link arrives meanwhile, so the answers are those of the base alone.
 */
final class SmallJobs {
  static final int JOBS = 4;

  private static final int PATHS = 20;
  private static final Map<BuildStep.Kind, Event> STRIKES =
      new TreeMap<>(
          Map.of(
              BuildStep.Kind.ORIENT, Event.SMALL_JOB_STRUCK_WHILE_ORIENTING,
              BuildStep.Kind.WEIGH, Event.SMALL_JOB_STRUCK_WHILE_WEIGHING,
              BuildStep.Kind.SETTLE, Event.SMALL_JOB_STRUCK_WHILE_SETTLING,
              BuildStep.Kind.SCATTER, Event.SMALL_JOB_STRUCK_WHILE_SCATTERING,
              BuildStep.Kind.WRITE, Event.SMALL_JOB_STRUCK_WHILE_WRITING));

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final Operators operators;
  private final Analysts analysts;
  private BuildStep.Kind aimedAt;

  SmallJobs(World world, Fleet fleet, Oracle oracle, Operators operators, Analysts analysts) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
    this.operators = operators;
    this.analysts = analysts;
    fleet.network().watchTasks(this::aim);
  }

  /** The last job changes nothing, and has the same groups worked out again from all links. */
  void order(int job) {
    aimedAt = world.oneOf(List.copyOf(STRIKES.keySet()));
    if (job == JOBS - 1) {
      operators.place(Job.Kind.CUT, Criterion.NOTHING);
    } else if (!world.chance(0.4) || !operators.liftAMute()) {
      operators.place(world.oneOf(List.of(Job.Kind.CUT, Job.Kind.MUTE)), Criterion.draw(world));
    }
    world.runFor(2 * SECOND);
  }

  /** Every entity's group, every group's members, and some paths. All jobs must have ended. */
  List<Analysts.Question> census() {
    aimedAt = null;
    Graph graph = oracle.at(oracle.highestSeen());
    var questions = new ArrayList<>(analysts.questions());
    Set<String> listed = new HashSet<>();
    List<String> entities =
        IntStream.range(0, fleet.shape().entities()).mapToObj(Sensors::entity).toList();
    for (String entity : entities) {
      questions.add(groupWithExactId(entity));
      if (listed.addAll(graph.groupOf(entity))) {
        questions.add(analysts.members(entity));
      }
    }
    for (int path = 0; path < PATHS; path++) {
      String from = world.oneOf(entities);
      List<String> group = graph.groupOf(from).stream().sorted().toList();
      questions.add(analysts.path(from, group.isEmpty() ? from : world.oneOf(group)));
    }
    return questions;
  }

  private Analysts.Question groupWithExactId(String entity) {
    return (freshness, answered, refused) ->
        analysts
            .group(entity)
            .ask(freshness, answered.andThen(answer -> judgeId(entity, answer)), refused);
  }

  private void judgeId(String entity, Answer answer) {
    var hasher = new NameHasher(key());
    oracle.judgeLater(
        () ->
            assertThat(((Answer.Group) answer).group())
                .as("the smallest fingerprint in the group of %s", entity)
                .isEqualTo(
                    oracle.at(answer.watermark()).groupOf(entity).stream()
                        .map(hasher::of)
                        .min(Comparator.comparing(Label::high))
                        .map(Label::text)
                        .orElse(null)));
  }

  private Label key() {
    return fleet.hosts().stream()
        .flatMap(host -> host.disk().metadata().stream())
        .findFirst()
        .orElseThrow()
        .key();
  }

  private void aim(int node, RunTask task) {
    TableSource table = task.spec().table();
    if (table == null || task.step().kind() != aimedAt) {
      return;
    }
    Event struck = STRIKES.get(aimedAt);
    aimedAt = null;
    if (!table.forgottenNames().isEmpty()) {
      world.happened(Event.SMALL_JOB_FORGETS_NAMES, task.id());
    }
    if (table.forgottenHours() > 0) {
      world.happened(Event.SMALL_JOB_FORGETS_HOURS, task.id());
    }
    Host host = fleet.hosts().get(node);
    world.after(
        world.around(MILLI),
        () -> {
          world.happened(struck, "node " + node);
          host.kill(world.chance(0.5));
          world.after(world.around(SECOND), host::start);
        });
  }
}
