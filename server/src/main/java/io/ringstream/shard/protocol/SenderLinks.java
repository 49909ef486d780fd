package io.ringstream.shard.protocol;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.Comparator;
import java.util.List;

/**
 * What aging needs to know of the links that one token has sent. Both counts are exact.
 *
 * @param droppable how many of the links aging may drop
 * @param sample the ages of some droppable links, each of which was equally likely to be drawn
 * @param arrivals some of all its links, drawn likewise. Empty until an upgrade is finalized.
 */
public record SenderLinks(
    String sender,
    long links,
    long droppable,
    List<LinkAge> sample,
    @Since(FeatureLevels.SECOND) List<Arrival> arrivals) {
  public SenderLinks {
    arrivals = arrivals == null ? List.of() : arrivals;
  }

  /**
   * One link that was drawn.
   *
   * @param bytes about how large it is before it is compressed
   */
  public record Arrival(LinkAge age, int bytes, boolean droppable) {}

  /** The two times by which aging orders a token's links. */
  public record LinkAge(long timeMillis, long receivedMillis) {
    public static final Comparator<LinkAge> OLDEST_FIRST =
        Comparator.comparingLong(LinkAge::timeMillis).thenComparingLong(LinkAge::receivedMillis);
  }
}
