package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.shard.protocol.SenderLinks;
import io.ringstream.shard.protocol.SenderLinks.LinkAge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Counts links by sender, for aging. From every run of {@code sampleEvery} droppable links of a
 * sender it draws one at random, so the sample cannot miss a clump or fall in step with a pattern.
 */
public final class SenderCounter {
  private final long sampleEvery;
  private final SplittableRandom random;
  private final Map<String, Sender> senders = new TreeMap<>();

  private static final class Sender {
    private final List<LinkAge> sample = new ArrayList<>();
    private long links;
    private long droppable;
    private long nextDrawn;
  }

  public SenderCounter(long sampleEvery, long seed) {
    this.sampleEvery = sampleEvery;
    this.random = new SplittableRandom(seed);
  }

  /** Counts those rows of the chunk, of which aging may drop the {@code droppable} ones. */
  public void count(Chunk chunk, BitSet rows, BitSet droppable) {
    var byWord = new Sender[chunk.senders().size()];
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int word = chunk.sender()[row];
      if (byWord[word] == null) {
        byWord[word] = senders.computeIfAbsent(chunk.senders().text(word), _ -> new Sender());
      }
      byWord[word].links++;
      if (droppable.get(row)) {
        offer(byWord[word], chunk, row);
      }
    }
  }

  private void offer(Sender sender, Chunk chunk, int row) {
    if (sender.droppable % sampleEvery == 0) {
      sender.nextDrawn = sender.droppable + random.nextLong(sampleEvery);
    }
    if (sender.droppable == sender.nextDrawn) {
      sender.sample.add(new LinkAge(chunk.timeMillis()[row], chunk.receivedMillis()[row]));
    }
    sender.droppable++;
  }

  public List<SenderLinks> result() {
    var all = new ArrayList<SenderLinks>();
    senders.forEach(
        (name, it) -> all.add(new SenderLinks(name, it.links, it.droppable, it.sample)));
    return all;
  }
}
