package io.ringstream.cli.send;

import io.ringstream.cli.send.Fingerprint.Sample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that 0.2.1 saved. It knew a file by two samples: its first bytes, and the last that
 * were sent. Those find the file once more, and the full hash is taken from the file then.
 *
 * @param rotated the states of earlier files that were still open
 */
record OldFollowState(
    OldPlace place,
    Place.@Nullable Layout layout,
    String header,
    long line,
    boolean mayBeginMidLine,
    List<OldFollowState> rotated,
    FollowState.@Nullable OpenBatch open) {
  static final int VERSION = 1;
  private static final int TAIL_BYTES = 1024;

  /** 0.2.1 did not record the names of the older rotations, but there may have been some. */
  private static final String LOWEST_NAME = " ";

  /**
   * @param bornMillis no file that was still to be sent was last modified before this
   * @param ends where the files ended that had been finished and closed
   */
  record OldPlace(Samples fingerprint, long bornMillis, List<End> ends) {}

  record End(Samples at, long millis) {}

  record Samples(long headOffset, int headBytes, String headHash, long offset, String tailHash) {
    Fingerprint convert() {
      int tailBytes = (int) Math.min(offset, TAIL_BYTES);
      var head = new Sample(headOffset, headBytes, headHash);
      var tail = new Sample(offset - tailBytes, tailBytes, tailHash);
      return offset == 0 ? Fingerprint.NOTHING : new Fingerprint(offset, "", List.of(head, tail));
    }
  }

  FollowState convert() {
    long sinceMillis = place.bornMillis();
    var places = new ArrayList<Place>();
    for (End end : place.ends()) {
      if (end.millis() >= sinceMillis && !end.at().tailHash().isEmpty()) {
        places.add(placeAt(end.at(), sinceMillis));
      }
    }
    for (OldFollowState earlier : rotated) {
      Samples sent = earlier.place.fingerprint();
      places.add(
          earlier.placeAt(sent, sent.offset() > 0 ? sinceMillis : earlier.place.bornMillis()));
    }
    places.add(placeAt(place.fingerprint(), sinceMillis));
    while (places.size() > 1 && !places.getLast().hasSentAny()) {
      places.removeLast();
    }
    return FollowState.at(places, "").with(open == null ? null : withoutMarker(open));
  }

  /** 0.2.1 put a line before CSV that had no header. A node would now take it for a bad row. */
  private static FollowState.OpenBatch withoutMarker(FollowState.OpenBatch batch) {
    Excerpt old = batch.excerpt();
    if (!old.header().matches("#(no|unknown)-header[a-z-]*\n")) {
      return batch;
    }
    byte[] rows = Arrays.copyOfRange(old.body(), old.header().length(), old.body().length);
    var excerpt = new Excerpt(rows, "", old.firstLine(), old.lastLine(), old.records(), old.end());
    return new FollowState.OpenBatch(
        batch.producer(), batch.sequence(), batch.token(), batch.madeMillis(), excerpt);
  }

  private Place placeAt(Samples sent, long sinceMillis) {
    var context = new Place.Context(layout, header, mayBeginMidLine);
    return Place.atStart(sinceMillis, LOWEST_NAME, 0).movedTo(sent.convert(), line, context);
  }
}
