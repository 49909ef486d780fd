package io.ringstream.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.fair.Sender;
import io.ringstream.fair.Turns;
import io.ringstream.format.Body;
import io.ringstream.format.BodyReader;
import io.ringstream.format.Format;
import io.ringstream.format.Reading;
import io.ringstream.link.Batch;
import io.ringstream.net.Deference;
import io.ringstream.net.Futures;
import io.ringstream.net.PeerFailure;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/links}: queues each body for the parser's thread, and saves its batch.
 * Senders take turns in the queue. {@link Admission} bounds its bytes, and each request's {@link
 * Deadline} bounds its wait.
 */
final class Ingest implements AutoCloseable {
  static final List<String> PARAMETERS =
      List.of("format", "on_error", "tag", "sensor", "default_sensor", "extra");

  /** The cluster's verdict must get back to the event loop before that gives up on it. */
  private static final long REPLY_MARGIN_MILLIS = 500;

  /**
   * Such a body is parsed even while the window is closed. It costs little and may be a quiet
   * producer's, so the shard decides whose turn it is.
   */
  private static final int NEVER_HELD_BYTES = 32 << 10;

  private static final long REVIEW_EVERY_MILLIS = 50;

  private final Cluster cluster;
  private final Turns<Job> queue = new Turns<>();
  private final Outflow outflow = new Outflow();
  private final BodyReader reader = new BodyReader();

  /** It holds at most one call to work, and one review. */
  private final ScheduledExecutorService parser =
      Executors.newSingleThreadScheduledExecutor(
          Deference.threads(Thread.ofPlatform().name("parser").daemon()));

  private final AtomicBoolean called = new AtomicBoolean();
  private boolean reviewing;

  Ingest(Cluster cluster) {
    this.cluster = cluster;
  }

  CompletableFuture<Receipt> save(Call call) {
    Job job = new Job(call);
    synchronized (queue) {
      queue.add(job);
    }
    if (!called.getAndSet(true)) {
      parser.execute(this::answerCall);
    }
    return job.receipt;
  }

  @Override
  public void close() {
    parser.shutdownNow();
  }

  private void answerCall() {
    called.set(false);
    work();
  }

  private void work() {
    while (outflow.isOpen() && hasWaiting()) {
      takeNext().start();
    }
    if (hasWaiting() && !reviewing) {
      reviewing = true;
      parser.schedule(this::review, REVIEW_EVERY_MILLIS, MILLISECONDS);
    }
  }

  private boolean hasWaiting() {
    synchronized (queue) {
      return !queue.isEmpty();
    }
  }

  private Job takeNext() {
    synchronized (queue) {
      return queue.takeNext();
    }
  }

  private List<Job> takeWhile(Predicate<Job> isDue) {
    synchronized (queue) {
      return queue.takeWhile(isDue);
    }
  }

  private void review() {
    reviewing = false;
    takeWhile(Job::isOverdue).forEach(Job::turnAway);
    takeWhile(job -> job.rawBytes <= NEVER_HELD_BYTES).forEach(Job::start);
    work();
  }

  private Reading reading(Call call) {
    // A body can arrive slowly. The limits are those of its end, when its token may be gone.
    Token token =
        cluster
            .tokens()
            .named(call.caller())
            .orElseThrow(() -> new Refusal(Code.UNAUTHENTICATED, "That token has been revoked."));
    Query query = call.query();
    String format = query.optional("format");
    return new Reading(
        format == null ? Format.LINKS : Format.named(format),
        query.isOn("on_error", "skip", "fail"),
        Objects.requireNonNullElse(
            query.optional("default_sensor"), Objects.requireNonNullElse(call.producer(), "")),
        query.optional("sensor"),
        query.all("tag"),
        Set.copyOf(query.all("extra")),
        System.currentTimeMillis(),
        token.name(),
        token.limits());
  }

  /** Zero, and unused, for a batch without a producer. */
  private static long sequence(Call call) {
    String digits = call.header(Call.SEQUENCE);
    if ((digits == null) != (call.producer() == null)) {
      throw Strict.invalid(
          Call.SEQUENCE, "and '" + Call.PRODUCER + "' go together: both or neither");
    }
    return digits == null ? 0 : Strict.whole(Call.SEQUENCE, digits, 0, Strict.MAX_WHOLE);
  }

  /** All that the parser's thread needs of a request, taken from it on the event loop. */
  private final class Job implements Turns.Item {
    private final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
    private final Deadline deadline;
    private final Sender sender;
    private final @Nullable String producer;
    private final long sequence;
    private final @Nullable String encoding;
    private final Reading reading;
    private final RawBody raw;
    private final int rawBytes;
    private final Admission.Claim claim;
    private long packedBytes;

    Job(Call call) {
      deadline = call.deadline();
      sender = call.sender();
      producer = call.producer();
      sequence = sequence(call);
      encoding = call.header("Content-Encoding");
      reading = reading(call);
      raw = call.body();
      rawBytes = raw.heldBytes();
      claim = call.claim();
    }

    @Override
    public Sender sender() {
      return sender;
    }

    @Override
    public long weight() {
      return rawBytes;
    }

    private boolean isOverdue() {
      return deadline.isTooLateToParse();
    }

    private void turnAway() {
      receipt.completeExceptionally(
          new Refusal(
              Code.BACKPRESSURE,
              "Links arrive faster than this node can read them. Send them again."));
    }

    private void start() {
      if (isOverdue()) {
        turnAway();
      } else {
        Futures.relay(
            CompletableFuture.supplyAsync(this::parse, Runnable::run).thenCompose(this::save),
            receipt);
      }
    }

    private Body parse() {
      try (raw) {
        return reader.read(raw, encoding, reading, this::countPacked);
      } finally {
        claim.shrinkTo(packedBytes);
      }
    }

    /** Chunks move into the room that the raw body leaves, so most parses never ask for more. */
    private void countPacked(long bytes) {
      packedBytes += bytes;
      claim.growTo(raw.heldBytes() + packedBytes);
    }

    private CompletableFuture<Receipt> save(Body body) {
      Batch.Origin origin =
          producer == null
              ? null
              : Batch.Origin.of(sender.token(), producer, sequence, body.hash());
      CompletableFuture<Long> saved =
          cluster
              .links()
              .save(
                  new Batch(origin, sender, body.chunks()),
                  deadline.leftMillis() - REPLY_MARGIN_MILLIS);
      outflow.sent(rawBytes);
      return saved
          .whenComplete(
              (_, failure) ->
                  outflow.ended(
                      rawBytes,
                      failure != null
                          && PeerFailure.cause(failure) instanceof Refusal refusal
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
