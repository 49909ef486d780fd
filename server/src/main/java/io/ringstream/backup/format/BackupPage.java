package io.ringstream.backup.format;

import io.ringstream.model.PackedChunk;
import io.ringstream.platform.codec.StoredFormat;
import java.util.List;

/** Consecutive links of one shard, with the tags that users see, and the position of each. */
@StoredFormat
public record BackupPage(List<PackedChunk> chunks, PackedPositions positions) {
  public static final int MAX_LINKS = 1 << 18;
}
