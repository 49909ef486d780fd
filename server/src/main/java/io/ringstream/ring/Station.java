package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.control.ControlMessages.Extend;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.Census;
import io.ringstream.forest.Sighting;
import io.ringstream.forest.Stage;
import io.ringstream.forest.Tally;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.ring.RingMessages.Overflow;
import io.ringstream.ring.RingMessages.Parcel;
import io.ringstream.ring.RingMessages.Returned;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A stage at its post in one layout: parcels come in, pass through it in order, and go on. */
final class Station {
  private static final Logger LOG = LoggerFactory.getLogger(Station.class);
  private static final long HOP_MILLIS = 120_000;

  private final Site site;
  private final LayoutId layout;
  private final int index;
  private final Stage stage;
  private final TreeMap<Long, Parcel> inbox = new TreeMap<>();
  private final Deque<Parcel> outbox = new ArrayDeque<>();
  private @Nullable Bundle spent;
  private long nextTurn;
  private long forwarded;
  private boolean loaded;
  private boolean called;
  private boolean extending;
  private boolean damaged;
  private boolean broken;
  private boolean closed;

  Station(Site site, LayoutId layout, int index, Stage stage) {
    this.site = site;
    this.layout = layout;
    this.index = index;
    this.stage = stage;
  }

  LayoutId layout() {
    return layout;
  }

  boolean isClosed() {
    return closed;
  }

  /** The stage, if it has loaded and its journal can be trusted. */
  Optional<Stage> stage() {
    return loaded && !damaged && !closed ? Optional.of(stage) : Optional.empty();
  }

  void loaded(boolean sealed) {
    stage.setSealed(sealed);
    loaded = true;
    callForWork();
  }

  /** The head's window bounds how many can wait here. */
  void receive(Parcel parcel) {
    inbox.put(parcel.turn(), parcel);
    callForWork();
  }

  /** The next layout loads the stage again, and takes what is damaged from a keeper. */
  void damaged(RuntimeException how) {
    if (!damaged) {
      LOG.warn("Stage {} must be loaded again: {}", index, how.getMessage());
      damaged = true;
      broken(PeerFailure.NOBODY);
    }
  }

  /** Ends this station, and returns its stage for the caller to use again or close. */
  Stage close() {
    closed = true;
    return stage;
  }

  /** Sends on what waits for the next stage, if the plan has one by now. */
  void forward() {
    Plan plan = site.briefing().plan();
    Generation generation = plan.generation(layout).orElse(null);
    if (closed || generation == null || outbox.isEmpty()) {
      return;
    }
    if (index + 1 >= generation.posts().size()) {
      extend(generation);
      return;
    }
    while (!outbox.isEmpty()) {
      Parcel parcel = outbox.remove();
      hop(
          generation.posts().get(index + 1).host(),
          new Parcel(
              layout,
              plan.version(),
              parcel.sequence(),
              forwarded++,
              parcel.bundles(),
              parcel.sightings(),
              parcel.census(),
              parcel.tallies()));
    }
  }

  /**
   * One parcel a turn, and one turn in the loop's queue at a time. Keepers, and the node's other
   * stage, then wait for a parcel and not for all in the inbox.
   */
  private void callForWork() {
    if (!called && inbox.containsKey(nextTurn)) {
      called = true;
      site.loop().execute(this::work);
    }
  }

  private void work() {
    called = false;
    Parcel parcel = loaded && !closed && !broken ? inbox.remove(nextTurn) : null;
    if (parcel == null) {
      return;
    }
    nextTurn++;
    var onward = new ArrayList<byte[]>();
    for (byte[] bytes : parcel.bundles()) {
      Bundle bundle = spent == null ? Bundle.decode(bytes) : Bundle.decode(bytes, spent);
      spent = bundle;
      stage.pass(bundle);
      if (bundle.links() > 0) {
        onward.add(bundle.encode());
      }
    }
    List<Sighting> sightings = parcel.sightings().stream().map(stage::pass).toList();
    Census census = parcel.census() == null ? null : stage.pass(parcel.census());
    List<Tally> tallies =
        Stream.concat(parcel.tallies().stream(), Stream.of(stage.tally())).toList();
    if (stage.isSealed()) {
      outbox.add(new Parcel(layout, 0, parcel.sequence(), 0, onward, sightings, census, tallies));
      forward();
    } else {
      site.briefing()
          .plan()
          .generation(layout)
          .ifPresent(
              ring ->
                  hop(
                      ring.head(),
                      new Returned(layout, parcel.sequence(), sightings, census, tallies)));
    }
    callForWork();
  }

  private void extend(Generation generation) {
    if (!extending) {
      extending = true;
      site.insist(
          new Extend(layout, index + 1),
          () -> !closed,
          reply -> {
            if (!reply.hasRoom()) {
              hop(generation.head(), new Overflow(layout));
            }
          });
    }
  }

  /** Nothing is sent twice. If a hop fails, the whole ring goes back to its last checkpoint. */
  private void hop(int node, Request<Request.Done> message) {
    site.endpoint()
        .peers()
        .call(node, message, HOP_MILLIS)
        .exceptionally(
            _ -> {
              site.loop().execute(() -> broken(node));
              return Request.Done.DONE;
            });
  }

  private void broken(int suspect) {
    if (!broken) {
      broken = true;
      site.insist(new Broken(layout, suspect), () -> !closed, _ -> {});
    }
  }
}
