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

  /**
   * New tags can give each link a set of its own, which repeats its old tags. A restore saves the
   * page as one batch, and this is about half of what the smallest node can queue.
   */
  private static final long MAX_TAG_BYTES = 32 << 20;

  private final LongStream.Builder kept = LongStream.builder();
  private final SortedMap<Integer, Tagging> taggings = new TreeMap<>();
  private int links;
  private int addedTags;
  private long tagBytes;

  private record Tagging(String tag, LongStream.Builder positions) {}

  void add(BackupSource.Survivors next) {
    LongStream.of(next.positions()).forEach(kept);
    links += next.positions().length;
    tagBytes += next.tagBytes();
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
    return addedTags > MAX_ADDED_TAGS || (hasTags() && tagBytes > MAX_TAG_BYTES);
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
