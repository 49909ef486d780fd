package io.ringstream.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.model.search.PatternTable;
import io.ringstream.model.search.SingleAddresses;
import java.io.ByteArrayOutputStream;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Distinct names in sorted order, packed into two arrays so that a long list is cheap to keep.
 *
 * @param ends for each name, where it ends in {@code utf8}
 */
public record PackedNameList(byte[] utf8, int[] ends) {
  public static PackedNameList of(Collection<String> names) {
    List<String> sorted = names.stream().sorted().distinct().toList();
    var bytes = new ByteArrayOutputStream();
    int[] ends = new int[sorted.size()];
    for (int i = 0; i < ends.length; i++) {
      bytes.writeBytes(sorted.get(i).getBytes(UTF_8));
      ends[i] = bytes.size();
    }
    return new PackedNameList(bytes.toByteArray(), ends);
  }

  /** A view, which makes each string when it is asked for. */
  public List<String> toList() {
    return new AbstractList<>() {
      @Override
      public String get(int index) {
        return PackedNameList.this.get(index);
      }

      @Override
      public int size() {
        return ends.length;
      }
    };
  }

  public int size() {
    return ends.length;
  }

  public int start(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }

  public String get(int index) {
    return new String(utf8, start(index), ends[index] - start(index), UTF_8);
  }

  /** The indexes of the names that are written like patterns. */
  public IntStream likePatterns() {
    return IntStream.range(0, size())
        .filter(i -> PatternTable.isLikePattern(utf8, start(i), ends[i]));
  }

  /** Those of this list's names, as indexes into the other list, as far as it has them. */
  BitSet move(BitSet names, PackedNameList other) {
    var moved = new BitSet();
    if (!names.isEmpty()) {
      int[] indexes = indexesIn(other);
      names.stream().map(name -> indexes[name]).filter(name -> name >= 0).forEach(moved::set);
    }
    return moved;
  }

  /** The index of that name, or -1 if the list lacks it. */
  int indexOf(String name) {
    int index = firstFrom(name);
    return index < size() && get(index).equals(name) ? index : -1;
  }

  /** The index of the first name that does not sort before that text, or else the size. */
  int firstFrom(String text) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle).compareTo(text) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The names at those indexes. */
  PackedNameList only(BitSet indexes) {
    return indexes.cardinality() == size()
        ? this
        : of(indexes.stream().mapToObj(this::get).toList());
  }

  /** For each name, its index in the other list, or -1 if that lacks it. */
  int[] indexesIn(PackedNameList other) {
    if (equals(other)) {
      return IntStream.range(0, size()).toArray();
    }
    int[] indexes = new int[size()];
    int at = 0;
    for (int i = 0; i < indexes.length; i++) {
      String name = get(i);
      while (at < other.size() && other.get(at).compareTo(name) < 0) {
        at++;
      }
      indexes[i] = at < other.size() && other.get(at).equals(name) ? at : -1;
    }
    return indexes;
  }

  public boolean contains(String name) {
    return indexOf(name) >= 0;
  }

  PackedNameList plus(Collection<String> names) {
    return names.stream().allMatch(this::contains)
        ? this
        : of(Stream.concat(toList().stream(), names.stream()).toList());
  }

  /**
   * Like {@link #indexesIn}, but a name that the other list has only as a network of one address
   * gets its index.
   */
  int[] indexesOfAnySpellingIn(PackedNameList other) {
    int[] indexes = indexesIn(other);
    for (int pattern : other.likePatterns().toArray()) {
      String whole = SingleAddresses.wholeName(other.get(pattern));
      int own = whole == null ? -1 : indexOf(whole);
      if (own >= 0 && indexes[own] < 0) {
        indexes[own] = pattern;
      }
    }
    return indexes;
  }

  boolean containsAll(PackedNameList other) {
    return Arrays.stream(other.indexesIn(this)).allMatch(index -> index >= 0);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedNameList list
        && Arrays.equals(utf8, list.utf8)
        && Arrays.equals(ends, list.ends);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(utf8);
  }
}
