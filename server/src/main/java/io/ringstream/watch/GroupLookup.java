package io.ringstream.watch;

import io.ringstream.api.Answer;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a forest about some entities. This is all that watches need of it. The generation may be the
 * serving one, or one that a job is building.
 */
public interface GroupLookup {
  /** The groups at one fresh watermark, in the order asked. */
  record Groups(long watermark, List<EntityLookup> groups) {}

  /**
   * The first {@code stages} stages of that ring epoch, all of which are sealed. A name that they
   * lack need not be looked for in them again, until the ring epoch changes.
   */
  record SearchedStages(long ringEpoch, int stages) {
    public static final SearchedStages NONE = new SearchedStages(-1, 0);

    /** The first stage to search in that ring epoch. A new epoch may have reopened a stage. */
    public int nextIn(long currentRingEpoch) {
      return currentRingEpoch == ringEpoch ? stages : 0;
    }
  }

  /**
   * Which of some names the forest has.
   *
   * @param watermark a fresh one, at which none of the other names was an entity
   * @param found a bit for each name that is an entity by now, in the order asked
   */
  record Sightings(long watermark, BitSet found, SearchedStages searched) {}

  /** Sends the entities round the ring. */
  CompletableFuture<Groups> find(long generation, List<Label> entities);

  /** The largest groups that have at least that size, at one fresh watermark. */
  CompletableFuture<Answer.Groups> largest(long generation, long minSize, int limit);

  /**
   * Looks for names directly in the stages, which costs the ring far less than {@link #find}. None
   * of the names may be in the stages of {@code earlier}.
   */
  CompletableFuture<Sightings> search(long generation, List<Label> names, SearchedStages earlier);
}
