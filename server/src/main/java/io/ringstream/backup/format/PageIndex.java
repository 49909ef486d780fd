package io.ringstream.backup.format;

import io.ringstream.platform.codec.StoredFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pages that hold one shard's links in one backup, in the order of their positions. */
@StoredFormat
public record PageIndex(List<Entry> pages) {
  /**
   * A page, which an earlier backup may have written, with the positions in [from, to).
   *
   * @param storedLinks how many links its file has
   * @param taggingsThrough its file has the tags of the taggings up to this number
   * @param links how many of them belong to this backup, which is at least one
   * @param edits the key of its {@link PageEdits}, if cuts or taggings have changed it since
   * @param droppedSinceMillis 0, except in a backup of version 0.3.0 that left out some of its
   *     links
   */
  public record Entry(
      String key,
      long from,
      long to,
      int storedLinks,
      int taggingsThrough,
      int links,
      @Nullable String edits,
      long droppedSinceMillis) {

    public Stream<String> keys() {
      return Stream.concat(Stream.of(key), Stream.ofNullable(edits));
    }
  }
}
