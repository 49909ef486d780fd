package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Extend;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.Census;
import io.ringstream.forest.Sighting;
import io.ringstream.forest.Stage;
import io.ringstream.forest.Tally;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.plan.RingLayout;
import io.ringstream.ring.RingMessages.Parcel;
import io.ringstream.ring.RingMessages.Returned;
import io.ringstream.ring.RingMessages.Waiting;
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

/** A stage on its host in one layout: parcels come in, pass through it in order, and go on. */
final class StageRunner {
  private static final Logger LOG = LoggerFactory.getLogger(StageRunner.class);

  private final Site site;
  private final LayoutId layout;
  private final int head;
  private final int index;
  private final Stage stage;
  private final StageExporter exporter;
  private final ParcelSender sender;
  private final TreeMap<Long, Parcel> inbox = new TreeMap<>();
  private final Deque<Parcel> outbox = new ArrayDeque<>();
  private State state = State.LOADING;
  private @Nullable Bundle spent;

  /** Unknown until the parcel arrives that opens this stage. */
  private long nextSequence = -1;

  private boolean workIsQueued;
  private boolean hasSentOn;
  private boolean hasAskedForSuccessor;

  private enum State {
    LOADING,
    RUNNING,
    /** Its journal is damaged. The next layout loads the stage again, from a sound replica. */
    DAMAGED,
    CLOSED
  }

  StageRunner(Site site, Generation generation, int index, Stage stage) {
    this.site = site;
    this.layout = generation.layoutId();
    this.head = generation.head();
    this.index = index;
    this.stage = stage;
    this.exporter =
        new StageExporter(site, generation, index, stage, () -> workIsQueued, this::damaged);
    this.sender = new ParcelSender(site, layout);
  }

  LayoutId layout() {
    return layout;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** The stage, if it has loaded and its journal can be trusted. */
  Optional<Stage> stage() {
    return state == State.RUNNING ? Optional.of(stage) : Optional.empty();
  }

  void loaded(boolean sealed) {
    stage.setSealed(sealed);
    state = State.RUNNING;
    queueWork();
  }

  /** The head's window bounds how many can wait here. */
  void receive(Parcel parcel) {
    nextSequence = parcel.opens() ? parcel.sequence() : nextSequence;
    inbox.put(parcel.sequence(), parcel);
    queueWork();
  }

  void damaged(String how) {
    if (state == State.RUNNING) {
      LOG.warn("Stage {} must be loaded again: {}", index, how);
      state = State.DAMAGED;
      sender.reportFailure(PeerFailure.NOBODY);
    }
  }

  /** Sees to it that a sealed stage's files are there for the replicas to fetch. */
  void export() {
    if (state == State.RUNNING && stage.isSealed()) {
      exporter.ensureExported();
    }
  }

  /** Ends this runner, and returns its stage for the caller to use again or close. */
  Stage close() {
    state = State.CLOSED;
    exporter.close();
    sender.close();
    return stage;
  }

  /** Sends on what waits for the next stage, if the plan has one by now. */
  void forward() {
    Plan plan = site.briefing().plan();
    RingLayout ring = plan.generation(layout).map(Generation::ring).orElse(RingLayout.NONE);
    while (!isClosed() && ring.has(index + 1) && !outbox.isEmpty()) {
      Parcel parcel = outbox.remove().sentUnder(plan.version(), !hasSentOn);
      hasSentOn = true;
      sender.send(ring.post(index + 1).host(), parcel);
    }
  }

  /**
   * Handles one parcel a turn, with one turn in the loop's queue at a time. Followers and the
   * node's other stages then wait for one parcel, and not for all in the inbox.
   */
  private void queueWork() {
    if (!workIsQueued && inbox.containsKey(nextSequence)) {
      workIsQueued = true;
      site.loop().execute(this::work);
    }
  }

  private void work() {
    workIsQueued = false;
    Parcel parcel = state == State.RUNNING ? inbox.remove(nextSequence) : null;
    if (parcel == null) {
      return;
    }
    nextSequence++;
    List<byte[]> onward = pass(parcel.bundles());
    List<Sighting> sightings = parcel.sightings().stream().map(stage::pass).toList();
    List<Tally> tallies =
        Stream.concat(parcel.tallies().stream(), Stream.of(stage.tally())).toList();
    if (stage.isSealed()) {
      passOn(parcel.after(onward, sightings, tallies));
    } else {
      Census.Moment moment = parcel.wantsCensus() ? stage.mark() : null;
      sender.send(head, new Returned(layout, parcel.sequence(), sightings, moment, tallies));
    }
    queueWork();
  }

  private List<byte[]> pass(List<byte[]> bundles) {
    var onward = new ArrayList<byte[]>();
    for (byte[] bytes : bundles) {
      Bundle bundle = spent == null ? Bundle.decode(bytes) : Bundle.decode(bytes, spent);
      spent = bundle;
      stage.pass(bundle);
      if (bundle.links() > 0) {
        onward.add(bundle.encode());
      }
    }
    return onward;
  }

  /**
   * If the ring is at its greatest length, no stage can open until an earlier one has retired. The
   * head must hear of the waiting parcels for that to happen, or the ring would wait for itself.
   */
  private void passOn(Parcel parcel) {
    outbox.add(parcel);
    forward();
    if (outbox.isEmpty()) {
      return;
    }
    sender.send(head, new Waiting(layout, parcel.sequence(), parcel.tallies()));
    if (!hasAskedForSuccessor) {
      hasAskedForSuccessor = true;
      site.insist(new Extend(layout, index + 1), () -> !isClosed(), _ -> {});
    }
  }
}
