package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.shard.protocol.SenderLinks;
import io.ringstream.shard.protocol.SenderLinks.Arrival;
import io.ringstream.shard.protocol.SenderLinks.LinkAge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Counts links by sender, for aging. From every run of {@code sampleEvery} links of a sender it
 * draws one at random, and likewise of its droppable links, so the sample cannot miss a clump or
 * fall in step with a pattern.
 */
public final class SenderCounter {
  /** About what a link takes beside its texts. */
  private static final int ROW_BYTES = 16;

  private final long sampleEvery;
  private final boolean withArrivals;
  private final SplittableRandom random;
  private final Map<String, Sender> senders = new TreeMap<>();

  private final class Sender {
    private final Draw links = new Draw();
    private final Draw droppable = new Draw();
    private final List<Arrival> arrivals = new ArrayList<>();
    private final List<LinkAge> sample = new ArrayList<>();
  }

  private final class Draw {
    private long count;
    private long nextDrawn;

    /** Counts a link, and says whether it is drawn. */
    boolean next() {
      if (count % sampleEvery == 0) {
        nextDrawn = count + random.nextLong(sampleEvery);
      }
      return count++ == nextDrawn;
    }
  }

  public SenderCounter(long sampleEvery, boolean withArrivals, long seed) {
    this.withArrivals = withArrivals;
    this.sampleEvery = sampleEvery;
    this.random = new SplittableRandom(seed);
  }

  /** Counts those rows of the chunk, of which aging may drop the {@code droppable} ones. */
  public void count(Chunk chunk, BitSet rows, BitSet droppable) {
    var byWord = new Sender[chunk.senders().size()];
    int[] linksByTagSet = new int[chunk.tagSets().size()];
    for (int tagSet : chunk.tagSet()) {
      linksByTagSet[tagSet]++;
    }
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int word = chunk.sender()[row];
      if (byWord[word] == null) {
        byWord[word] = senders.computeIfAbsent(chunk.senders().text(word), _ -> new Sender());
      }
      Sender sender = byWord[word];
      if (sender.links.next() && withArrivals) {
        sender.arrivals.add(
            new Arrival(age(chunk, row), bytes(chunk, row, linksByTagSet), droppable.get(row)));
      }
      if (droppable.get(row) && sender.droppable.next()) {
        sender.sample.add(age(chunk, row));
      }
    }
  }

  private static LinkAge age(Chunk chunk, int row) {
    return new LinkAge(chunk.timeMillis()[row], chunk.receivedMillis()[row]);
  }

  /** A chunk stores each set of tags once, so a tagging adds next to nothing. */
  private static int bytes(Chunk chunk, int row, int[] linksByTagSet) {
    return ROW_BYTES
        + chunk.names().length(chunk.src()[row])
        + chunk.names().length(chunk.dst()[row])
        + chunk.sensors().length(chunk.sensor()[row])
        + chunk.kinds().length(chunk.kind()[row])
        + chunk.tagSets().get(chunk.tagSet()[row]).stream().mapToInt(String::length).sum()
            / linksByTagSet[chunk.tagSet()[row]];
  }

  public List<SenderLinks> result() {
    var all = new ArrayList<SenderLinks>();
    senders.forEach(
        (name, it) ->
            all.add(
                new SenderLinks(name, it.links.count, it.droppable.count, it.sample, it.arrivals)));
    return all;
  }
}
