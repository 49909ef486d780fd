package io.ringstream.query.stages;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.ring.protocol.RingMessages.ListMembers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Breaks member ranges of a group down until the first {@code limit} members are single entities.
 * Each round has two steps. The stages list the blocks of their runs; then the directory says which
 * earlier stage made each block that is a whole set.
 */
record GroupMemberExpansion(StageClient stages, int limit, boolean withTreeLinks) {
  CompletableFuture<List<GroupMemberRange>> expand(List<GroupMemberRange> memberRanges) {
    var runsByStage = new TreeMap<Integer, List<ListMembers.Part>>();
    var setsByStage = new TreeMap<Integer, List<GroupMemberRange.Inherited>>();
    long members = 0;
    for (Iterator<GroupMemberRange> all = memberRanges.iterator();
        all.hasNext() && members < limit; ) {
      GroupMemberRange memberRange = all.next();
      switch (memberRange) {
        case GroupMemberRange.Run run ->
            runsByStage
                .computeIfAbsent(run.stage(), _ -> new ArrayList<>())
                .add(new ListMembers.Part(run, limit - members));
        case GroupMemberRange.Inherited set ->
            setsByStage.computeIfAbsent(set.before(), _ -> new ArrayList<>()).add(set);
        case GroupMemberRange.Entity _, GroupMemberRange.TreeLink _ -> {}
      }
      members += memberRange.size();
    }
    if (runsByStage.isEmpty() && setsByStage.isEmpty()) {
      return completedFuture(memberRanges);
    }
    var replacements = new HashMap<GroupMemberRange, List<GroupMemberRange>>();
    var reads = new ArrayList<CompletableFuture<Void>>();
    runsByStage.forEach((stage, runs) -> reads.add(listMembers(stage, runs, replacements)));
    setsByStage.forEach((stage, sets) -> reads.add(locate(stage, sets, replacements)));
    return Futures.all(reads)
        .thenCompose(
            _ ->
                expand(
                    memberRanges.stream()
                        .flatMap(old -> replacements.getOrDefault(old, List.of(old)).stream())
                        .toList()));
  }

  private CompletableFuture<Void> listMembers(
      int stage,
      List<ListMembers.Part> runs,
      Map<GroupMemberRange, List<GroupMemberRange>> replacements) {
    return stages
        .read(stage, at -> new ListMembers(at, runs, withTreeLinks))
        .thenAccept(
            listedMembers -> {
              for (int i = 0; i < runs.size(); i++) {
                replacements.put(runs.get(i).run(), listedMembers.runs().get(i));
              }
            });
  }

  private CompletableFuture<Void> locate(
      int before,
      List<GroupMemberRange.Inherited> sets,
      Map<GroupMemberRange, List<GroupMemberRange>> replacements) {
    long[] labels = Label.flatten(sets.stream().map(GroupMemberRange.Inherited::label).toList());
    return stages
        .lookUp(labels, StageLookupRange.newestBefore(before))
        .thenAccept(
            found -> {
              for (int i = 0; i < sets.size(); i++) {
                long size = sets.get(i).size();
                if (!found.isRoot(i) || found.size(i) != size) {
                  throw new IllegalStateException("no earlier stage made an inherited set");
                }
                replacements.put(
                    sets.get(i),
                    List.of(new GroupMemberRange.Run(found.stage(i), found.first(i), size)));
              }
            });
  }
}
