package io.ringstream.forest.bulk;

import io.ringstream.model.Chunk;
import io.ringstream.model.NameHasher;
import io.ringstream.model.StringDictionary;
import java.util.BitSet;

/**
 * Stored links whose names are fingerprinted when a build first needs them. Several builds may take
 * different rows of one instance, on one thread, and then share that work.
 */
public final class HashedChunk {
  final int[] src;
  final int[] dst;
  final long[] positions;
  final long[] timeMillis;

  private final StringDictionary names;
  private final NameHasher hasher;
  private final long[] fingerprints;
  private final boolean[] hashed;

  /** {@code positions} has the position of each row. */
  public HashedChunk(Chunk chunk, long[] positions, NameHasher hasher) {
    this.src = chunk.src();
    this.dst = chunk.dst();
    this.positions = positions;
    this.timeMillis = chunk.timeMillis();
    this.names = chunk.names();
    this.hasher = hasher;
    this.fingerprints = new long[2 * names.size()];
    this.hashed = new boolean[names.size()];
  }

  /** In two passes, because it cannot be predicted which row is the first to have a name. */
  void hashNamesOf(BitSet rows) {
    boolean[] needed = new boolean[hashed.length];
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      needed[src[row]] = true;
      needed[dst[row]] = true;
    }
    for (int name = 0; name < needed.length; name++) {
      if (needed[name] && !hashed[name]) {
        hashed[name] = true;
        hasher.write(names.bytes(), names.start(name), names.end(name), fingerprints, 2 * name);
      }
    }
  }

  long high(int name) {
    return fingerprints[2 * name];
  }

  long low(int name) {
    return fingerprints[2 * name + 1];
  }
}
