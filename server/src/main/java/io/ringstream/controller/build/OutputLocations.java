package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which of the reachable nodes have the output of which task. */
final class OutputLocations {
  /** One or two may be bad luck, which costs only their tasks. */
  private static final int UNRELIABLE_AFTER_LOSSES = 3;

  private final Map<Integer, Long> losses = new HashMap<>();
  private final Map<TaskId, Integer> lastHandedOverBy = new HashMap<>();
  private final Map<TaskId, Map<Integer, StoredOutput>> byTask = new HashMap<>();
  private final Map<Integer, Map<TaskId, TaskResult>> byNode = new HashMap<>();

  void add(int node, StoredOutput output) {
    TaskId id = output.result().id();
    byTask.computeIfAbsent(id, _ -> new TreeMap<>()).put(node, output);
    byNode.computeIfAbsent(node, _ -> new LinkedHashMap<>()).put(id, output.result());
  }

  /**
   * The node has given a task's files to its replica of the forest. If it had to do so again, that
   * replica has lost the earlier ones.
   */
  void handedOver(int node, TaskResult result) {
    add(node, new StoredOutput(result, List.of(), false));
    Integer earlier = lastHandedOverBy.put(result.id(), node);
    if (earlier != null && earlier == node) {
      losses.merge(node, 1L, Long::sum);
    }
  }

  /** Takes a node's whole list. What it no longer has counts as lost, unless it may be deleted. */
  void replace(int node, List<StoredOutput> outputs, Predicate<TaskId> mayBeDeleted) {
    Set<TaskId> gone =
        resultsOn(node).stream().map(TaskResult::id).collect(Collectors.toCollection(HashSet::new));
    forget(node);
    for (StoredOutput output : outputs) {
      add(node, output);
      gone.remove(output.result().id());
    }
    losses.merge(node, gone.stream().filter(mayBeDeleted.negate()).count(), Long::sum);
  }

  /**
   * Those nodes without any that keep losing their outputs, unless all do. Such a node would repeat
   * its tasks for ever.
   */
  List<Integer> reliableAmong(List<Integer> nodes) {
    List<Integer> reliable =
        nodes.stream()
            .filter(node -> losses.getOrDefault(node, 0L) < UNRELIABLE_AFTER_LOSSES)
            .toList();
    return reliable.isEmpty() ? nodes : reliable;
  }

  void forget(int node) {
    resultsOn(node).forEach(result -> requireNonNull(byTask.get(result.id())).remove(node));
    byNode.remove(node);
  }

  Collection<TaskResult> resultsOn(int node) {
    return byNode.getOrDefault(node, Map.of()).values();
  }

  Optional<TaskResult> anyResult(TaskId id) {
    return byTask.getOrDefault(id, Map.of()).values().stream()
        .map(StoredOutput::result)
        .findFirst();
  }

  /** The nodes that have that very result, and of it the part that is wanted. */
  List<Integer> holders(TaskResult result, Predicate<StoredOutput> hasPart) {
    return byTask.getOrDefault(result.id(), Map.of()).entrySet().stream()
        .filter(copy -> copy.getValue().result().digest() == result.digest())
        .filter(copy -> hasPart.test(copy.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
