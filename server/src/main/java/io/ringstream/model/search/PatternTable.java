package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Finds the suffixes and networks that a name is in, among many. Any two of their ranges of keys
 * are disjoint or nested, so a binary search and a walk outwards find them all. {@link
 * SingleAddresses} and the patterns of {@link AnyRealm} have tables of their own.
 */
public final class PatternTable {
  private static final int NONE = -1;

  private final List<Entry> entries = new ArrayList<>();

  private final ListMultimap<String, Integer> users = ArrayListMultimap.create();
  private final SingleAddresses addresses;

  /** For each entry, the nearest one that contains it. */
  private final int[] outer;

  private record Entry(NamePattern.Range range, int number) {}

  /** A pattern matches as it is written, and in lower case, as the log formats store names. */
  public PatternTable(Map<Integer, String> patternsByNumber) {
    var single = new ArrayList<SingleAddresses.Entry>();
    patternsByNumber.forEach(
        (number, text) -> {
          byte[] address = SingleAddresses.addressOf(text);
          if (address != null) {
            single.add(SingleAddresses.Entry.of(address, number));
          } else if (AnyRealm.isPattern(text)) {
            users.put(AnyRealm.keyOf(text), number);
          } else {
            Stream.of(text, text.toLowerCase(Locale.ROOT))
                .distinct()
                .flatMap(spelling -> new NamePattern(spelling).ranges().stream())
                .filter(range -> SearchKeys.isSecondKey(range.low()))
                .forEach(range -> entries.add(new Entry(range, number)));
          }
        });
    addresses = new SingleAddresses(single);
    Comparator<byte[]> unsigned = Arrays::compareUnsigned;
    entries.sort(
        Comparator.comparing(
            Entry::range,
            Comparator.comparing(NamePattern.Range::low, unsigned)
                .thenComparing(NamePattern.Range::high, unsigned.reversed())));
    outer = new int[entries.size()];
    for (int i = 0; i < outer.length; i++) {
      int around = i - 1;
      while (around != NONE && !contains(around, entries.get(i).range().low())) {
        around = outer[around];
      }
      outer[i] = around;
    }
  }

  /**
   * Whether the name in {@code bytes[from..to)} is written like a suffix, a network or a user in
   * any realm.
   */
  public static boolean isLikePattern(byte[] bytes, int from, int to) {
    for (int at = Math.max(from, to - "/128".length()); at < to - 1; at++) {
      if (bytes[at] == '/' && Character.isDigit(bytes[to - 1])) {
        return true;
      }
    }
    int afterKind = from + "domain:".length();
    return bytes[from] == '*'
        || (afterKind < to && bytes[to - 2] == '@' && bytes[to - 1] == '*')
        || (afterKind < to && bytes[afterKind] == '*')
        || AnyRealm.isPattern(bytes, from, to);
  }

  public static boolean isLikePattern(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return bytes.length > 0 && isLikePattern(bytes, 0, bytes.length);
  }

  /** Visits the number of each pattern that the name matches, perhaps more than once. */
  public void forEachMatch(byte[] name, int from, int to, IntConsumer visitor) {
    if (!users.isEmpty()) {
      AnyRealm.keysOf(name, from, to).forEach(key -> users.get(key).forEach(visitor::accept));
    }
    for (byte[] key : SearchKeys.secondKeys(name, from, to)) {
      addresses.forEachMatch(key, visitor);
      for (int at = lastFrom(key); at != NONE; at = outer[at]) {
        if (contains(at, key) && entries.get(at).range().accepts(name, from, to)) {
          visitor.accept(entries.get(at).number());
        }
      }
    }
  }

  private boolean contains(int entry, byte[] key) {
    return entries.get(entry).range().contains(key, 0, key.length);
  }

  /** The last entry that begins at that key or before it. */
  private int lastFrom(byte[] key) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(entries.get(middle).range().low(), key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
