package io.ringstream.forest.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One step of a build. It may begin when all tasks of the step before have ended.
 *
 * <pre>
 * CONTRACT SETTLE  (OFFER CHOOSE HOOK RENAME)*  CORE  LABEL*  SCATTER?  WRITE
 *     round 0           rounds 1, 2, … n              n … 1
 * </pre>
 *
 * <p>A build that has a table of pairs runs {@code ORIENT ORIENT WEIGH} before {@code SETTLE}, and
 * only its anchors take part from there until the names are written.
 *
 * <p>An export ends with {@code ADDRESS EXPORT} in place of {@code SCATTER? WRITE}.
 *
 * @param number counts the steps from 0
 * @param rounds the highest round so far
 * @param left the newest count of the entities, and of what the rounds have left
 */
public record BuildStep(int number, Kind kind, int round, int rounds, TaskSummary left) {
  public static final BuildStep FIRST = new BuildStep(0, Kind.CONTRACT, 0, 0, TaskSummary.NONE);

  private static final int ORIENT_STEPS = 2;
  private static final int STEPS_PER_ROUND = 4;

  /** Each kind has a class of tasks, which describes it. */
  public enum Kind {
    CONTRACT,
    ORIENT,
    WEIGH,
    SETTLE,
    OFFER,
    CHOOSE,
    HOOK,
    RENAME,
    CORE,
    LABEL,
    SCATTER,
    WRITE,
    ADDRESS,
    EXPORT
  }

  /** What the tasks of the step with that number sent on one channel. */
  public record Input(int step, Channel channel) {}

  /**
   * Task n belongs to partition n. If it reads links it belongs to shard n, unless shards are
   * split.
   */
  public int tasks(BuildSpec spec) {
    return switch (kind) {
      case CONTRACT, EXPORT -> spec.shards();
      case CORE -> 1;
      default -> spec.partitions();
    };
  }

  /** Whether the step's one task reads the blocks for all tasks, in any fixed order. */
  public boolean gathers() {
    return kind == Kind.CORE;
  }

  public boolean isLast() {
    return writesBase() || kind == Kind.EXPORT;
  }

  /** Each of its tasks writes all files of its partition. */
  public boolean writesBase() {
    return kind == Kind.WRITE;
  }

  /** What each task reads, in this order. */
  public List<Input> inputs(BuildSpec spec) {
    return switch (kind) {
      case CONTRACT -> List.of();
      case ORIENT ->
          number == 1
              ? List.of(back(1, Channel.PAIRS))
              : List.of(back(1, Channel.ANCHORS), back(1, Channel.PAIRS));
      case WEIGH -> changesOfTable(spec);
      case SETTLE -> List.of(back(1, Channel.PINS), back(1, Channel.SIGHTINGS));
      case OFFER -> List.of(newestEdges(spec, round - 1));
      case CHOOSE -> List.of(back(1, Channel.OFFERS));
      case HOOK ->
          left.edges() == 0
              ? List.of()
              : withWeights(spec, round - 1, back(1, Channel.PINS), back(1, Channel.CHOICES));
      case RENAME -> List.of(back(1, Channel.RENAMES), back(3, Channel.WAITING_EDGES));
      case CORE ->
          Stream.concat(Stream.of(newestEdges(spec, round)), withWeights(spec, round).stream())
              .toList();
      case LABEL ->
          withWeights(
              spec, round - 1, back(1, Channel.LABELS), ofRound(spec, round, Channel.VERTICES));
      case SCATTER, WRITE, ADDRESS -> inputsAboutNames(spec);
      case EXPORT -> List.of(back(1, Channel.ROWS));
    };
  }

  /** Whether a step after this one may read it. If not, only a recovery needs it. */
  public boolean isReadLater(BuildSpec spec, Input sent) {
    boolean isBeforeCore = kind.compareTo(Kind.CORE) < 0;
    return switch (sent.channel()) {
      case NAMES, HOOKS, CORE_ROWS, ENTRIES, ANCHORS, TALLIES -> true;
      case WEIGHTS ->
          isBeforeCore || (nextLabelRound() > 0 && sent.step() < hookStep(spec, nextLabelRound()));
      case VERTICES -> isBeforeCore || sent.step() <= hookStep(spec, nextLabelRound());
      case LABELS -> sent.step() == (kind == Kind.SCATTER ? number - 1 : number);
      case WAITING_EDGES -> number < sent.step() + 3;
      case EDGES -> sent.step() == number || kind == Kind.SETTLE;
      default -> sent.step() == number;
    };
  }

  /** The step after this one, which must not be the last, given the summaries of its tasks. */
  public BuildStep next(BuildSpec spec, List<TaskSummary> summaries) {
    TaskSummary sum = TaskSummary.sum(summaries);
    return switch (kind) {
      case CONTRACT -> then(spec.table() == null ? Kind.SETTLE : Kind.ORIENT, round, left);
      case ORIENT -> then(number < ORIENT_STEPS ? Kind.ORIENT : Kind.WEIGH, round, left);
      case WEIGH -> then(Kind.SETTLE, round, sum);
      case SETTLE -> afterRound(spec, TaskSummary.sum(List.of(left, sum)));
      case OFFER -> then(Kind.CHOOSE, round, left);
      case CHOOSE -> then(Kind.HOOK, round, left);
      case HOOK ->
          then(
              Kind.RENAME,
              round,
              TaskSummary.ofRound(left.entities(), sum.vertices(), sum.weights(), left.edges()));
      case RENAME ->
          afterRound(
              spec,
              TaskSummary.ofRound(left.entities(), left.vertices(), left.weights(), sum.edges()));
      case CORE, LABEL ->
          nextLabelRound() > 0
              ? then(Kind.LABEL, nextLabelRound(), left)
              : then(afterLabels(spec), 0, left);
      case SCATTER -> then(Kind.WRITE, 0, left);
      case ADDRESS -> then(Kind.EXPORT, 0, left);
      case WRITE, EXPORT -> throw new IllegalStateException("the build has ended");
    };
  }

  private BuildStep afterRound(BuildSpec spec, TaskSummary nowLeft) {
    return spec.fitsOneTask(nowLeft)
        ? then(Kind.CORE, round, nowLeft)
        : then(Kind.OFFER, round + 1, nowLeft);
  }

  private int nextLabelRound() {
    return kind == Kind.CORE ? round : round - 1;
  }

  private static Kind afterLabels(BuildSpec spec) {
    if (spec.exports()) {
      return Kind.ADDRESS;
    }
    return scatters(spec) ? Kind.SCATTER : Kind.WRITE;
  }

  private static boolean scatters(BuildSpec spec) {
    return spec.partitions() > 1;
  }

  private List<Input> inputsAboutNames(BuildSpec spec) {
    boolean afterScatter = kind == Kind.WRITE && scatters(spec);
    var inputs = new ArrayList<>(changesOfTable(spec));
    if (spec.table() != null) {
      inputs.add(new Input(settleStep(spec) - 1, Channel.TALLIES));
    }
    int core = settleStep(spec) + STEPS_PER_ROUND * rounds + 1;
    if (kind == Kind.WRITE) {
      inputs.add(new Input(core, Channel.CORE_ROWS));
    }
    if (afterScatter) {
      inputs.add(back(1, Channel.MEMBERS));
    }
    for (int each = 1; each <= rounds; each++) {
      inputs.add(ofRound(spec, each, Channel.HOOKS));
    }
    inputs.add(new Input(core, Channel.HOOKS));
    inputs.add(back(afterScatter ? 2 : 1, Channel.LABELS));
    inputs.add(ofRound(spec, 0, Channel.NAMES));
    return inputs;
  }

  /** What every pass over the table needs beside the earlier base's files. */
  private static List<Input> changesOfTable(BuildSpec spec) {
    return IntStream.rangeClosed(1, spec.table() == null ? 0 : ORIENT_STEPS)
        .boxed()
        .flatMap(
            step -> Stream.of(new Input(step, Channel.ENTRIES), new Input(step, Channel.ANCHORS)))
        .toList();
  }

  /** The edges that a round left, for the step after it. */
  private Input newestEdges(BuildSpec spec, int afterRound) {
    return back(afterRound == 0 && spec.table() != null ? 2 : 1, Channel.EDGES);
  }

  /** The weights that a round sent, and then the others. */
  private static List<Input> withWeights(BuildSpec spec, int round, Input... others) {
    var inputs = new ArrayList<Input>();
    if (round == 0 && spec.table() != null) {
      inputs.add(new Input(settleStep(spec) - 1, Channel.WEIGHTS));
    }
    inputs.add(ofRound(spec, round, Channel.WEIGHTS));
    inputs.addAll(List.of(others));
    return inputs;
  }

  private BuildStep then(Kind next, int nextRound, TaskSummary nowLeft) {
    return new BuildStep(number + 1, next, nextRound, Math.max(rounds, nextRound), nowLeft);
  }

  private Input back(int steps, Channel channel) {
    return new Input(number - steps, channel);
  }

  private static Input ofRound(BuildSpec spec, int round, Channel channel) {
    return new Input(hookStep(spec, round), channel);
  }

  /** The number of the step in which that round hooks vertices. */
  private static int hookStep(BuildSpec spec, int round) {
    return settleStep(spec) + Math.max(0, STEPS_PER_ROUND * round - 1);
  }

  private static int settleStep(BuildSpec spec) {
    return spec.table() == null ? 1 : ORIENT_STEPS + 2;
  }
}
