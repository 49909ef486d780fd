package io.ringstream.job;

import io.ringstream.shard.protocol.SenderLinks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up the shards' replies to aging's count. The replies must be added one at a time. */
final class SenderCensus {
  /** The ages of about this many links are sampled, which takes a few megabytes. */
  private static final long SAMPLE_LINKS = 1 << 16;

  private final Map<String, SenderLinks> senders = new HashMap<>();

  /** One link in this many is to be sampled. */
  static long sampleEvery(long linksStored) {
    return Math.max(1, Math.ceilDiv(linksStored, SAMPLE_LINKS));
  }

  void add(SenderLinks more) {
    SenderLinks known =
        senders.computeIfAbsent(
            more.sender(),
            name -> new SenderLinks(name, 0, 0, new ArrayList<>(), new ArrayList<>()));
    known.sample().addAll(more.sample());
    known.arrivals().addAll(more.arrivals());
    senders.put(
        more.sender(),
        new SenderLinks(
            more.sender(),
            known.links() + more.links(),
            known.droppable() + more.droppable(),
            known.sample(),
            known.arrivals()));
  }

  List<SenderLinks> senders() {
    return List.copyOf(senders.values());
  }
}
