package io.ringstream.ring.protocol;

import io.ringstream.controller.protocol.ControllerMessages.ReportContradiction;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends the messages of one ring epoch. Nothing is sent twice in a term: if a message may have been
 * lost, the controller begins a new one. A receiver acknowledges a message when it arrives, so a
 * stage that is slow or still loading never looks like a failure.
 */
public final class RingSender {
  private static final long TIMEOUT_MILLIS = 20_000;

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private long term;
  private boolean hasAskedForTerm;
  private boolean hasAskedForEpoch;
  private boolean hasReportedContradiction;
  private boolean closed;

  public RingSender(RingContext context, ForestGeneration generation) {
    this.context = context;
    this.ringEpoch = generation.ringEpochId();
    this.term = generation.ring().term();
  }

  public void enterTerm(long next) {
    hasAskedForTerm &= next == term;
    term = next;
  }

  public void send(int node, RpcRequest<RpcRequest.Done> message) {
    call(node, message);
  }

  /** The reply is dropped if the term has ended meanwhile. */
  public <R> void send(int node, RpcRequest<R> message, Consumer<R> onReply) {
    long sentIn = term;
    context
        .loop()
        .when(
            call(node, message),
            reply -> {
              if (!closed && sentIn == term) {
                onReply.accept(reply);
              }
            },
            _ -> {});
  }

  /** Asks for a new ring epoch. */
  public void reportFailure(int suspect) {
    if (!hasAskedForEpoch) {
      hasAskedForEpoch = true;
      var report = new ReportRingFailure(ringEpoch, suspect, RpcException.NOBODY, term, false);
      context.retry(report, () -> !closed, _ -> {});
    }
  }

  /** Asks for a new term, in which other nodes take over from the suspect. */
  public void reportLoss(int suspect) {
    reportLoss(term, suspect, RpcException.NOBODY);
  }

  /**
   * Asks for the generation to be built again, even after this ring epoch. Below feature level 4
   * the finalize does that.
   */
  public void reportContradiction(String what) {
    MetadataCache known = context.metadataCache();
    if (!hasReportedContradiction && known.metadata().featureLevel() >= FeatureLevels.FOURTH) {
      hasReportedContradiction = true;
      long generation = ringEpoch.generation();
      context.retry(
          new ReportContradiction(generation, what),
          () -> known.metadata().forests().generation(generation).isPresent(),
          _ -> {});
    }
  }

  public void close() {
    closed = true;
  }

  private <R> CompletableFuture<R> call(int node, RpcRequest<R> message) {
    long sentMillis = context.loop().nowMillis();
    long sentIn = term;
    var reply = context.endpoint().peers().call(node, message, TIMEOUT_MILLIS);
    reply.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            // A connection that falls silent fails its calls much sooner.
            boolean wasSlow = context.loop().nowMillis() - sentMillis >= TIMEOUT_MILLIS;
            int slowSender = wasSlow ? context.endpoint().self() : RpcException.NOBODY;
            context.loop().execute(() -> reportLoss(sentIn, node, slowSender));
          }
        });
    return reply;
  }

  private void reportLoss(long lostIn, int suspect, int slowSender) {
    if (lostIn == term && !hasAskedForTerm) {
      hasAskedForTerm = true;
      boolean hasTerms = context.metadataCache().metadata().featureLevel() >= FeatureLevels.THIRD;
      var report = new ReportRingFailure(ringEpoch, suspect, slowSender, term, hasTerms);
      context.retry(report, () -> !closed && lostIn == term, _ -> {});
    }
  }
}
