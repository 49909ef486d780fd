package io.ringstream.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ringstream.api.Receipt;
import io.ringstream.fair.Sender;
import io.ringstream.format.Body;
import io.ringstream.format.BodyReader;
import io.ringstream.format.Format;
import io.ringstream.format.Reading;
import io.ringstream.link.Batch;
import io.ringstream.net.Deference;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/links}: queues each body for the parser's thread, and saves its batch. */
final class Ingest implements AutoCloseable {
  static final List<String> PARAMETERS = List.of("format", "on_error", "tag", "sensor", "extra");

  /** The queue only estimates. After such a wait, a clear 429 beats a 503 that leaves doubt. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  private final Cluster cluster;
  private final ParseQueue<Runnable> queue;
  private final BodyReader reader = new BodyReader();

  /** It holds one task for each body in the queue, so the queue's bound is its bound too. */
  private final ExecutorService parser =
      Executors.newSingleThreadExecutor(
          Deference.threads(Thread.ofPlatform().name("parser").daemon()));

  Ingest(Cluster cluster, ParseQueue<Runnable> queue) {
    this.cluster = cluster;
    this.queue = queue;
  }

  CompletableFuture<Receipt> save(Call call) {
    Job job = new Job(call);
    return CompletableFuture.supplyAsync(job::parse, parse -> enqueue(job, parse))
        .thenCompose(job::save);
  }

  @Override
  public void close() {
    parser.shutdownNow();
  }

  private void enqueue(Job job, Runnable parse) {
    queue.add(job.sender, job.raw.heldBytes(), parse);
    parser.execute(() -> queue.next().run());
  }

  private static Reading reading(Call call) {
    Query query = call.query();
    String format = query.optional("format");
    return new Reading(
        format == null ? Format.LINKS : Format.named(format),
        query.isOn("on_error", "skip", "fail"),
        Objects.requireNonNullElse(call.producer(), ""),
        query.optional("sensor"),
        query.all("tag"),
        Set.copyOf(query.all("extra")),
        System.currentTimeMillis());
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
  private final class Job {
    private final long queuedNanos = System.nanoTime();
    private final Sender sender;
    private final @Nullable String producer;
    private final long sequence;
    private final @Nullable String encoding;
    private final Reading reading;
    private final RawBody raw;
    private final Admission.Claim claim;
    private long packedBytes;

    Job(Call call) {
      sender = call.sender();
      producer = call.producer();
      sequence = sequence(call);
      encoding = call.header("Content-Encoding");
      reading = reading(call);
      raw = call.body();
      claim = call.claim();
    }

    Body parse() {
      long startNanos = System.nanoTime();
      if (startNanos - queuedNanos > MAX_WAIT_NANOS) {
        throw ParseQueue.tooSlow();
      }
      int rawBytes = raw.heldBytes();
      try (raw) {
        return reader.read(raw, encoding, reading, this::countPacked);
      } finally {
        claim.shrinkTo(packedBytes);
        queue.recordSpeed(rawBytes, System.nanoTime() - startNanos);
      }
    }

    /** Chunks move into the room that the raw body leaves, so most parses never ask for more. */
    private void countPacked(long bytes) {
      packedBytes += bytes;
      claim.growTo(raw.heldBytes() + packedBytes);
    }

    CompletableFuture<Receipt> save(Body body) {
      Batch.Origin origin =
          producer == null
              ? null
              : Batch.Origin.of(sender.token(), producer, sequence, body.hash());
      return cluster
          .links()
          .save(new Batch(origin, sender, body.chunks()))
          .thenApply(
              watermark ->
                  new Receipt(watermark, body.links(), body.skipped(), body.firstProblems()));
    }
  }
}
