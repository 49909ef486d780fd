package io.ringstream.shard.protocol;

import io.ringstream.model.Batch;
import io.ringstream.model.PackedChunk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * As much of a batch as fits a message or a log entry; nearly always all of it.
 *
 * @param batch tells the fragments of one sending from those of any other
 */
public record BatchFragment(
    long batch, int index, boolean last, Batch.@Nullable Origin origin, List<PackedChunk> chunks) {
  private static final int FULL_BYTES = 384 * 1024;
  private static final int OVERHEAD_BYTES = 512;

  public static List<BatchFragment> split(Batch batch, long id) {
    var fragments = new ArrayList<BatchFragment>();
    int from = 0;
    int bytes = 0;
    for (int to = 1; to < batch.chunks().size(); to++) {
      bytes += batch.chunks().get(to - 1).bytes().length;
      if (bytes >= FULL_BYTES) {
        fragments.add(
            new BatchFragment(
                id, fragments.size(), false, batch.origin(), batch.chunks().subList(from, to)));
        from = to;
        bytes = 0;
      }
    }
    fragments.add(
        new BatchFragment(
            id,
            fragments.size(),
            true,
            batch.origin(),
            batch.chunks().subList(from, batch.chunks().size())));
    return fragments;
  }

  /** An upper bound on its size in memory or in a log entry. */
  public long bytes() {
    long bytes = OVERHEAD_BYTES;
    for (PackedChunk chunk : chunks) {
      bytes += chunk.bytes().length;
    }
    return bytes;
  }

  public long links() {
    long links = 0;
    for (PackedChunk chunk : chunks) {
      links += chunk.links();
    }
    return links;
  }

  public static long linksOf(List<BatchFragment> fragments) {
    long links = 0;
    for (BatchFragment fragment : fragments) {
      links += fragment.links();
    }
    return links;
  }

  public static long bytesOf(List<BatchFragment> fragments) {
    long bytes = 0;
    for (BatchFragment fragment : fragments) {
      bytes += fragment.bytes();
    }
    return bytes;
  }
}
