package io.ringstream.shard.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.model.search.AnySite;
import io.ringstream.model.search.PatternTable;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.watch.LinkWatches;
import io.ringstream.watch.PackedNameList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/** The names of all watches without targets, numbered through. Several lists may have one name. */
final class WatchedNameTable {
  /** Nearly all names in links are not watched. These bits say so from the processor's cache. */
  private static final int FILTER_BITS_PER_BUCKET = 16;

  private final long seed;
  private final List<PackedNameList> lists;
  private final int[] starts;
  private final BitSet filter;

  /** For each bucket its first name, and for each name the next, plus one. */
  private final int[] firsts;

  private final int[] nexts;
  private final BitSet patternNumbers = new BitSet();
  private final PatternTable patterns;

  WatchedNameTable(long seed, List<PackedNameList> lists) {
    this.seed = seed;
    this.lists = lists;
    starts = LinkWatches.startsOf(lists);
    nexts = new int[starts[lists.size()]];
    firsts = new int[2 * Integer.highestOneBit(Math.max(1_024, nexts.length))];
    filter = new BitSet(FILTER_BITS_PER_BUCKET * firsts.length);
    var texts = new TreeMap<Integer, String>();
    for (int list = 0; list < lists.size(); list++) {
      PackedNameList names = lists.get(list);
      int start = starts[list];
      for (int i = 0; i < names.size(); i++) {
        int bit = bitOf(names.utf8(), names.start(i), names.ends()[i]);
        filter.set(bit);
        nexts[start + i] = firsts[bit / FILTER_BITS_PER_BUCKET];
        firsts[bit / FILTER_BITS_PER_BUCKET] = start + i + 1;
      }
      names.likePatterns().forEach(i -> texts.put(start + i, names.get(i)));
    }
    texts.keySet().forEach(patternNumbers::set);
    patterns = new PatternTable(texts);
  }

  int listOf(int number) {
    return LinkWatches.listOf(starts, number);
  }

  String name(int number) {
    int list = listOf(number);
    return lists.get(list).get(number - starts[list]);
  }

  boolean hasPatternAmong(BitSet numbers) {
    return patternNumbers.intersects(numbers);
  }

  /** Visits the numbers of the names that equal the one in {@code bytes[from..to)}. */
  void forEachEqual(byte[] bytes, int from, int to, IntConsumer visitor) {
    int bit = bitOf(bytes, from, to);
    if (!filter.get(bit)) {
      return;
    }
    for (int number = firsts[bit / FILTER_BITS_PER_BUCKET] - 1;
        number >= 0;
        number = nexts[number] - 1) {
      int list = listOf(number);
      PackedNameList names = lists.get(list);
      int i = number - starts[list];
      if (Arrays.equals(bytes, from, to, names.utf8(), names.start(i), names.ends()[i])) {
        visitor.accept(number);
      }
    }
  }

  boolean matchesAtAnySite(int number, BitSet listsAtAnySite) {
    return listsAtAnySite.get(listOf(number)) && AnySite.mayGetASite(name(number));
  }

  /**
   * Visits the names in those lists that equal this one without its site. A list that also has it
   * with its site would alert twice, and is passed over.
   */
  void forEachAtAnySite(byte[] bytes, int from, int to, BitSet among, IntConsumer visitor) {
    byte[] bare = AnySite.withoutSite(bytes, from, to);
    if (bare != null) {
      forEachEqual(
          bare,
          0,
          bare.length,
          number -> {
            if (matchesAtAnySite(number, among)
                && !lists.get(listOf(number)).contains(new String(bytes, from, to - from, UTF_8))) {
              visitor.accept(number);
            }
          });
    }
  }

  PatternTable patterns() {
    return patterns;
  }

  private int bitOf(byte[] bytes, int from, int to) {
    return (int) NameHashSet.hash(seed, bytes, from, to)
        & (FILTER_BITS_PER_BUCKET * firsts.length - 1);
  }
}
