package io.ringstream.watch;

import io.ringstream.api.Alert;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record in the controller's log that changes the {@link WatchState}. */
public sealed interface WatchLogRecord {
  default boolean raisesAlerts() {
    return this instanceof Matched
        || this instanceof Sighted
        || (this instanceof GroupsSeen seen && !seen.news().isEmpty());
  }

  /**
   * One part of a watch's encoded {@link WatchLists}, which may be larger than a log entry. Part 0
   * discards the parts of an upload that an earlier leader did not finish.
   */
  record Upload(int part, byte[] bytes) implements WatchLogRecord {}

  /**
   * Sets a watch to the lists that have just been uploaded.
   *
   * @param keepsPairs what has alerted is remembered when {@code each_neighbor} changes
   * @param joinsSpellings and when an address becomes the network of that one address
   * @param dropsFound a watch that loses its targets loses the entities that its patterns found
   */
  record Put(
      String id,
      @Nullable Webhook webhook,
      String by,
      long atMillis,
      String owner,
      @Since(FeatureLevels.SECOND) boolean keepsPairs,
      @Since(FeatureLevels.THIRD) boolean joinsSpellings,
      @Since(FeatureLevels.FOURTH) boolean dropsFound)
      implements WatchLogRecord {
    /** Versions before 0.3 stored no owner, which is read as an empty one. */
    public Put {
      owner = owner.isEmpty() ? by : owner;
    }

    public Put(String id, @Nullable Webhook webhook, String by, long atMillis, String owner) {
      this(id, webhook, by, atMillis, owner, false, false, false);
    }
  }

  /**
   * Adds to a watch the names that follow from its own. It needs {@link FeatureLevels#THIRD}. It
   * may also set {@link WatchLists#atAnySite}.
   */
  record Followed(String id, FollowedNames names, @Since(FeatureLevels.FOURTH) boolean toAnySite)
      implements WatchLogRecord {
    public Followed(String id, FollowedNames names) {
      this(id, names, false);
    }
  }

  /**
   * Ends the search for a watch's patterns, since what they match does not fit. It needs {@link
   * FeatureLevels#THIRD}.
   */
  record Overflowed(String id) implements WatchLogRecord {}

  record Delete(String id) implements WatchLogRecord {}

  record SetPrefixes(List<String> prefixes) implements WatchLogRecord {}

  /**
   * Names that match at a watermark. Each that has not alerted yet gets the next number and its bit
   * in the same step, which is why no failure can lose an alert or raise it twice.
   *
   * @param a indexes into the watch's first list
   * @param b for each of those, an index into its second list, if it has one
   * @param doubtfulMillis see {@link WatchLog#doubtfulMillis}
   */
  record Matched(
      String id,
      long revision,
      int[] a,
      int[] b,
      long watermark,
      long atMillis,
      @Since(FeatureLevels.SECOND) long doubtfulMillis)
      implements WatchLogRecord {}

  /** Like {@link Matched}, for a watch without targets. */
  record Sighted(String id, long revision, List<Sighting> sightings, long watermark, long atMillis)
      implements WatchLogRecord {}

  /**
   * What a pass has found for a watch on groups. It needs {@link FeatureLevels#THIRD}.
   *
   * @param afterAlert the watch's last alert as the pass began. After any other, this is void.
   * @param news for each name that alerts, its group at {@code watermark}
   * @param marks replace the watch's {@link GroupProgress#marks}
   */
  record GroupsSeen(
      String id,
      long revision,
      long afterAlert,
      Map<String, Alert.Group> news,
      List<Label> marks,
      boolean limited,
      long watermark,
      long atMillis)
      implements WatchLogRecord {}

  /**
   * All alerts for the links before those positions have been raised.
   *
   * @param names for each watch, a bit for each name of which that has now become true
   */
  record LinksRead(long[] through, Map<String, long[]> names) implements WatchLogRecord {}

  /** Like {@link EndedByJob}, with a bit for each of a watch's {@link LinkProgress#pairs}. */
  record PairsEnded(Map<String, long[]> pairs) implements WatchLogRecord {}

  /** Names that have alerted and no longer match, so that they may alert again. */
  record Unmatched(String id, long revision, int[] a) implements WatchLogRecord {}

  /**
   * The names that stop matching as a job takes effect. It is part of the entry that switches to
   * the job's generation, so no link can restore a match before its end has been recorded. A change
   * of a watch's targets records the matches that it ends in the same way.
   *
   * @param names for each watch, a bit for each name in its first list
   */
  record EndedByJob(Map<String, long[]> names) implements WatchLogRecord {}

  /** Sets {@link StoredWatch#expiredThroughMillis}. It needs {@link FeatureLevels#SECOND}. */
  record Expired(String id, long throughMillis) implements WatchLogRecord {}

  /** Has the stored links searched again for a watch. It needs {@link FeatureLevels#SECOND}. */
  record SearchAgain(String id) implements WatchLogRecord {}

  /**
   * Moves the first blocks of alerts from memory to the files that the nodes have of them, and
   * drops the alerts before the number {@code keepFrom}. It needs {@link FeatureLevels#THIRD}.
   */
  record AlertsRetained(long keepFrom, int movedBlocks) implements WatchLogRecord {}

  /** For each watch, the number up to which its webhook has accepted every alert. */
  record Delivered(Map<String, Long> through) implements WatchLogRecord {}
}
