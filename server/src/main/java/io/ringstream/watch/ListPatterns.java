package io.ringstream.watch;

import com.google.common.base.Utf8;
import com.google.common.collect.MapMaker;
import io.ringstream.model.search.AnySite;
import io.ringstream.model.search.SingleAddresses;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The patterns among a watch's names. Finding them reads every name, so they are kept for as long
 * as their lists are. A watch on groups has only whole names.
 *
 * @param all if the watch has targets, its patterns and the names that match at any site
 * @param wide how many are not single addresses
 * @param tableBytes what they take in a shard's table
 */
public record ListPatterns(PackedNameList all, int wide, long tableBytes) {
  /** Up to two ranges of keys, apart from the text in them. */
  private static final long BYTES_PER_PATTERN = 240;

  private static final long BYTES_PER_ADDRESS = 40;
  private static final Map<WatchLists, ListPatterns> KNOWN = new MapMaker().weakKeys().makeMap();

  public static ListPatterns of(WatchLists lists) {
    return KNOWN.computeIfAbsent(lists, ListPatterns::find);
  }

  private static ListPatterns find(WatchLists lists) {
    List<String> all =
        lists.each().stream()
            .filter(_ -> !lists.isOnGroups())
            .flatMap(list -> list.likePatterns().mapToObj(list::get))
            .toList();
    List<String> wide = all.stream().filter(it -> SingleAddresses.wholeName(it) == null).toList();
    Stream<String> atAnySite =
        lists.each().stream()
            .filter(_ -> lists.atAnySite())
            .flatMap(list -> list.toList().stream())
            .filter(AnySite::mayGetASite);
    return new ListPatterns(
        PackedNameList.of(
            lists.readsLinks() ? List.of() : Stream.concat(all.stream(), atAnySite).toList()),
        wide.size(),
        wide.stream().mapToLong(ListPatterns::bytesOf).sum()
            + BYTES_PER_ADDRESS * (all.size() - wide.size()));
  }

  /** Both ends of a range hold the text, and a pattern with capitals has two spellings. */
  private static long bytesOf(String text) {
    long bytes = BYTES_PER_PATTERN + 2L * Utf8.encodedLength(text);
    return text.equals(text.toLowerCase(Locale.ROOT)) ? bytes : 2 * bytes;
  }
}
