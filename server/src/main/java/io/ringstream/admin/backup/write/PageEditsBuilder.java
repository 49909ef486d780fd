package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupPage;
import io.ringstream.backup.format.PackedPositions;
import io.ringstream.backup.format.PageEdits;
import io.ringstream.shard.read.BackupSource;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Collects what is left of one page's links, and the tags that they have gained. */
final class PageEditsBuilder {
  private static final int MAX_ADDED_TAGS = 4 * BackupPage.MAX_LINKS;

  private final LongStream.Builder kept = LongStream.builder();
  private final SortedMap<Integer, Tagging> taggings = new TreeMap<>();
  private int links;
  private int addedTags;

  private record Tagging(String tag, LongStream.Builder positions) {}

  void add(BackupSource.Survivors next) {
    LongStream.of(next.positions()).forEach(kept);
    links += next.positions().length;
    for (BackupSource.Tagged tagged : next.tagged()) {
      Tagging tagging =
          taggings.computeIfAbsent(
              tagged.tagging(), _ -> new Tagging(tagged.tag(), LongStream.builder()));
      LongStream.of(tagged.positions()).forEach(tagging.positions());
      addedTags += tagged.positions().length;
    }
  }

  int links() {
    return links;
  }

  boolean hasTags() {
    return addedTags > 0;
  }

  boolean isTooLarge() {
    return addedTags > MAX_ADDED_TAGS;
  }

  PageEdits build() {
    return new PageEdits(
        pack(kept),
        taggings.values().stream()
            .map(it -> new PageEdits.AddedTag(it.tag(), pack(it.positions())))
            .toList());
  }

  private static PackedPositions pack(LongStream.Builder positions) {
    return PackedPositions.of(positions.build().toArray());
  }
}
