package io.ringstream.gateway.pipeline;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.admission.AdaptiveIngestWindow;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.admission.GatewayLimits;
import io.ringstream.gateway.request.RawBody;
import io.ringstream.gateway.request.RequestDeadline;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.ParsedBody;
import io.ringstream.ingest.format.RealmNames;
import io.ringstream.model.Batch;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Queues each body for a parser, and saves its batch, whatever protocol brought it. Senders take
 * turns in the queue. {@link AdmissionControl} bounds its bytes, and each body's {@link
 * RequestDeadline} bounds its wait.
 */
public final class IngestPipeline implements AutoCloseable {
  /** The cluster's result must reach the event loop before the request times out there. */
  private static final long REPLY_MARGIN_MILLIS = 500;

  private static final ThreadLocal<BodyParser> READER = ThreadLocal.withInitial(BodyParser::new);

  private final ClusterApi cluster;
  private final AdaptiveIngestWindow ingestWindow = new AdaptiveIngestWindow();
  private final ParserPool parsers;

  /** The last bodies that took too long, by token and size. */
  private final Queue<String> tooSlow = Queues.synchronizedQueue(EvictingQueue.create(256));

  public IngestPipeline(ClusterApi cluster, int parserThreads) {
    this.cluster = cluster;
    this.parsers = new ParserPool(parserThreads, ingestWindow);
  }

  public CompletableFuture<Receipt> save(Submission batch) {
    ParseTask job = new ParseTask(batch);
    parsers.add(job, batch.deferrable());
    return job.receipt;
  }

  @Override
  public void close() {
    parsers.close();
  }

  private final class ParseTask implements ParserPool.Task {
    private final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
    private final Submission batch;
    private final RequestDeadline deadline;
    private final ClientKey sender;
    private final RawBody raw;
    private final int rawBytes;
    private final AdmissionControl.Claim claim;
    private boolean hasHeadStart;
    private long packedBytes;
    private long cpuMillis;

    ParseTask(Submission batch) {
      this.batch = batch;
      deadline = batch.deadline();
      sender = batch.sender();
      raw = batch.raw();
      rawBytes = raw.heldBytes();
      claim = batch.claim();
    }

    @Override
    public ClientKey sender() {
      return sender;
    }

    @Override
    public long weight() {
      return rawBytes;
    }

    @Override
    public OptionalLong firstTryMillis() {
      return hasHeadStart ? OptionalLong.of(Long.MIN_VALUE) : claim.firstTryMillis();
    }

    @Override
    public void giveHeadStart() {
      hasHeadStart = true;
      batch.attempt().giveHeadStart();
    }

    @Override
    public boolean hasHeadStart() {
      return hasHeadStart;
    }

    @Override
    public boolean isOverdue() {
      return deadline.isTooLateToParse();
    }

    @Override
    public void turnAway() {
      receipt.completeExceptionally(
          new Refusal(
              Code.BACKPRESSURE,
              "Links arrive faster than this node can read them. Send them again."));
    }

    @Override
    public long start() {
      if (isOverdue()) {
        turnAway();
      } else {
        Futures.relay(
            CompletableFuture.supplyAsync(this::parse, Runnable::run)
                .thenCompose(this::nameAndSave),
            receipt);
      }
      return cpuMillis;
    }

    private boolean wasTooSlowBefore() {
      String body = sender.token() + " " + rawBytes;
      boolean known = tooSlow.contains(body);
      tooSlow.add(body);
      return known;
    }

    private ParsedBody parse() {
      var timer =
          new ParseTimer(
              deadline::leftMillis, GatewayLimits.USUAL_REPLY_MILLIS, this::wasTooSlowBefore);
      try (raw) {
        return READER
            .get()
            .read(
                raw, batch.encoding(), batch.reading(), this::countPacked, timer::requireTimeLeft);
      } finally {
        cpuMillis = timer.cpuMillis();
        claim.shrinkTo(packedBytes);
      }
    }

    /** Chunks move into the room that the raw body leaves, so most parses never ask for more. */
    private void countPacked(long bytes) {
      packedBytes += bytes;
      claim.growTo(raw.heldBytes() + packedBytes);
    }

    private CompletableFuture<Receipt> nameAndSave(ParsedBody body) {
      if (body.newRealms().isEmpty()) {
        return save(body);
      }
      return new RealmReservation(
              cluster.realms(), sender.token(), () -> deadline.leftMillis() - REPLY_MARGIN_MILLIS)
          .around(
              body.newRealms(),
              table ->
                  CompletableFuture.supplyAsync(
                          () -> RealmNames.rename(body, table, this::countPacked), parsers)
                      .thenCompose(this::save));
    }

    private CompletableFuture<Receipt> save(ParsedBody body) {
      String producer = batch.producer();
      Batch.Origin origin =
          producer == null
              ? null
              : Batch.Origin.of(sender.token(), producer, batch.sequence(), body.hash());
      CompletableFuture<Long> saved =
          cluster
              .links()
              .save(
                  new Batch(
                      origin,
                      sender,
                      body.chunks(),
                      batch.deferrable(),
                      batch.attempt().waitedMillis()),
                  deadline.leftMillis() - REPLY_MARGIN_MILLIS);
      ingestWindow.sent(rawBytes);
      return saved
          .whenComplete(
              (_, failure) ->
                  ingestWindow.ended(
                      rawBytes,
                      failure != null
                          && RpcException.cause(failure) instanceof Refusal refusal
                          && refusal.code() == Code.BACKPRESSURE))
          .thenApply(
              watermark ->
                  new Receipt(
                      watermark,
                      body.links(),
                      body.skipped(),
                      body.firstProblems(),
                      body.warnings()));
    }
  }
}
