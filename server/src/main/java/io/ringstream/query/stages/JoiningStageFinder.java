package io.ringstream.query.stages;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.MemberAndPathReader;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sealed stage that first put two entities in one set. An entity's label is joined to
 * another in one stage, that one to a third in a later stage, and so on. Such a chain has only a
 * few steps, because a set keeps its smallest label. Two chains meet in the stage that is wanted.
 */
final class JoiningStageFinder {
  private final StageClient stages;
  private final int sealed;

  /** For each label that has been looked up: how it was joined, unless it is still a root. */
  private final Map<Label, Optional<Step>> steps = new HashMap<>();

  /** The stage that joined two entities, and the blocks that stand for them there. */
  record Join(int stage, int from, int to) {}

  private record Step(int stage, int block, Label parent) {}

  /**
   * The first {@code sealed} stages must be sealed, and must have joined every pair asked about.
   */
  JoiningStageFinder(StageClient stages, int sealed) {
    this.stages = stages;
    this.sealed = sealed;
  }

  /** Looks up what {@link #join} needs to know about those entities. */
  CompletableFuture<JoiningStageFinder> load(List<Label> entities) {
    List<Label> unknown =
        entities.stream().distinct().filter(label -> !steps.containsKey(label)).toList();
    if (unknown.isEmpty()) {
      return completedFuture(this);
    }
    return stages
        .lookUp(Label.flatten(unknown), StageLookupRange.newestBefore(sealed))
        .thenCompose(
            found -> {
              var parents = new ArrayList<Label>();
              for (int i = 0; i < unknown.size(); i++) {
                Optional<Step> step =
                    found.isFound(i) && !found.isRoot(i)
                        ? Optional.of(new Step(found.stage(i), found.block(i), found.parent(i)))
                        : Optional.empty();
                steps.put(unknown.get(i), step);
                step.ifPresent(joined -> parents.add(joined.parent()));
              }
              return load(parents);
            });
  }

  /** Advances the chain whose next step comes first, until both have the same label. */
  Optional<Join> join(Label a, Label b) {
    if (a.equals(b)) {
      return Optional.empty();
    }
    Label from = a;
    Label to = b;
    while (true) {
      Step fromStep = requireNonNull(steps.get(from)).orElse(null);
      Step toStep = requireNonNull(steps.get(to)).orElse(null);
      int stage = Math.min(stageOf(fromStep), stageOf(toStep));
      if (stage == Integer.MAX_VALUE) {
        throw new IllegalStateException("no stage has joined the two ends of a gap");
      }
      int fromBlock = MemberAndPathReader.ROOT;
      int toBlock = MemberAndPathReader.ROOT;
      if (fromStep != null && fromStep.stage() == stage) {
        from = fromStep.parent();
        fromBlock = fromStep.block();
      }
      if (toStep != null && toStep.stage() == stage) {
        to = toStep.parent();
        toBlock = toStep.block();
      }
      if (from.equals(to)) {
        return Optional.of(new Join(stage, fromBlock, toBlock));
      }
    }
  }

  private static int stageOf(@Nullable Step step) {
    return step == null ? Integer.MAX_VALUE : step.stage();
  }
}
