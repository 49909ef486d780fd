package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.ring.protocol.TakeoverMessages.DescribeStage;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.ring.protocol.TakeoverMessages.StageDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds out where a new head goes on. Every stage replies only once it refuses the last head, so no
 * answer has seen more than the replies show, and none will.
 */
public final class HeadTakeover {
  private final RingSender sender;
  private final long term;
  private boolean closed;

  /**
   * Where the ring stands.
   *
   * @param point it has the statistics of all stages up to the builder
   * @param eraEnds the checkpoints at the ends of the eras that have yet to retire
   */
  public record Standing(ResumePoint resume, RingCheckpoint point, List<RingCheckpoint> eraEnds) {}

  /** If the stages do not show where to go on, it asks for a new ring epoch. */
  public HeadTakeover(
      RingContext context,
      ForestGeneration generation,
      long metadataVersion,
      Consumer<Standing> onFound) {
    RingAssignment ring = generation.ring();
    this.term = ring.term();
    this.sender = new RingSender(context, generation);
    var replies = new ArrayList<CompletableFuture<StageDescription>>();
    for (int stage : ring.stageNumbers().toArray()) {
      var reply = new CompletableFuture<StageDescription>();
      var ask = new DescribeStage(generation.ringEpochId(), metadataVersion, term, stage);
      sender.send(ring.assignment(stage).host(), ask, reply::complete);
      replies.add(reply);
    }
    Futures.all(replies)
        .thenAccept(
            stages ->
                context
                    .loop()
                    .execute(
                        () -> {
                          if (!closed) {
                            standing(generation, stages)
                                .ifPresentOrElse(
                                    onFound, () -> sender.reportFailure(RpcException.NOBODY));
                          }
                        }));
  }

  public long term() {
    return term;
  }

  public void close() {
    closed = true;
    sender.close();
  }

  /** Empty if a stage is incomplete, or lacks a message that a later stage has had. */
  static Optional<Standing> standing(ForestGeneration generation, List<StageDescription> stages) {
    int first = generation.ring().firstStage();
    int sealed = (int) stages.stream().takeWhile(StageDescription::isSealed).count();
    if (sealed == stages.size()
        || stages.stream().anyMatch(stage -> stage.stats() == null)
        || stages.stream().skip(sealed + 1L).anyMatch(stage -> stage.resume() != null)) {
      return Optional.empty();
    }
    ResumePoint resume = stages.get(sealed).resume();
    resume = resume == null && sealed > 0 ? stages.get(sealed - 1).resume() : resume;
    if (resume == null) {
      return Optional.empty();
    }
    RingCheckpoint point =
        resume
            .point()
            .withStages(
                stages.subList(resume.point().firstStage() - first, sealed + 1).stream()
                    .map(stage -> requireNonNull(stage.stats()))
                    .toList());
    var eraEnds = new ArrayList<RingCheckpoint>();
    for (int era = generation.directory().retired(); era < first + sealed; era++) {
      RingCheckpoint end = requireNonNull(stages.get(era - first).resume()).point();
      eraEnds.add(end.startingAfter(point.startingAt(era + 1).retired()));
    }
    return Optional.of(new Standing(resume, point, eraEnds));
  }
}
