package io.ringstream.gateway.endpoints;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.admission.AdaptiveIngestWindow;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.admission.GatewayLimits;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.BatchAttempt;
import io.ringstream.gateway.request.QueryParameters;
import io.ringstream.gateway.request.RawBody;
import io.ringstream.gateway.request.RequestDeadline;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.Naming;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.ingest.format.ParsedBody;
import io.ringstream.ingest.format.RealmNames;
import io.ringstream.model.Batch;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/links}: queues each body for a parser, and saves its batch. Senders take
 * turns in the queue. {@link io.ringstream.gateway.admission.AdmissionControl} bounds its bytes,
 * and each request's {@link io.ringstream.gateway.request.RequestDeadline} bounds its wait.
 */
public final class IngestEndpoint implements AutoCloseable {
  public static final List<String> PARAMETERS =
      Stream.concat(
              Stream.of("format", "on_error", "tag", "sensor", "default_sensor", "extra"),
              Declarations.NAMES.stream())
          .toList();

  /** The cluster's result must reach the event loop before the request times out there. */
  private static final long REPLY_MARGIN_MILLIS = 500;

  private static final ThreadLocal<BodyParser> READER = ThreadLocal.withInitial(BodyParser::new);

  private final ClusterApi cluster;
  private final AdaptiveIngestWindow ingestWindow = new AdaptiveIngestWindow();
  private final ParserPool parsers;

  /** The last bodies that took too long, by token and size. */
  private final Queue<String> tooSlow = Queues.synchronizedQueue(EvictingQueue.create(256));

  public IngestEndpoint(ClusterApi cluster, int parserThreads) {
    this.cluster = cluster;
    this.parsers = new ParserPool(parserThreads, ingestWindow);
  }

  public CompletableFuture<Receipt> save(AdmittedRequest call) {
    ParseTask job = new ParseTask(call);
    parsers.add(job, job.deferrable);
    return job.receipt;
  }

  @Override
  public void close() {
    parsers.close();
  }

  private ParseOptions reading(AdmittedRequest call) {
    QueryParameters query = call.query();
    String format = query.optional("format");
    return new ParseOptions(
        format == null ? BodyFormat.LINKS : BodyFormat.named(format),
        query.isOn("on_error", "skip", "fail"),
        Objects.requireNonNullElse(
            query.optional("default_sensor"), Objects.requireNonNullElse(call.producer(), "")),
        query.optional("sensor"),
        query.all("tag"),
        Set.copyOf(query.all("extra")),
        cluster.nowMillis(),
        call.caller(),
        call.limits(),
        Declarations.from(query::optional),
        call.isFromAdmin(),
        new Naming(call.site(), cluster.realms().known()));
  }

  /**
   * Returns the batch's sequence number, which is zero and unused for a batch without a producer.
   */
  private static long sequence(AdmittedRequest call) {
    String digits = call.header(AdmittedRequest.SEQUENCE);
    if ((digits == null) != (call.producer() == null)) {
      throw StrictDecoding.invalid(
          AdmittedRequest.SEQUENCE,
          "and '" + AdmittedRequest.PRODUCER + "' go together: both or neither");
    }
    return digits == null
        ? 0
        : StrictDecoding.whole(AdmittedRequest.SEQUENCE, digits, 0, StrictDecoding.MAX_WHOLE);
  }

  /** All that the parser's thread needs of a request, taken from it on the event loop. */
  private final class ParseTask implements ParserPool.Task {
    private final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
    private final RequestDeadline deadline;
    private final BatchAttempt attempt;
    private final ClientKey sender;
    private final @Nullable String producer;
    private final long sequence;
    private final @Nullable String encoding;
    private final ParseOptions reading;
    private final RawBody raw;
    private final int rawBytes;
    private final boolean deferrable;
    private final AdmissionControl.Claim claim;
    private long packedBytes;
    private long cpuMillis;

    ParseTask(AdmittedRequest call) {
      if (call.isMultipart()) {
        throw StrictDecoding.invalid(
            "Content-Type", "must not be multipart: send the file as the body");
      }
      deadline = call.deadline();
      attempt = call.attempt();
      sender = call.sender();
      producer = call.producer();
      sequence = sequence(call);
      encoding = call.header("Content-Encoding");
      reading = reading(call);
      raw = call.body();
      rawBytes = raw.heldBytes();
      deferrable = call.isDeferrable();
      claim = call.claim();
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
      return claim.firstTryMillis();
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
        return READER.get().read(raw, encoding, reading, this::countPacked, timer::requireTimeLeft);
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
      Batch.Origin origin =
          producer == null
              ? null
              : Batch.Origin.of(sender.token(), producer, sequence, body.hash());
      CompletableFuture<Long> saved =
          cluster
              .links()
              .save(
                  new Batch(origin, sender, body.chunks(), deferrable, attempt.waitedMillis()),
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
