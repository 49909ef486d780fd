package io.ringstream.ring.stage;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.forest.Stage;
import io.ringstream.forest.StageStats;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.ring.protocol.TakeoverMessages.RefeedStage;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.ring.protocol.TakeoverMessages.StageDescription;
import io.ringstream.ring.protocol.TakeoverMessages.StageInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a stage on its host during one ring epoch: it passes incoming messages through the stage in
 * order, and forwards them.
 */
public final class StageRunner {
  private static final Logger LOG = LoggerFactory.getLogger(StageRunner.class);

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private final int index;
  private final Stage stage;
  private final StageBuilder builder;
  private final StageExporter exporter;
  private final RingSender sender;
  private final TreeMap<Long, RingMessage> inbox = new TreeMap<>();
  private final Deque<RingMessage> outbox = new ArrayDeque<>();
  private RingAssignment ring;
  private long metadataVersion;
  private State state;

  /** The sequence is unknown until the ring message arrives that opens this stage in a term. */
  private long nextSequence = -1;

  private boolean workIsQueued;
  private boolean hasSentOn;

  private enum State {
    /** It has replaced another host, and waits for the rest of the head's log. */
    REFEEDING,
    RUNNING,
    /** The stage's journal is damaged, so another host must take over. */
    DAMAGED,
    CLOSED
  }

  StageRunner(RingContext context, ForestGeneration generation, int index, Stage stage) {
    this.context = context;
    this.ringEpoch = generation.ringEpochId();
    this.ring = generation.ring();
    this.state = ring.assignment(index).term() > 0 ? State.REFEEDING : State.RUNNING;
    this.builder = new StageBuilder(stage);
    this.index = index;
    this.stage = stage;
    this.exporter =
        new StageExporter(context, generation, index, stage, () -> workIsQueued, this::damaged);
    this.sender = new RingSender(context, generation);
  }

  RingEpochId ringEpoch() {
    return ringEpoch;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** The stage, if it is complete and its journal can be trusted. */
  public Optional<Stage> stage() {
    return state == State.RUNNING ? Optional.of(stage) : Optional.empty();
  }

  public long term() {
    return ring.term();
  }

  /** Takes each version of the metadata. A new term ends all messages of the last. */
  public void update(RingAssignment next, long version) {
    RingAssignment before = ring;
    ring = next;
    metadataVersion = version;
    if (next.term() > before.term()) {
      sender.enterTerm(next.term());
      inbox.clear();
      outbox.clear();
      nextSequence = -1;
      hasSentOn = false;
      if (!next.head().equals(before.head())) {
        builder.dropParts();
      }
      if (state == State.DAMAGED) {
        sender.reportLoss(context.endpoint().self());
      }
    }
    forward();
  }

  public void refeed(RefeedStage page) {
    if (state != State.REFEEDING) {
      return;
    }
    page.inputs().forEach(input -> builder.apply(CborCodec.decode(input, StageInput.class), null));
    if (page.isLast()) {
      builder.resumeAt(page.resume());
      state = State.RUNNING;
      queueWork();
    }
  }

  /** Whether links before those positions are known to be on their way to this stage. */
  public boolean awaitsLinksBefore(long[] positions) {
    ResumePoint applied = builder.resume();
    return !stage.isSealed() && applied != null && !applied.point().hasReached(positions);
  }

  public StageDescription describe() {
    return new StageDescription(
        stage().map(Stage::stats).orElse(null), stage.isSealed(), builder.resume());
  }

  /** The head's window bounds how many can wait here. */
  public void receive(RingMessage ringMessage) {
    nextSequence = ringMessage.opens() ? ringMessage.sequence() : nextSequence;
    inbox.put(ringMessage.sequence(), ringMessage);
    queueWork();
  }

  public void damaged(String how) {
    if (state == State.RUNNING) {
      LOG.warn("Stage {} must be fed again: {}", index, how);
      state = State.DAMAGED;
      // This disk may fail the next journal too, so another node should take the stage.
      sender.reportLoss(context.endpoint().self());
    }
  }

  public void contradicted(String what) {
    sender.reportContradiction(what);
  }

  /** Whether the stage waits for room on the disk. */
  boolean isPaused() {
    return exporter.lacksRoom();
  }

  /** Exports a sealed stage's files for the replicas to fetch. */
  void tick() {
    if (state == State.RUNNING && stage.isSealed()) {
      exporter.ensureExported();
    }
  }

  void close() {
    state = State.CLOSED;
    exporter.close();
    sender.close();
    stage.close();
  }

  /** Forwards the messages that wait for the next stage, if the metadata has one by now. */
  private void forward() {
    while (!isClosed() && ring.has(index + 1) && !outbox.isEmpty()) {
      RingMessage ringMessage = outbox.remove().sentUnder(metadataVersion, !hasSentOn);
      hasSentOn = true;
      sender.send(ring.assignment(index + 1).host(), ringMessage);
    }
  }

  /**
   * Handles one message per task, with one task in the loop's queue at a time. The node's other
   * stages then wait for one message, and not for the whole inbox.
   */
  private void queueWork() {
    if (!workIsQueued && inbox.containsKey(nextSequence)) {
      workIsQueued = true;
      context.loop().execute(this::work);
    }
  }

  private void work() {
    workIsQueued = false;
    RingMessage ringMessage = state == State.RUNNING ? inbox.get(nextSequence) : null;
    if (ringMessage != null) {
      inbox.remove(nextSequence++);
      handle(ringMessage);
    }
  }

  private void handle(RingMessage ringMessage) {
    checkState(
        ringMessage.ringEpoch().equals(ringEpoch)
            && ringMessage.firstStage() + ringMessage.allStats().size() == index,
        "ring message %s has not passed each stage before stage %s once",
        ringMessage.sequence(),
        index);
    boolean relabels = builder.wasSealedBefore(ringMessage.sequence());
    boolean seals = index < ringMessage.sealsBefore();
    var onward = new ArrayList<byte[]>();
    GroupSizeHistogram.SnapshotPoint moment = null;
    if (relabels) {
      ringMessage.bundles().forEach(window -> onward.add(stage.passWindow(window).orElseThrow()));
    } else {
      var input =
          new StageInput(
              ringMessage.sequence(),
              ringMessage.bundles(),
              ringMessage.isPart(),
              seals,
              ringMessage.wantsHistogram() && !seals);
      moment = builder.apply(input, ringMessage.resume());
    }
    List<EntityLookup> entityLookups =
        ringMessage.entityLookups().stream().map(stage::pass).toList();
    List<StageStats> allStats =
        Stream.concat(ringMessage.allStats().stream(), Stream.of(stage.stats())).toList();
    if (relabels || seals) {
      outbox.add(ringMessage.after(onward, entityLookups, allStats));
      forward();
    } else {
      sender.send(
          ring.head().host(),
          new RingResult(
              ringEpoch,
              ringMessage.sequence(),
              entityLookups,
              moment,
              allStats,
              term(),
              bundlesForLog(ringMessage)));
    }
    queueWork();
  }

  /** The head still has the bundles of a message that has passed no sealed stage. */
  private static List<byte[]> bundlesForLog(RingMessage built) {
    boolean mayBeLogged = built.isPart() || built.resume() != null;
    return mayBeLogged && !built.allStats().isEmpty() ? built.bundles() : List.of();
  }
}
