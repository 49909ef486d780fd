package io.ringstream.controller.job;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.LiftHold;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.StoredHold;
import io.ringstream.service.Author;
import java.util.List;
import java.util.TreeMap;

/** Sets and lifts holds. */
public final class HoldUpdater {
  // Every cut carries all holds, and must still fit a log entry.
  static final int MAX_HOLDS = 64;
  private static final int MAX_TOTAL_BYTES = 256 << 10;

  private HoldUpdater() {}

  /**
   * A cut that is under way was submitted without this hold, so the same round cancels it, unless
   * it is the upgrade's rebuild. A hold that is set again as it stands only ends its doubt.
   */
  public static void set(NextControllerState pendingState, SetHold request) {
    ClusterMetadata metadata = pendingState.metadata();
    StoredHold known = metadata.retention().holds().get(request.id());
    if (known != null && known.keep().equals(request.keep())) {
      if (confirms(pendingState, request)) {
        var holds = new TreeMap<>(metadata.retention().holds());
        holds.put(request.id(), known.confirmed(request.by(), request.atMillis()));
        pendingState.revise(metadata.withHolds(holds));
      }
      return;
    } else if (known != null) {
      requireRevision(request.id(), request.author());
    }
    List<JobRecord> cuts = new JobQueue(metadata).unfinishedCuts();
    List<String> ids = cuts.stream().map(cut -> cut.spec().id()).toList();
    var holds = new TreeMap<>(metadata.retention().holds());
    holds.put(
        request.id(),
        new StoredHold(request.keep(), request.bytes(), request.by(), request.atMillis(), ids));
    if (holds.size() > MAX_HOLDS
        || holds.values().stream().mapToLong(StoredHold::bytes).sum() > MAX_TOTAL_BYTES) {
      throw new Refusal(
          Code.CONFLICT,
          "With this one, the holds would be too many or too long. Lift one, or tag the links and hold the tag.");
    }
    // Holds have space of their own in the metadata, so that queued jobs cannot prevent setting
    // one.
    pendingState.reviseUrgently(metadata.withHolds(holds));
    cuts.forEach(cut -> JobScheduler.end(pendingState, cut, new JobRecord.Cancelled(request.id())));
  }

  /** Whether the request ends the doubt of the hold that it sets. */
  public static boolean confirms(NextControllerState pendingState, SetHold request) {
    ClusterMetadata metadata = pendingState.metadata();
    StoredHold known = metadata.retention().holds().get(request.id());
    return known != null
        && known.atLevel(metadata.featureLevel()).doubt() != null
        && DoubtfulLinks.areConfirmedBy(request.author(), pendingState);
  }

  public static void lift(NextControllerState pendingState, LiftHold request) {
    var holds = new TreeMap<>(pendingState.metadata().retention().holds());
    if (holds.remove(request.id()) != null) {
      requireRevision(request.id(), request.author());
      pendingState.revise(pendingState.metadata().withHolds(holds));
    }
  }

  private static void requireRevision(String id, Author author) {
    author.requireRevision(
        "The hold " + id + " is in force. To lift or change it", "/v1/holds/" + id);
  }
}
