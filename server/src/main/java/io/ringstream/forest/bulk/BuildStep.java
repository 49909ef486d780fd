package io.ringstream.forest.bulk;

import java.util.ArrayList;
import java.util.List;

/**
 * One step of a build. It may begin when all tasks of the step before have ended.
 *
 * <pre>
 * CONTRACT SETTLE  (OFFER CHOOSE HOOK RENAME)*  CORE  LABEL*  SCATTER?  WRITE
 *     round 0           rounds 1, 2, … n              n … 1
 * </pre>
 *
 * @param number counts the steps from 0
 * @param rounds the highest round so far
 * @param left the newest count of the entities, and of what the rounds have left
 */
public record BuildStep(int number, Kind kind, int round, int rounds, TaskSummary left) {
  public static final BuildStep FIRST = new BuildStep(0, Kind.CONTRACT, 0, 0, TaskSummary.NONE);

  private static final int SETTLE_STEP = 1;
  private static final int STEPS_PER_ROUND = 4;

  /** Each kind has a class of tasks, which describes it. */
  public enum Kind {
    CONTRACT,
    SETTLE,

    OFFER,
    CHOOSE,
    HOOK,
    RENAME,
    CORE,
    LABEL,
    SCATTER,
    WRITE
  }

  /** What the tasks of the step with that number sent on one channel. */
  public record Input(int step, Channel channel) {}

  /** Task n belongs to partition n, or in the first step to shard n, unless shards are split. */
  public int tasks(BuildSpec spec) {
    return switch (kind) {
      case CONTRACT -> spec.shards();
      case CORE -> 1;
      default -> spec.partitions();
    };
  }

  /** Whether the step's one task reads the blocks for all tasks, in any fixed order. */
  public boolean gathers() {
    return kind == Kind.CORE;
  }

  /** Only the last step writes files of the base. Each task writes all those of its partition. */
  public boolean isLast() {
    return kind == Kind.WRITE;
  }

  /** What each task reads, in this order. */
  public List<Input> inputs(BuildSpec spec) {
    return switch (kind) {
      case CONTRACT -> List.of();
      case SETTLE -> List.of(back(1, Channel.PINS), back(1, Channel.SIGHTINGS));
      case OFFER -> List.of(back(1, Channel.EDGES));
      case CHOOSE -> List.of(back(1, Channel.OFFERS));
      case HOOK ->
          left.edges() == 0
              ? List.of()
              : List.of(
                  ofRound(round - 1, Channel.WEIGHTS),
                  back(1, Channel.PINS),
                  back(1, Channel.CHOICES));
      case RENAME -> List.of(back(1, Channel.RENAMES), back(3, Channel.WAITING_EDGES));
      case CORE -> List.of(back(1, Channel.EDGES), ofRound(round, Channel.WEIGHTS));
      case LABEL ->
          List.of(
              ofRound(round - 1, Channel.WEIGHTS),
              back(1, Channel.LABELS),
              ofRound(round, Channel.VERTICES));
      case SCATTER, WRITE -> inputsAboutNames(kind == Kind.WRITE && scatters(spec));
    };
  }

  /** Whether a step after this one may read it. If not, only a recovery needs it. */
  public boolean isReadLater(Input sent) {
    return switch (sent.channel()) {
      case NAMES, HOOKS, CORE_ROWS -> true;
      case WEIGHTS -> kind.compareTo(Kind.CORE) < 0 || sent.step() < hookStep(nextLabelRound());
      case VERTICES -> kind.compareTo(Kind.CORE) < 0 || sent.step() <= hookStep(nextLabelRound());
      case LABELS -> sent.step() == (kind == Kind.SCATTER ? number - 1 : number);
      case WAITING_EDGES -> number < sent.step() + 3;
      default -> sent.step() == number;
    };
  }

  /** The step after this one, which must not be the last, given the summaries of its tasks. */
  public BuildStep next(BuildSpec spec, List<TaskSummary> summaries) {
    TaskSummary sum = TaskSummary.sum(summaries);
    return switch (kind) {
      case CONTRACT -> then(Kind.SETTLE, round, left);
      case SETTLE -> afterRound(spec, sum);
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
              : then(scatters(spec) ? Kind.SCATTER : Kind.WRITE, 0, left);
      case SCATTER -> then(Kind.WRITE, 0, left);
      case WRITE -> throw new IllegalStateException("the build has ended");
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

  private static boolean scatters(BuildSpec spec) {
    return spec.partitions() > 1;
  }

  private List<Input> inputsAboutNames(boolean afterScatter) {
    var inputs = new ArrayList<Input>();
    int core = STEPS_PER_ROUND * rounds + SETTLE_STEP + 1;
    if (kind == Kind.WRITE) {
      inputs.add(new Input(core, Channel.CORE_ROWS));
    }
    if (afterScatter) {
      inputs.add(back(1, Channel.MEMBERS));
    }
    for (int each = 1; each <= rounds; each++) {
      inputs.add(ofRound(each, Channel.HOOKS));
    }
    inputs.add(new Input(core, Channel.HOOKS));
    inputs.add(back(afterScatter ? 2 : 1, Channel.LABELS));
    inputs.add(ofRound(0, Channel.NAMES));
    return inputs;
  }

  private BuildStep then(Kind next, int nextRound, TaskSummary nowLeft) {
    return new BuildStep(number + 1, next, nextRound, Math.max(rounds, nextRound), nowLeft);
  }

  private Input back(int steps, Channel channel) {
    return new Input(number - steps, channel);
  }

  private static Input ofRound(int round, Channel channel) {
    return new Input(hookStep(round), channel);
  }

  /** The number of the step in which that round hooks vertices. */
  private static int hookStep(int round) {
    return Math.max(SETTLE_STEP, STEPS_PER_ROUND * round);
  }
}
