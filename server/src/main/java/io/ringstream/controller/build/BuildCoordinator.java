package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.BuildMessages.HandOverBase;
import io.ringstream.controller.protocol.BuildMessages.ListOutputs;
import io.ringstream.controller.protocol.BuildMessages.RunningTask;
import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import io.ringstream.controller.protocol.BuildMessages.TaskStatus;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.pairs.TableSource;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.TableFold;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.predicate.eval.Reach;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one generation's build. After every reply it works out afresh what is missing, and asks
 * the nodes for that. So a barrier costs one round trip, and recovery is no special case.
 */
final class BuildCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(BuildCoordinator.class);

  /** A merge or a purge may soon give room back. */
  private static final long NO_ROOM_MILLIS = 3_000;

  /** Longer than a replica takes to restart. A build without the table takes minutes. */
  private static final long NO_TABLE_MILLIS = 15_000;

  /** How long a replica may take to report the files that it has been handed. */
  private static final long REPORT_MILLIS = 5_000;

  private final LoopRpc endpoint;
  private final NodeLiveness liveness;
  private final long startedMillis;
  private final BooleanSupplier takeTurn;
  private final OutputLocations locations = new OutputLocations();
  private final TaskTimes times = new TaskTimes();
  private final Map<Integer, WorkerClient> workers = new TreeMap<>();
  private final Map<TaskId, HandedOver> handedOver = new HashMap<>();

  /** Null unless the build starts from an earlier table of pairs. */
  private final @Nullable ReachSurvey survey;

  private ClusterMetadata metadata;
  private ForestGeneration generation;
  private @Nullable BuildPlan plan;
  private List<TaskId> due = List.of();
  private @Nullable BuildStep loggedStep;
  private long lacksTableSinceMillis = Long.MAX_VALUE;
  private boolean isScheduled;
  private boolean closed;

  private record HandedOver(int node, long ringEpoch, long atMillis) {}

  /** The steps after the first run only once {@code takeTurn} is true. */
  BuildCoordinator(
      LoopRpc endpoint,
      NodeLiveness liveness,
      ClusterMetadata metadata,
      ForestGeneration generation,
      BooleanSupplier takeTurn) {
    this.takeTurn = takeTurn;
    this.endpoint = endpoint;
    this.liveness = liveness;
    this.metadata = metadata;
    this.generation = generation;
    this.startedMillis = endpoint.loop().nowMillis();
    TableFold fold = generation.directory().fold();
    this.survey =
        fold == null || fold.earlier() == null
            ? null
            : new ReachSurvey(
                endpoint,
                () -> this.metadata,
                fold.earlier(),
                JobChanges.of(metadata, generation).orElse(null),
                this::schedule);
  }

  long generationId() {
    return generation.id();
  }

  /** Takes committed metadata. It must be called regularly, because nodes come and go. */
  void update(ClusterMetadata newest, ForestGeneration same) {
    metadata = newest;
    generation = same;
    schedule();
  }

  void close() {
    closed = true;
    if (survey != null) {
      survey.close();
    }
  }

  /** The finished base, which must be committed before its files are handed over. */
  Optional<ForestBase> base() {
    return Optional.ofNullable(plan).flatMap(BuildPlan::base);
  }

  Optional<BuildPlan.Exported> exported() {
    return Optional.ofNullable(plan).flatMap(BuildPlan::exported);
  }

  Optional<BuildStatus> status() {
    return estimate().map(estimate -> new BuildStatus(estimate.progress(), estimate.counts()));
  }

  Optional<BuildEstimate> estimate() {
    List<RunningTask> running = usable().flatMap(worker -> worker.status().stream()).toList();
    return Optional.ofNullable(plan).map(known -> new BuildEstimate(known, running));
  }

  /** A node that has no room for its task, while no other task makes progress. */
  Optional<Integer> nodeWithoutRoom() {
    List<WorkerClient> working =
        usable().filter(worker -> worker.task().filter(due::contains).isPresent()).toList();
    return working.stream()
        .filter(worker -> worker.status().filter(RunningTask::lacksRoom).isPresent())
        .map(WorkerClient::node)
        .findFirst()
        .filter(_ -> working.stream().allMatch(worker -> worker.stalledMillis() >= NO_ROOM_MILLIS));
  }

  /** Why the build cannot start from the earlier table of pairs after all, if it cannot. */
  Optional<String> obstacleToTable() {
    if (survey != null && survey.hasFailed()) {
      return Optional.of("its jobs touch too many names or links");
    }
    return Optional.of("a part of it is missing")
        .filter(_ -> lacksTableSinceMillis <= endpoint.loop().nowMillis() - NO_TABLE_MILLIS);
  }

  private void schedule() {
    if (!isScheduled) {
      isScheduled = true;
      endpoint.loop().execute(this::proceed);
    }
  }

  private void proceed() {
    isScheduled = false;
    if (closed) {
      return;
    }
    observeNodes();
    if (due.stream()
        .allMatch(
            id ->
                requireNonNull(plan).shardOf(id).isPresent()
                    || !ableReplicas(id.task()).isEmpty())) {
      lacksTableSinceMillis = Long.MAX_VALUE;
    } else {
      lacksTableSinceMillis = Math.min(lacksTableSinceMillis, endpoint.loop().nowMillis());
    }
    if (hasHeardFromAll() && (survey == null || survey.reach().isPresent())) {
      BuildPlan current = currentPlan();
      current.advance();
      if (current.step().number() == 0 || current.base().isPresent() || takeTurn.getAsBoolean()) {
        findDueTasks(current);
        handOver(current);
        runDueTasks(current);
      }
    }
    workers.values().stream()
        .filter(worker -> liveness.isUp(worker.node()) && worker.needsListing() && !worker.isBusy())
        .forEach(this::list);
  }

  private void observeNodes() {
    for (int node : metadata.membership().memberIds()) {
      workers.computeIfAbsent(node, _ -> new WorkerClient(node, endpoint, this::schedule));
    }
    for (WorkerClient worker : workers.values()) {
      if (worker.resetUnlessSame(liveness.nodeReport(worker.node())) || worker.isUnreachable()) {
        locations.forget(worker.node());
        handedOver.values().removeIf(files -> files.node() == worker.node());
        worker.listAgain();
      }
    }
  }

  private boolean hasHeardFromAll() {
    return usable().findAny().isPresent()
        && workers.values().stream()
            .noneMatch(worker -> worker.isAwaited() && !liveness.isDown(worker.node()));
  }

  /**
   * All tasks get the memory of the smallest node, so that any node can repeat any of them. A large
   * cluster reads its shards in halves, so that two nodes can share that of a spared or lost one.
   */
  private BuildPlan currentPlan() {
    long memoryBytes = usable().mapToLong(WorkerClient::memoryBytes).min().orElseThrow();
    if (plan == null || memoryBytes < plan.spec().memoryBytes()) {
      List<Long> positions = LongStream.of(committedBase().positions()).boxed().toList();
      int partitions = generation.directory().partitions().size();
      var spec =
          new BuildSpec(
              positions,
              partitions,
              memoryBytes,
              tableSource(),
              metadata.forests().exportWithBuild(generation.id()).isPresent());
      plan =
          new BuildPlan(
              generation.id(),
              spec,
              generation.directory().fold(),
              reach(),
              metadata.isLarge() ? 1 : 0,
              locations);
    }
    return plan;
  }

  private @Nullable TableSource tableSource() {
    TableFold fold = generation.directory().fold();
    if (fold == null || fold.earlier() == null) {
      return fold == null ? null : TableSource.NOTHING;
    }
    var hasher = new NameHasher(metadata.key());
    List<Label> names = reach().names().stream().map(hasher::of).toList();
    return new TableSource(fold.earlier().generation(), names, reach().hours());
  }

  private Reach reach() {
    return survey == null ? Reach.NOTHING : survey.reach().orElseThrow();
  }

  /** The replicas of a partition that have all that its tasks read from the disk. */
  private List<Integer> ableReplicas(int partition) {
    TableFold fold = generation.directory().fold();
    ForestGeneration serving = metadata.forests().serving();
    List<Integer> replicas = generation.directory().replicas(partition);
    return fold == null || fold.earlier() == null
        ? replicas
        : replicas.stream()
            .filter(
                node ->
                    liveness
                        .partition(node, fold.earlier().generation(), partition)
                        .filter(replica -> replica.stagesOf(serving) > ForestBase.STAGE)
                        .isPresent())
            .toList();
  }

  private void findDueTasks(BuildPlan current) {
    boolean isCommitted = isCommitted(current);
    Optional<BuildPlan.DueTasks> next =
        IntStream.range(0, current.spec().partitions()).allMatch(this::isStored)
            ? Optional.empty()
            : current.dueTasks(
                result ->
                    !current.spec().exports()
                        && fileHolder(result).isEmpty()
                        && !(isCommitted && isHandedOver(result)));
    due = next.map(BuildPlan.DueTasks::tasks).orElse(List.of());
    if (next.isPresent() && !next.get().step().equals(loggedStep)) {
      loggedStep = next.get().step();
      LOG.debug(
          "The build of generation {} runs {} tasks of step {} ({}), after {} ms",
          generation.id(),
          due.size(),
          loggedStep.number(),
          loggedStep.kind().name().toLowerCase(Locale.ROOT),
          endpoint.loop().nowMillis() - startedMillis);
      usable().filter(worker -> !superseded(worker).isEmpty()).forEach(WorkerClient::listAgain);
    }
  }

  private void runDueTasks(BuildPlan current) {
    List<TaskPlacer.Slot> slots = usable().map(this::slot).toList();
    Map<Integer, TaskId> placed = TaskPlacer.place(due, slots, id -> candidates(current, id));
    for (WorkerClient worker : usable().toList()) {
      TaskId task = placed.get(worker.node());
      if (task == null) {
        worker.forgetStatus();
      } else if (!worker.isBusy() && !worker.needsListing()) {
        worker.run(
            current.request(task, worker.task().orElse(null)), status -> reported(worker, status));
      }
    }
  }

  /** A node without room would have none for another task either, so it keeps the one it has. */
  private TaskPlacer.Slot slot(WorkerClient worker) {
    long stalledMillis =
        worker.status().filter(RunningTask::lacksRoom).isPresent()
            ? TaskPlacer.DUPLICATE_AFTER_MILLIS
            : worker.stalledMillis();
    boolean isSlow =
        metadata.membership().isSlow(worker.node())
            || worker.task().filter(id -> times.isOverdue(id, worker.taskMillis())).isPresent();
    return new TaskPlacer.Slot(worker.node(), isSlow, worker.task(), stalledMillis);
  }

  private List<Integer> candidates(BuildPlan current, TaskId id) {
    OptionalInt shard = current.shardOf(id);
    List<Integer> replicas =
        shard.isPresent()
            ? metadata.placements().placement(shard.getAsInt()).holders()
            : ableReplicas(id.task());
    Map<Boolean, List<Integer>> byHavingInput =
        metadata.fittestFirst(replicas).stream()
            .filter(node -> workers.containsKey(node) && workers.get(node).isUsable())
            .collect(
                Collectors.partitioningBy(
                    node ->
                        shard.isEmpty() || liveness.hasCompleteReplica(node, shard.getAsInt())));
    List<Integer> able =
        Stream.concat(
                locations.reliableAmong(requireNonNull(byHavingInput.get(true))).stream(),
                requireNonNull(byHavingInput.get(false)).stream())
            .toList();
    return able.stream().anyMatch(node -> cannotDo(node, id)) ? able : metadata.unsparedIfAny(able);
  }

  /** Whether that node lacks the links or the room for a task that it runs. */
  private boolean cannotDo(int node, TaskId id) {
    return requireNonNull(workers.get(node))
        .status()
        .filter(task -> task.id().equals(id))
        .filter(
            task ->
                task.lacksRoom()
                    || (requireNonNull(plan).shardOf(id).isPresent() && task.stalledMillis() > 0))
        .isPresent();
  }

  private void reported(WorkerClient worker, TaskStatus status) {
    StoredOutput finished = status.finished();
    RunningTask running = status.running();
    if (finished != null) {
      locations.add(worker.node(), finished);
      TaskId id = finished.result().id();
      if (due.contains(id)) {
        times.finished(id, worker.taskMillis());
        boolean keepsLaterSteps = requireNonNull(plan).accept(finished.result());
        due = due.stream().filter(other -> !other.equals(id)).toList();
        if (!keepsLaterSteps) {
          LOG.info(
              "Task {} of step {} gave other records this time, so the later steps run again",
              id.task(),
              id.step());
        }
      }
    } else if (running != null
        && running.stalledMillis() > 0
        && running.id().step() > 0
        && !running.lacksRoom()) {
      // Some node may have deleted an output, or found it damaged.
      workers.values().forEach(WorkerClient::listAgainSoon);
    }
  }

  private void list(WorkerClient worker) {
    List<TaskId> superseded = superseded(worker);
    // A node also deletes the old output of a task that it runs again.
    worker.list(
        new ListOutputs(generation.id(), superseded),
        outputs ->
            locations.replace(
                worker.node(), outputs, id -> superseded.contains(id) || due.contains(id)));
  }

  private List<TaskId> superseded(WorkerClient worker) {
    return plan == null
        ? List.of()
        : locations.resultsOn(worker.node()).stream()
            .filter(plan::isSuperseded)
            .map(TaskResult::id)
            .toList();
  }

  private void handOver(BuildPlan current) {
    if (!isCommitted(current)) {
      return;
    }
    long ringEpoch = generation.ringEpoch();
    for (TaskResult result : current.results(current.step().number()).values()) {
      WorkerClient holder = fileHolder(result).map(workers::get).orElse(null);
      if (holder != null && !holder.isBusy() && !holder.needsListing() && !isHandedOver(result)) {
        holder.call(
            new HandOverBase(result.id(), result.digest(), ringEpoch),
            _ -> {
              locations.handedOver(holder.node(), result);
              handedOver.put(
                  result.id(),
                  new HandedOver(holder.node(), ringEpoch, endpoint.loop().nowMillis()));
            });
      }
    }
  }

  private Optional<Integer> fileHolder(TaskResult result) {
    return locations.holders(result, StoredOutput::hasBaseFiles).stream()
        .filter(generation.directory().replicas(result.id().task())::contains)
        .findFirst();
  }

  private boolean isHandedOver(TaskResult result) {
    HandedOver files = handedOver.get(result.id());
    return isStored(result.id().task())
        || (files != null
            && files.ringEpoch() == generation.ringEpoch()
            && endpoint.loop().nowMillis() - files.atMillis() < REPORT_MILLIS);
  }

  private boolean isStored(int partition) {
    return generation.directory().replicas(partition).stream()
        .flatMap(node -> liveness.partition(node, generation.id(), partition).stream())
        .anyMatch(replica -> replica.stagesOf(generation) > ForestBase.STAGE);
  }

  private boolean isCommitted(BuildPlan current) {
    return committedBase().isBuilt()
        && current.base().filter(base -> base.digest() == committedBase().digest()).isPresent();
  }

  private ForestBase committedBase() {
    return requireNonNull(generation.directory().base());
  }

  private Stream<WorkerClient> usable() {
    return workers.values().stream().filter(WorkerClient::isUsable);
  }
}
