package io.ringstream.watch;

import io.ringstream.api.Alert;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Checks one kind of watches on groups against a forest. It keeps no state, and commits nothing.
 */
public interface GroupCheck {
  /** The most alerts of one watch in one pass, which keeps a log entry small. */
  int MAX_NEWS = 250;

  /**
   * What a pass found for one watch.
   *
   * @param checkedThrough once the news are committed, no alert is due at this watermark; or -1
   * @param news for each name that alerts, its group at {@code watermark}
   * @param repeatInMillis when to check again even if the graph stays as it is, or {@link
   *     WatchLists#NEVER}
   */
  record Finding(
      StoredWatch watch,
      long checkedThrough,
      long watermark,
      Map<String, Alert.Group> news,
      List<Label> marks,
      boolean limited,
      long repeatInMillis) {}

  static Alert.Group groupOf(EntityLookup entity) {
    return new Alert.Group(entity.isKnown() ? entity.id().text() : null, entity.size());
  }

  boolean isFor(GroupRule rule);

  /** How long the forest is left alone after a pass that took that long. */
  long pauseMillis(long passMillis);

  /** Whether the pass left out a name that may not alert yet. */
  default boolean leftSomeOut(Finding finding) {
    return false;
  }

  /**
   * Makes one pass.
   *
   * @param mayRest false for a watch that must alert now, however recently it has
   * @param nowMillis the time of day
   */
  CompletableFuture<List<Finding>> run(
      List<StoredWatch> watches,
      Predicate<StoredWatch> mayRest,
      WatchLog.View view,
      long nowMillis);
}
