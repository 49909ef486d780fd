package io.ringstream.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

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

  public List<String> toList() {
    return IntStream.range(0, size()).mapToObj(this::get).toList();
  }

  int size() {
    return ends.length;
  }

  String get(int index) {
    int start = index == 0 ? 0 : ends[index - 1];
    return new String(utf8, start, ends[index] - start, UTF_8);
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
