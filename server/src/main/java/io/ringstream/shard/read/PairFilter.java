package io.ringstream.shard.read;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.PairCounts.Pair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Applies a question's predicate and the mutes to counted pairs, in place of their links. */
public final class PairFilter {
  /** A costlier predicate is left to a scan, which takes turns with other requests. */
  private static final long MAX_STEPS_PER_PAIR = 2_000;

  private final List<LinkPredicate> required;
  private final List<LinkPredicate> excluded;

  private PairFilter(List<LinkPredicate> required, List<LinkPredicate> excluded) {
    this.required = required;
    this.excluded = excluded;
  }

  /** Empty if a predicate might tell apart the links of one pair in that file. */
  static Optional<PairFilter> of(
      IndexRun file, List<LinkPredicate> required, List<LinkPredicate> excluded) {
    boolean judgesPairs =
        Stream.concat(required.stream(), excluded.stream())
            .allMatch(
                predicate ->
                    predicate.steps() <= MAX_STEPS_PER_PAIR
                        && predicate.dependsOnlyOnNames(
                            file.earliestMillis(), file.latestMillis()));
    return judgesPairs ? Optional.of(new PairFilter(required, excluded)) : Optional.empty();
  }

  /** Those of an entity's pairs whose links pass. Each is judged by a link that stands for it. */
  public List<Pair> select(String entity, List<Pair> pairs) {
    if (required.isEmpty() && excluded.isEmpty()) {
      return pairs;
    }
    var passed = new ArrayList<Pair>();
    var links = new ChunkBuilder();
    for (int i = 0; i < pairs.size(); i++) {
      Pair pair = pairs.get(i);
      String src = pair.isOutgoing() ? entity : pair.neighbor();
      String dst = pair.isOutgoing() ? pair.neighbor() : entity;
      links.add(new Link(src, dst, Instant.ofEpochMilli(pair.firstMillis()), "", List.of()));
      if (links.isFull() || i == pairs.size() - 1) {
        int first = i + 1 - links.size();
        passing(links.take()).stream().forEach(row -> passed.add(pairs.get(first + row)));
      }
    }
    return passed;
  }

  private BitSet passing(Chunk links) {
    var rows = new BitSet();
    rows.set(0, links.size());
    required.forEach(predicate -> rows.and(predicate.matchesAmong(links, rows)));
    excluded.forEach(predicate -> rows.andNot(predicate.matchesAmong(links, rows)));
    return rows;
  }
}
