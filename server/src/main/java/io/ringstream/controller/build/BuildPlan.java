package io.ringstream.controller.build;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.bulk.ShardPart;
import io.ringstream.forest.bulk.TaskSummary;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.TableFold;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.eval.Reach;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a build so far, and the one result that counts for each task.
 *
 * <p>A task's id includes a digest of all results that count in the steps before it. So if a task
 * is run again and gives other bytes, every later task gets a new id, and outputs of two attempts
 * cannot be mixed. If it gives the same bytes, all later outputs stay valid. None of this is
 * replicated: a new controller derives it again from the outputs that the nodes list.
 */
final class BuildPlan {
  private final long generation;
  private final BuildSpec spec;
  private final @Nullable TableFold fold;
  private final Reach reach;
  private final int splits;
  private final OutputLocations locations;
  private final List<PlannedStep> steps = new ArrayList<>();

  /** Tasks of one step that must run, and whose inputs can all be read. */
  record DueTasks(BuildStep step, List<TaskId> tasks) {}

  /** The files of an export are named by the digest of all that they were made from. */
  record Exported(long digest, long entities) {}

  private record PlannedStep(BuildStep step, long inputs, SortedMap<Integer, TaskResult> results) {
    long digest() {
      Hasher digest = Hashing.murmur3_128().newHasher().putLong(inputs);
      results.values().forEach(result -> digest.putLong(result.digest()));
      return digest.hash().asLong();
    }

    List<TaskSummary> summaries() {
      return results.values().stream().map(TaskResult::summary).toList();
    }
  }

  BuildPlan(
      long generation,
      BuildSpec spec,
      @Nullable TableFold fold,
      Reach reach,
      int splits,
      OutputLocations locations) {
    this.fold = fold;
    this.reach = reach;
    this.splits = splits;
    this.generation = generation;
    this.spec = spec;
    this.locations = locations;
    long inputs = Hashing.murmur3_128().hashBytes(CborCodec.encode(spec)).asLong() + splits;
    steps.add(new PlannedStep(BuildStep.FIRST, inputs, new TreeMap<>()));
  }

  BuildSpec spec() {
    return spec;
  }

  /** A build without a table of pairs reads like one that starts with none. */
  TableFold fold() {
    return fold == null ? new TableFold(null) : fold;
  }

  int tasksOf(BuildStep step) {
    return step.tasks(spec) * (step.number() == 0 ? splits + 1 : 1);
  }

  /** What that task of the first step reads. */
  ShardPart part(int task) {
    return ShardPart.of(spec, splits, task);
  }

  /** The shard whose links that task reads, if it reads any. */
  OptionalInt shardOf(TaskId id) {
    if (id.step() == 0) {
      return OptionalInt.of(part(id.task()).shard());
    }
    return id.step() < steps.size() && steps.get(id.step()).step().kind() == BuildStep.Kind.EXPORT
        ? OptionalInt.of(id.task())
        : OptionalInt.empty();
  }

  Optional<Exported> exported() {
    PlannedStep last = steps.getLast();
    return last.step().kind() == BuildStep.Kind.EXPORT && isFinished(last)
        ? Optional.of(new Exported(last.inputs(), last.step().left().entities()))
        : Optional.empty();
  }

  /** The furthest step that has begun. */
  BuildStep step() {
    return steps.getLast().step();
  }

  TaskId idOf(int step, int task) {
    return new TaskId(generation, step, task, steps.get(step).inputs());
  }

  /** By task. */
  Map<Integer, TaskResult> results(int step) {
    return steps.get(step).results();
  }

  /** Lets the result of a task that was due count. Returns false if later steps are void now. */
  boolean accept(TaskResult result) {
    int step = result.id().step();
    TaskResult earlier = results(step).put(result.id().task(), result);
    if (earlier == null || earlier.digest() == result.digest()) {
      return true;
    }
    steps.subList(step + 1, steps.size()).clear();
    return false;
  }

  /** Goes on through every step of which the nodes have all results. */
  void advance() {
    while (true) {
      PlannedStep last = steps.getLast();
      for (int task : unfinished(last).toArray()) {
        locations.anyResult(idOf(last.step().number(), task)).ifPresent(this::accept);
      }
      if (!isFinished(last) || last.step().isLast()) {
        return;
      }
      steps.add(
          new PlannedStep(
              last.step().next(spec, last.summaries()), last.digest(), new TreeMap<>()));
    }
  }

  /** Whether another result counts in place of that one. */
  boolean isSuperseded(TaskResult result) {
    TaskId id = result.id();
    if (id.step() >= steps.size()) {
      return false;
    }
    TaskResult counted = results(id.step()).getOrDefault(id.task(), result);
    return !id.equals(idOf(id.step(), id.task())) || counted.digest() != result.digest();
  }

  /** What the build has found, once every task of its last step has run. */
  Optional<ForestBase> base() {
    PlannedStep last = steps.getLast();
    if (!last.step().writesBase() || !isFinished(last)) {
      return Optional.empty();
    }
    Collection<TaskResult> read = results(0).values();
    return Optional.of(
        new ForestBase(
            spec.positions().stream().mapToLong(position -> position).toArray(),
            fold().earlierLinks() + read.stream().mapToLong(TaskResult::links).sum(),
            JobMatchCounts.sum(read.stream().map(TaskResult::counts).toList()),
            TaskSummary.totals(last.summaries()),
            last.digest(),
            fold));
  }

  /**
   * What to run next. If the furthest step reads an output that no reachable node has, that
   * output's task comes first, and so on back.
   *
   * @param hasLostItsFiles is asked about the results of the last step, once it has finished
   */
  Optional<DueTasks> dueTasks(Predicate<TaskResult> hasLostItsFiles) {
    PlannedStep last = steps.getLast();
    var missing = new TreeMap<Integer, BitSet>();
    IntStream wanted =
        isFinished(last)
            ? last.results().values().stream()
                .filter(hasLostItsFiles)
                .mapToInt(result -> result.id().task())
            : unfinished(last);
    wanted.forEach(
        task -> missing.computeIfAbsent(last.step().number(), _ -> new BitSet()).set(task));
    while (!missing.isEmpty()) {
      Map.Entry<Integer, BitSet> latest = missing.pollLastEntry();
      BuildStep step = steps.get(latest.getKey()).step();
      for (BuildStep.Input input : step.inputs(spec)) {
        for (TaskResult sender : results(input.step()).values()) {
          if (sender.sentOn(input.channel()).isPresent() && holders(sender, input).isEmpty()) {
            missing.computeIfAbsent(input.step(), _ -> new BitSet()).set(sender.id().task());
          }
        }
      }
      if (missing.isEmpty()) {
        return Optional.of(
            new DueTasks(
                step,
                latest.getValue().stream().mapToObj(task -> idOf(step.number(), task)).toList()));
      }
    }
    return Optional.empty();
  }

  /**
   * The request for a task that is due. Each task begins with another sender, or all would read
   * from one node at a time.
   */
  RunTask request(TaskId id, @Nullable TaskId replacing) {
    BuildStep step = steps.get(id.step()).step();
    var sources = new ArrayList<BlockSource>();
    for (BuildStep.Input input : step.inputs(spec)) {
      var senders = new ArrayList<>(results(input.step()).values());
      Collections.rotate(senders, -id.task());
      for (TaskResult sender : senders) {
        if (sender
            .sentOn(input.channel())
            .filter(sent -> step.gathers() || sent.includes(id.task()))
            .isPresent()) {
          sources.add(
              new BlockSource(
                  holders(sender, input).getFirst(),
                  sender.id(),
                  sender.digest(),
                  input.channel()));
        }
      }
    }
    boolean refolds = id.step() == 0 && !reach.equals(Reach.NOTHING);
    return new RunTask(id, spec, step, sources, replacing, splits, refolds ? reach : null);
  }

  private List<Integer> holders(TaskResult sender, BuildStep.Input input) {
    return locations.holders(sender, output -> output.channels().contains(input.channel()));
  }

  private IntStream unfinished(PlannedStep planned) {
    return IntStream.range(0, tasksOf(planned.step()))
        .filter(task -> !planned.results().containsKey(task));
  }

  private boolean isFinished(PlannedStep planned) {
    return planned.results().size() == tasksOf(planned.step());
  }
}
