package io.ringstream.shard.scan;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.read.HeavyHitters;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindHubs;
import io.ringstream.shard.scan.ScanMessages.FoundHubs;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Serves {@link FindHubs}, by counting each name's links except those that repeat a recent pair.
 * That overestimates its distinct neighbours, and is good enough to choose candidates.
 */
final class FindHubsTask implements ScanTask<FoundHubs> {
  private static final int RECENT_PAIRS = 1 << 17;

  private final FindHubs request;
  private final NameFingerprints fingerprints;
  private final LinkSample sample;
  private final HeavyHitters counter = new HeavyHitters();

  /** A direct-mapped cache of the hashes of pairs. */
  private final long[] recentPairs = new long[RECENT_PAIRS];

  FindHubsTask(ScopedLinkSource source, FindHubs request) {
    this.request = request;
    fingerprints = new NameFingerprints(source);
    sample = new LinkSample(source);
  }

  @Override
  public boolean isDone() {
    return sample.isDone();
  }

  @Override
  public void step() {
    sample.step(this::count);
  }

  @Override
  public FoundHubs result() {
    return new FoundHubs(
        counter.busiest(request.limit()), isDone() && counter.hasAll(request.limit()));
  }

  private void count(Rows rows) {
    Chunk chunk = rows.chunk();
    StringDictionary names = chunk.names();
    long[] hashes = new long[names.size()];
    Arrays.setAll(hashes, word -> fingerprints.of(names, word));
    BitSet fresh = rows.rows();
    for (int row = fresh.nextSetBit(0); row >= 0; row = fresh.nextSetBit(row + 1)) {
      long pair = hashes[chunk.src()[row]] + hashes[chunk.dst()[row]];
      int slot = (int) (pair >>> 1) & (RECENT_PAIRS - 1);
      fresh.set(row, recentPairs[slot] != pair);
      recentPairs[slot] = pair;
    }
    counter.count(chunk, fresh);
  }
}
