package io.ringstream.shard.protocol;

import java.util.Comparator;
import java.util.List;

/**
 * What aging needs to know of the links that one token has sent. Both counts are exact.
 *
 * @param droppable how many of the links aging may drop
 * @param sample the ages of some droppable links, each of which was equally likely to be drawn
 */
public record SenderLinks(String sender, long links, long droppable, List<LinkAge> sample) {
  /** The two times by which aging orders a token's links. */
  public record LinkAge(long timeMillis, long receivedMillis) {
    public static final Comparator<LinkAge> OLDEST_FIRST =
        Comparator.comparingLong(LinkAge::timeMillis).thenComparingLong(LinkAge::receivedMillis);
  }
}
