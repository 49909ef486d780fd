package io.ringstream.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the sets of the entities in questions, through the retired stages of one generation.
 *
 * <p>A growing set gets a new label whenever it gains a smaller one, so an old member is a chain of
 * lookups away from its root, and each is a round trip. This class remembers the steps of those
 * chains, which leaves two lookups for most entities. It runs on its client's loop.
 */
public final class EntityResolver {
  private static final int MAX_REMEMBERED = 32_768;

  private final LabelLookupClient directory;
  private final long generation;

  /** For some former labels of sets, what a stage joined them to. The least used come first. */
  private final LinkedHashMap<Label, Joined> joined = new LinkedHashMap<>(16, 0.75f, true);

  private record Joined(Label parent, int stage) {}

  public EntityResolver(LabelLookupClient directory, long generation) {
    this.directory = directory;
    this.generation = generation;
  }

  /**
   * Resolves entity lookups through the first {@code retired} stages, and asks the avoided nodes
   * last.
   */
  public CompletableFuture<List<EntityLookup>> resolve(
      List<EntityLookup> entities, int retired, List<Integer> avoided) {
    int[] all = IntStream.range(0, entities.size()).toArray();
    return follow(directory.avoiding(avoided), new ArrayList<>(entities), all, retired, false);
  }

  private CompletableFuture<List<EntityLookup>> follow(
      LabelLookupClient client,
      List<EntityLookup> entities,
      int[] open,
      int retired,
      boolean areSets) {
    if (open.length == 0) {
      return completedFuture(entities);
    }
    List<Label> labels = IntStream.of(open).mapToObj(i -> entities.get(i).label()).toList();
    return client
        .lookUp(generation, Label.flatten(labels), StageLookupRange.newestBefore(retired))
        .thenCompose(
            found -> {
              IntStream.Builder stillOpen = IntStream.builder();
              for (int i = 0; i < open.length; i++) {
                if (found.isFound(i) && found.isRoot(i)) {
                  entities.set(open[i], EntityLookup.ofRoot(labels.get(i), found, i));
                } else if (found.isFound(i)) {
                  if (areSets) {
                    remember(labels.get(i), found, i);
                  }
                  entities.set(open[i], EntityLookup.of(latest(found.parent(i), retired)));
                  stillOpen.add(open[i]);
                }
              }
              return follow(client, entities, stillOpen.build().toArray(), retired, true);
            });
  }

  private void remember(Label label, LabelLookupResults found, int entry) {
    joined.put(label, new Joined(found.parent(entry), found.stage(entry)));
    if (joined.size() > MAX_REMEMBERED) {
      joined.pollFirstEntry();
    }
  }

  private Label latest(Label label, int retired) {
    Label latest = label;
    for (Joined next = joined.get(latest);
        next != null && next.stage() < retired;
        next = joined.get(latest)) {
      latest = next.parent();
    }
    return latest;
  }
}
