package io.ringstream.admin.restore;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Holds;
import io.ringstream.api.Refusal;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sets the holds of a backup. In doubt, a hold keeps more links and never fewer. */
record HoldRestore(
    RestoreTarget cluster, RestoreHistory history, boolean resumes, Consumer<String> notes) {
  /** Returns whether all are set as they were. */
  boolean run(String backup, Backup point) {
    var taggingHold = TaggingHold.of(backup, point);
    boolean all = restoreHolds(point.holds(), taggingHold.id());
    return taggingHold.set(cluster, notes) && all;
  }

  /**
   * Never replaces a hold of the cluster's own, which may be the newer and the stronger one. One
   * that was lifted is set again, since it may have been lifted for that, and this loses nothing.
   */
  private boolean restoreHolds(Map<String, String> holds, String taggingHold) {
    var missing = new TreeMap<>(holds);
    for (Map.Entry<String, Holds.Hold> own : cluster.holds().holds().entrySet()) {
      String id = own.getKey();
      String keep = missing.remove(id);
      if (keep == null && !id.equals(taggingHold)) {
        notes.accept("This cluster has the hold " + id + ", which the backup lacks. It stays.");
      } else if (keep != null && !keep.equals(own.getValue().keep())) {
        String difference =
            "This cluster's hold %s keeps %s, and the backup's keeps %s."
                .formatted(id, own.getValue().keep(), keep);
        if (!resumes) {
          throw new Refusal(
              Code.CONFLICT,
              difference + " Lift it to get the backup's, or add --resume to keep this one.");
        }
        notes.accept(difference + " This cluster's stays.");
      }
    }
    boolean all = true;
    for (Map.Entry<String, String> hold : missing.entrySet()) {
      if (history.hasLiftedHold(hold.getKey())) {
        notes.accept("The hold " + hold.getKey() + " had been lifted, and is set again.");
      }
      all &= restoreHold(hold.getKey(), hold.getValue());
    }
    return all;
  }

  /** A hold that no longer compiles, or no longer fits, spares every link instead. */
  private boolean restoreHold(String id, String keep) {
    try {
      cluster.setHold(id, keep);
      return true;
    } catch (Refusal refusal) {
      if (refusal.code() != Code.INVALID_PREDICATE && refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      keepEverything(id);
      notes.accept(
          "The hold %s keeps every link until you set it again. It was %s. %s"
              .formatted(id, keep, refusal.detail()));
      return false;
    }
  }

  private void keepEverything(String id) {
    try {
      cluster.setHold(id, "true");
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      throw new Refusal(
          Code.CONFLICT,
          "There is no room for the hold %s. Lift a hold that the backup lacks, or set a long one to true, and add --resume."
              .formatted(id));
    }
  }
}
