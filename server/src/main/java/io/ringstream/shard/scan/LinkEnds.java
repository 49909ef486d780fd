package io.ringstream.shard.scan;

import static io.ringstream.shard.index.NameHashSet.ABSENT;

import io.ringstream.model.Chunk;
import io.ringstream.shard.index.NameHashSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Selects the links between two sets of names. An empty set stands for all names. */
record LinkEnds(NameHashSet names, NameHashSet others) {
  /** The sets to look up in the index. */
  List<NameHashSet> sets() {
    return Stream.of(names, others).filter(set -> set.size() > 0).toList();
  }

  IntPredicate rowsOf(Chunk chunk) {
    IntPredicate isName = membership(names, chunk);
    IntPredicate isOther = membership(others, chunk);
    return row -> {
      int src = chunk.src()[row];
      int dst = chunk.dst()[row];
      return (isName.test(src) && isOther.test(dst)) || (isName.test(dst) && isOther.test(src));
    };
  }

  static IntPredicate membership(NameHashSet set, Chunk chunk) {
    if (set.size() == 0) {
      return _ -> true;
    }
    int[] numbers = set.find(chunk.names());
    return word -> numbers[word] != ABSENT;
  }
}
