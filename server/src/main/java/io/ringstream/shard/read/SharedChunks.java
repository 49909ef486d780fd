package io.ringstream.shard.read;

import static java.util.Objects.requireNonNull;

import io.ringstream.model.Chunk;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the chunks that were read last, so that the forests that pass the same links at about the
 * same time read and unpack each of them once. Any thread may call.
 */
final class SharedChunks implements ChunkSource {
  /** The columns of an unpacked chunk, and the ends of its names. */
  private static final int BYTES_PER_LINK = 48;

  private static final int BYTES_PER_CHUNK = 512;
  private static final int BYTES_PER_TAG = 64;

  private final long maxBytes;
  private final Map<Origin, TreeMap<Long, Entry>> byEnd = new HashMap<>();
  private final IdentityHashMap<StoredChunk, Entry> byChunk = new IdentityHashMap<>();
  private final ArrayDeque<Entry> byAge = new ArrayDeque<>();
  private long bytes;

  private final class Entry {
    final Origin origin;
    final StoredChunk stored;
    volatile @Nullable Chunk unpacked;
    long bytes;

    Entry(Origin origin, StoredChunk stored) {
      this.origin = origin;
      this.stored = stored;
    }

    /**
     * It takes no lock, so that the main forest's feed never waits for a thread of low priority.
     */
    Chunk unpack() {
      Chunk chunk = unpacked;
      if (chunk == null) {
        chunk = stored.chunk().unpack();
        unpacked = chunk;
        charge(this, bytesOf(chunk));
      }
      return chunk;
    }
  }

  SharedChunks(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  public List<StoredChunk> read(Origin origin, PositionRange span, int maxLinks) {
    List<StoredChunk> kept = find(origin, span, maxLinks);
    return kept.isEmpty()
        ? DIRECT.read(origin, span, maxLinks).stream().map(stored -> keep(origin, stored)).toList()
        : kept;
  }

  @Override
  public Chunk unpack(StoredChunk stored) {
    Entry entry;
    synchronized (this) {
      entry = byChunk.get(stored);
    }
    return entry == null ? stored.chunk().unpack() : entry.unpack();
  }

  synchronized void clear() {
    evictDownTo(0);
  }

  private synchronized List<StoredChunk> find(Origin origin, PositionRange span, int maxLinks) {
    var found = new ArrayList<StoredChunk>();
    long position = span.from();
    int links = 0;
    for (Entry entry :
        byEnd.getOrDefault(origin, new TreeMap<>()).tailMap(position, false).values()) {
      if (entry.stored.from() > position || position >= span.to() || links >= maxLinks) {
        break;
      }
      found.add(entry.stored);
      position = entry.stored.to();
      links += entry.stored.links();
    }
    return found;
  }

  /** Returns the instance that is kept, which may have been unpacked already. */
  private synchronized StoredChunk keep(Origin origin, StoredChunk stored) {
    var entry = new Entry(origin, stored);
    Entry known =
        byEnd.computeIfAbsent(origin, _ -> new TreeMap<>()).putIfAbsent(stored.to(), entry);
    if (known != null) {
      return known.stored.from() == stored.from() && known.stored.links() == stored.links()
          ? known.stored
          : stored;
    }
    byChunk.put(stored, entry);
    byAge.add(entry);
    charge(entry, (long) BYTES_PER_CHUNK + stored.packed().length + stored.survivors().length);
    return stored;
  }

  private synchronized void charge(Entry entry, long more) {
    if (byChunk.containsKey(entry.stored)) {
      entry.bytes += more;
      bytes += more;
      evictDownTo(maxBytes);
    }
  }

  private void evictDownTo(long limit) {
    while (bytes > limit) {
      Entry oldest = byAge.remove();
      bytes -= oldest.bytes;
      byChunk.remove(oldest.stored);
      TreeMap<Long, Entry> others = requireNonNull(byEnd.get(oldest.origin));
      others.remove(oldest.stored.to());
      if (others.isEmpty()) {
        byEnd.remove(oldest.origin);
      }
    }
  }

  private static long bytesOf(Chunk chunk) {
    return (long) BYTES_PER_LINK * chunk.size()
        + Stream.of(chunk.names(), chunk.sensors(), chunk.kinds(), chunk.senders())
            .mapToLong(words -> words.bytes().length)
            .sum()
        + chunk.tagSets().stream()
            .flatMap(List::stream)
            .mapToLong(tag -> BYTES_PER_TAG + tag.length())
            .sum();
  }
}
