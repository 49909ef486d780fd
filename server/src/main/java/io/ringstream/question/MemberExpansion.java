package io.ringstream.question;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.Label;
import io.ringstream.forest.Portion;
import io.ringstream.forest.StageRange;
import io.ringstream.net.Futures;
import io.ringstream.ring.RingMessages.Unfold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Breaks portions of a group down until the first {@code limit} members are single entities. Each
 * round has two steps. The stages list the blocks of their runs; then the directory says which
 * earlier stage made each block that is a whole set.
 */
record MemberExpansion(StageClient stages, int limit, boolean withSeams) {
  CompletableFuture<List<Portion>> expand(List<Portion> portions) {
    var runsByStage = new TreeMap<Integer, List<Unfold.Part>>();
    var setsByStage = new TreeMap<Integer, List<Portion.Inherited>>();
    long members = 0;
    for (Iterator<Portion> all = portions.iterator(); all.hasNext() && members < limit; ) {
      Portion portion = all.next();
      switch (portion) {
        case Portion.Run run ->
            runsByStage
                .computeIfAbsent(run.stage(), _ -> new ArrayList<>())
                .add(new Unfold.Part(run, limit - members));
        case Portion.Inherited set ->
            setsByStage.computeIfAbsent(set.before(), _ -> new ArrayList<>()).add(set);
        case Portion.Entity _, Portion.Seam _ -> {}
      }
      members += portion.size();
    }
    if (runsByStage.isEmpty() && setsByStage.isEmpty()) {
      return completedFuture(portions);
    }
    var replacements = new HashMap<Portion, List<Portion>>();
    var reads = new ArrayList<CompletableFuture<Void>>();
    runsByStage.forEach((stage, runs) -> reads.add(unfold(stage, runs, replacements)));
    setsByStage.forEach((stage, sets) -> reads.add(locate(stage, sets, replacements)));
    return Futures.all(reads)
        .thenCompose(
            _ ->
                expand(
                    portions.stream()
                        .flatMap(old -> replacements.getOrDefault(old, List.of(old)).stream())
                        .toList()));
  }

  private CompletableFuture<Void> unfold(
      int stage, List<Unfold.Part> runs, Map<Portion, List<Portion>> replacements) {
    return stages
        .read(stage, at -> new Unfold(at, runs, withSeams))
        .thenAccept(
            unfolded -> {
              for (int i = 0; i < runs.size(); i++) {
                replacements.put(runs.get(i).run(), unfolded.runs().get(i));
              }
            });
  }

  private CompletableFuture<Void> locate(
      int before, List<Portion.Inherited> sets, Map<Portion, List<Portion>> replacements) {
    long[] labels = Label.flatten(sets.stream().map(Portion.Inherited::label).toList());
    return stages
        .lookUp(labels, StageRange.newestBefore(before))
        .thenAccept(
            found -> {
              for (int i = 0; i < sets.size(); i++) {
                long size = sets.get(i).size();
                if (!found.isRoot(i) || found.size(i) != size) {
                  throw new IllegalStateException("no earlier stage made an inherited set");
                }
                replacements.put(
                    sets.get(i), List.of(new Portion.Run(found.stage(i), found.first(i), size)));
              }
            });
  }
}
