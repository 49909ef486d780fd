package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.Stage;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.ring.protocol.TakeoverMessages.RefeedStage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds each stage that has a new host from the head's {@link StageLogs}. */
final class StageRefeeder {
  private static final Logger LOG = LoggerFactory.getLogger(StageRefeeder.class);

  /** A quiet ring needs so little that every head can spare it. */
  private static final long MIN_ROOM_BYTES = 64 << 10;

  private final RingContext context;
  private final RingSender sender;
  private final StageLogs logs;
  private ForestGeneration generation;
  private long metadataVersion;
  private long term = -1;
  private long termBeganMillis;
  private int unfinished;

  /** Every stage that got its host by this term is complete. */
  private long settledTerm;

  StageRefeeder(
      RingContext context,
      RingSender sender,
      StageLogs logs,
      ForestGeneration generation,
      long settledTerm) {
    this.context = context;
    this.sender = sender;
    this.logs = logs;
    this.generation = generation;
    this.settledTerm = settledTerm;
  }

  long settledTerm() {
    return settledTerm;
  }

  void update(ClusterMetadata metadata, ForestGeneration next) {
    generation = next;
    metadataVersion = metadata.version();
    RingAssignment ring = next.ring();
    logs.dropBefore(ring.firstStage());
    logs.fitInto(roomBytes(metadata));
    if (ring.term() > term) {
      term = ring.term();
      termBeganMillis = context.loop().nowMillis();
      int[] empty =
          ring.stageNumbers().filter(it -> ring.assignment(it).term() > settledTerm).toArray();
      unfinished = empty.length + 1;
      for (int stage : empty) {
        feed(stage, 0);
      }
      finishOne();
    }
  }

  /** The logs take the room of the stages that this node could host and does not. */
  private long roomBytes(ClusterMetadata metadata) {
    int self = context.endpoint().self();
    double stages = new ViewMemory(metadata).mainStagesPerNode();
    int heads = 0;
    for (ForestGeneration main : metadata.forests().mainGenerations()) {
      stages -= main.ring().stages().stream().filter(it -> it.host() == self).count();
      heads += main.head() == self ? 1 : 0;
    }
    long stageBytes = Stage.bytesOf(requireNonNull(generation.ring().homes()).stageCapacity());
    return Math.max(MIN_ROOM_BYTES, (long) (stages * stageBytes / Math.max(1, heads)));
  }

  private void feed(int stage, long offset) {
    if (!generation.ring().has(stage)) {
      finishOne();
      return;
    }
    if (stage < logs.firstStage()) {
      sender.reportFailure(RpcException.NOBODY);
      return;
    }
    StageLogs.Page page = logs.read(stage, offset);
    int host = generation.ring().assignment(stage).host();
    sender.send(
        host,
        new RefeedStage(
            generation.ringEpochId(),
            metadataVersion,
            term,
            stage,
            page.inputs(),
            page.isLast(),
            page.resume()),
        _ -> {
          if (!page.isLast()) {
            feed(stage, page.end());
          } else {
            LOG.info(
                "Node {} has taken over stage {} from {} bytes, in {} ms",
                host,
                stage,
                page.end(),
                context.loop().nowMillis() - termBeganMillis);
            finishOne();
          }
        });
  }

  private void finishOne() {
    if (--unfinished == 0) {
      settledTerm = term;
    }
  }
}
