package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Which of the reachable nodes have the output of which task. */
final class OutputLocations {
  private final Map<TaskId, Map<Integer, StoredOutput>> byTask = new HashMap<>();
  private final Map<Integer, Map<TaskId, TaskResult>> byNode = new HashMap<>();

  void add(int node, StoredOutput output) {
    TaskId id = output.result().id();
    byTask.computeIfAbsent(id, _ -> new TreeMap<>()).put(node, output);
    byNode.computeIfAbsent(node, _ -> new LinkedHashMap<>()).put(id, output.result());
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
