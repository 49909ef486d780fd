package io.ringstream.ring.head;

import io.ringstream.directory.EntityResolver;
import io.ringstream.forest.EntityLookup;
import io.ringstream.home.HomeClient;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Asks the homes for the first sets of a question's entities, and follows those through the retired
 * stages. A name that is found belongs to a round that ends before the question can enter the ring.
 * So only a name that was not found needs a second look.
 */
record HomeQuestionResolver(HomeClient homes, ForestGeneration generation, EntityResolver sets)
    implements QuestionResolver {
  @Override
  public CompletableFuture<List<EntityLookup>> resolve(List<EntityLookup> entities, int retired) {
    return resolveMissing(entities, entities, retired, Long.MAX_VALUE);
  }

  @Override
  public boolean mayMiss(List<EntityLookup> entities, List<EntityLookup> resolved) {
    return missing(entities, resolved).length > 0;
  }

  @Override
  public CompletableFuture<List<EntityLookup>> resolveMissing(
      List<EntityLookup> entities, List<EntityLookup> resolved, int retired, long watermark) {
    int[] missing = missing(entities, resolved);
    List<Label> names = IntStream.of(missing).mapToObj(i -> entities.get(i).label()).toList();
    return homes
        .lookUpNames(generation, Label.flatten(names), 0, watermark)
        .thenCompose(
            records -> {
              int[] found = IntStream.range(0, missing.length).filter(records::isFound).toArray();
              List<EntityLookup> firstSets =
                  IntStream.of(found)
                      .mapToObj(i -> EntityLookup.ofFirstSet(records.record(i, names.get(i)).set()))
                      .toList();
              return sets.resolve(firstSets, retired)
                  .thenApply(
                      roots -> {
                        var all = new ArrayList<>(resolved);
                        for (int i = 0; i < found.length; i++) {
                          all.set(missing[found[i]], roots.get(i));
                        }
                        return all;
                      });
            });
  }

  /** The lookup of a name that was found has a size, or the label of another name. */
  private static int[] missing(List<EntityLookup> entities, List<EntityLookup> resolved) {
    return IntStream.range(0, entities.size())
        .filter(i -> resolved.get(i).equals(entities.get(i)))
        .toArray();
  }
}
