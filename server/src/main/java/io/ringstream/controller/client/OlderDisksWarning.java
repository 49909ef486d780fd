package io.ringstream.controller.client;

import io.ringstream.controller.protocol.WitnessMessages.AskWhoKnowsMore;
import io.ringstream.platform.loop.LoopRpc;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out, for a node whose heartbeats fail, whether witnesses are holding the controller back.
 * The node's status and its log then tell the operator. Only the main loop may change it.
 */
final class OlderDisksWarning {
  private static final Logger LOG = LoggerFactory.getLogger(OlderDisksWarning.class);
  private static final long ASK_MILLIS = 1_000;

  private final LoopRpc endpoint;
  private final Set<Integer> asking = new HashSet<>();
  private final Map<Integer, List<Integer>> witnessesByMember = new TreeMap<>();
  private final Set<Integer> silent = new HashSet<>();
  private volatile Optional<String> sentence = Optional.empty();

  OlderDisksWarning(LoopRpc endpoint) {
    this.endpoint = endpoint;
  }

  /** Any thread may call. */
  Optional<String> sentence() {
    return sentence;
  }

  /** A controller has answered. */
  void clear() {
    witnessesByMember.clear();
    silent.clear();
    sentence = Optional.empty();
  }

  void raise(String warning) {
    if (!sentence.equals(Optional.of(warning))) {
      LOG.warn(warning);
    }
    sentence = Optional.of(warning);
  }

  /** No leader was found, so this asks the controller's members, each once a second at most. */
  void ask(List<Integer> members) {
    for (int member : members) {
      if (asking.add(member)) {
        endpoint.loop().after(ASK_MILLIS, () -> asking.remove(member));
        endpoint
            .loop()
            .when(
                endpoint.call(member, new AskWhoKnowsMore(), ASK_MILLIS),
                ahead -> {
                  silent.remove(member);
                  heard(members, member, ahead.nodes());
                },
                _ -> {
                  silent.add(member);
                  heard(members, member, List.of());
                });
      }
    }
  }

  /** A minority of the members may simply lag, but a majority had every committed entry. */
  private void heard(List<Integer> members, int member, List<Integer> witnesses) {
    witnessesByMember.put(member, witnesses);
    witnessesByMember.values().removeIf(List::isEmpty);
    List<Integer> aheadOfAll =
        witnessesByMember.values().stream()
            .reduce((some, others) -> some.stream().filter(others::contains).toList())
            .orElse(List.of());
    if (2 * witnessesByMember.size() <= members.size() || aheadOfAll.isEmpty()) {
      sentence = Optional.empty();
      return;
    }
    raise(
        "The controller elects no leader, because its logs on nodes %s lack changes that nodes %s have seen. Some of those disks are older ones: start all of nodes %s, each with its latest disk. %s"
            .formatted(
                witnessesByMember.keySet(),
                aheadOfAll,
                members.stream().sorted().toList(),
                lastResort(members)));
  }

  /** With despite-loss, the short logs could outvote a running member that has everything. */
  private String lastResort(List<Integer> members) {
    List<Integer> mayHaveAll =
        members.stream()
            .filter(member -> !witnessesByMember.containsKey(member) && !silent.contains(member))
            .sorted()
            .toList();
    return mayHaveAll.isEmpty()
        ? "If those are gone for good, restore a backup, or see the setting trust-disk = despite-loss, which gives up those changes."
        : "Do not give up those changes. Nodes %s may have them, so keep their disks."
            .formatted(mayHaveAll);
  }
}
