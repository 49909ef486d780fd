package io.ringstream.shard.protocol;

/**
 * How far a count of one shard's links has come, and what it has found.
 *
 * @param from all positions before it have been read; the rest are read in a scattered order
 * @param to where the shard ended at the count's watermark
 * @param matching the links that the cut would drop
 * @param others all other links
 * @param held those of the others that match, and that a hold saves
 */
public record MatchTally(
    long from, long to, long positionsRead, long matching, long others, long held) {
  /** The complete count of a shard that has no links. */
  public static final MatchTally EMPTY = new MatchTally(0, 0, 0, 0, 0, 0);

  public boolean isComplete() {
    return positionsRead == to;
  }

  /** Reopens a complete count for the links that were saved since, up to {@code end}. */
  public MatchTally extendedTo(long end) {
    return new MatchTally(to, Math.max(to, end), positionsRead, matching, others, held);
  }

  /** Estimates what one of its counts will be when all has been read. */
  public long scaleUp(long count) {
    return isComplete() ? count : Math.round(count * ((double) to / positionsRead));
  }
}
