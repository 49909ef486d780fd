package io.ringstream.gateway.pipeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Preview;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.admission.AdaptiveIngestWindow;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.admission.GatewayLimits;
import io.ringstream.gateway.request.RawBody;
import io.ringstream.gateway.request.RequestDeadline;
import io.ringstream.ingest.format.AgentBody;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.ParsedBody;
import io.ringstream.ingest.format.RealmNames;
import io.ringstream.model.Batch;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.Spelling;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Queues each body for a parser, and saves its batch, whatever protocol brought it. Senders take
 * turns in the queue. {@link AdmissionControl} bounds its bytes, and each body's {@link
 * RequestDeadline} bounds its wait.
 */
public final class IngestPipeline implements AutoCloseable {
  /** The cluster's result must reach the event loop before the request times out there. */
  private static final long REPLY_MARGIN_MILLIS = 500;

  private static final String RECALLED_WARNING =
      "This batch was saved before its format, mapping or token changed, so its links are not counted in this reply.";

  private static final ThreadLocal<BodyParser> READER = ThreadLocal.withInitial(BodyParser::new);

  private final ClusterApi cluster;
  private final AdaptiveIngestWindow ingestWindow = new AdaptiveIngestWindow();
  private final ParserPool parsers;

  /** The last bodies that took too long, by token and size. */
  private final Queue<String> tooSlow = Queues.synchronizedQueue(EvictingQueue.create(256));

  public IngestPipeline(ClusterApi cluster, int parserThreads) {
    this(cluster, parserThreads, ParserThread::onDemand);
  }

  public IngestPipeline(ClusterApi cluster, int parserThreads, Supplier<ParserThread> newThread) {
    this.cluster = cluster;
    this.parsers = new ParserPool(parserThreads, newThread, ingestWindow);
  }

  public CompletableFuture<Receipt> save(Submission batch) {
    return queue(new ParseTask<>(batch, ParseTask::nameAndSave, ParseTask::recall));
  }

  /** Parses the body in its turn, and changes nothing. */
  public CompletableFuture<Preview> preview(Submission batch) {
    return queue(
        new ParseTask<>(
            batch, ParseTask::preview, (_, refusal) -> CompletableFuture.failedFuture(refusal)));
  }

  private <T> CompletableFuture<T> queue(ParseTask<T> task) {
    parsers.add(task, task.batch.deferrable());
    return task.result;
  }

  @Override
  public void close() {
    parsers.close();
  }

  /** What a task does with the outcome of its parse. */
  private interface NextStep<O, T> {
    CompletableFuture<T> take(ParseTask<T> task, O outcome);
  }

  private final class ParseTask<T> implements ParserPool.Task {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final NextStep<ParsedBody, T> ifParsed;
    private final NextStep<Refusal, T> ifRefused;
    private final Submission batch;
    private final RequestDeadline deadline;
    private final ClientKey sender;
    private final RawBody raw;
    private final int rawBytes;
    private final AdmissionControl.Claim claim;
    private boolean hasHeadStart;
    private long packedBytes;
    private long cpuMillis;

    ParseTask(Submission batch, NextStep<ParsedBody, T> ifParsed, NextStep<Refusal, T> ifRefused) {
      this.ifParsed = ifParsed;
      this.ifRefused = ifRefused;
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
      raw.close();
      result.completeExceptionally(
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
            CompletableFuture.supplyAsync(this::parseAndGoOn, Runnable::run)
                .thenCompose(next -> next),
            result);
      }
      return cpuMillis;
    }

    private CompletableFuture<T> parseAndGoOn() {
      ParsedBody body;
      try {
        body = parse();
      } catch (Refusal refusal) {
        return ifRefused.take(this, refusal);
      }
      return ifParsed.take(this, body);
    }

    /**
     * A saved batch's retry gets its first watermark, even if its mapping has since been removed,
     * or its format or its token would now refuse it.
     */
    private CompletableFuture<Receipt> recall(Refusal refusal) {
      return recall(refusal, READER.get().hashOfRefusedBody());
    }

    private CompletableFuture<Receipt> recall(Refusal refusal, OptionalLong hash) {
      String producer = batch.producer();
      if (producer == null || hash.isEmpty()) {
        throw refusal;
      }
      var origin = Batch.Origin.of(sender.token(), producer, batch.sequence(), hash.getAsLong());
      return cluster
          .links()
          .findSaved(origin, sender, deadline.leftMillis() - REPLY_MARGIN_MILLIS)
          .exceptionallyCompose(
              failure ->
                  RpcException.cause(failure) instanceof Refusal other
                          && other.code() == Code.SEQUENCE_REUSED
                      ? completedFuture(Optional.empty())
                      : CompletableFuture.failedFuture(failure))
          .thenApply(saved -> saved.orElseThrow(() -> refusal))
          .thenApply(
              watermark ->
                  new Receipt(watermark, 0, Map.of(), List.of(), List.of(RECALLED_WARNING)));
    }

    /** New realms get the names that saving the body would give them now. */
    private CompletableFuture<Preview> preview(ParsedBody parsed) {
      ParsedBody body =
          parsed.newRealms().isEmpty()
              ? parsed
              : RealmNames.rename(
                  parsed, cluster.realms().knownWith(parsed.newRealms()), this::countPacked);
      List<Link> sample =
          body.chunks().stream()
              .map(PackedChunk::unpack)
              .flatMap(chunk -> IntStream.range(0, chunk.size()).mapToObj(chunk::link))
              .limit(Preview.MAX_SAMPLE)
              .toList();
      return completedFuture(
          new Preview(body.links(), body.skipped(), body.firstProblems(), body.warnings(), sample));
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
                raw,
                batch.encoding(),
                batch.reading(),
                this::countPacked,
                timer::requireTimeLeft,
                batch.agent());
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
      if (batch.isStrict() && !body.firstProblems().isEmpty()) {
        return recall(body.refusalOfFirstProblem(), OptionalLong.of(body.hash()));
      }
      List<Spelling> used = UsedSpellings.of(batch.reading(), body.ofLogs());
      return used.isEmpty()
          ? reserveAndSave(body)
          : cluster.ingestFiles().noteSpellings(used).thenCompose(_ -> reserveAndSave(body));
    }

    private CompletableFuture<Receipt> reserveAndSave(ParsedBody body) {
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
      if (producer != null) {
        return save(body, Batch.Origin.of(sender.token(), producer, batch.sequence(), body.hash()));
      }
      var ids = Optional.ofNullable(batch.agent()).flatMap(AgentBody::hashOfIds);
      if (ids.isEmpty() || body.links() == 0) {
        return save(body, null);
      }
      // A shipper cannot use fewer producers, and a retry that counts twice is better than a stop.
      return save(
              body,
              ShipperRetries.originOf(
                  sender.token(), ids.get(), body.chunks(), batch.reading().nowMillis()))
          .exceptionallyCompose(
              failure ->
                  RpcException.cause(failure) instanceof Refusal refusal
                          && refusal.code() == Code.TOO_MANY_PRODUCERS
                      ? save(body, null)
                      : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Receipt> save(ParsedBody body, Batch.@Nullable Origin origin) {
      CompletableFuture<Long> saved =
          cluster
              .links()
              .save(
                  new Batch(
                      origin,
                      sender,
                      body.chunks(),
                      batch.deferrable(),
                      batch.attempt().waitedMillis(),
                      batch.attempt().timeline()),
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
