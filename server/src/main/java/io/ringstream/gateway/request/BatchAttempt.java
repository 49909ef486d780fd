package io.ringstream.gateway.request;

import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.api.Code;
import io.ringstream.model.BatchTimeline;
import io.ringstream.service.ClusterApi;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.function.LongSupplier;

/**
 * One try of a batch, which inherits the waiting time of the tries before it. The batch is
 * recognized by its request's head, because most refused bodies are thrown away unread.
 */
public final class BatchAttempt {
  /** Longer than the batches of a flood wait. */
  private static final long HEAD_START_MILLIS = 600_000;

  private final ClusterApi.RefusedBatches table;
  private final long batch;
  private volatile long waitedBeforeMillis;
  private final LongSupplier clockNanos;
  private final long beganNanos;
  private final BatchTimeline timeline = new BatchTimeline();

  public BatchAttempt(ClusterApi.RefusedBatches table, String token, HttpServerRequest request) {
    this(table, token + "\n" + identity(request), System::nanoTime);
  }

  /** {@code identity} is the same for all tries of one batch. */
  public BatchAttempt(ClusterApi.RefusedBatches table, String identity, LongSupplier clockNanos) {
    this.table = table;
    this.clockNanos = clockNanos;
    this.beganNanos = clockNanos.getAsLong();
    this.batch = Hashing.komihash5_0().hashCharsToLong(identity);
    this.waitedBeforeMillis = table.waitedMillis(batch);
  }

  /** The time since the batch's first try, or 0 if this is the first. Any thread may call. */
  public long waitedMillis() {
    return waitedBeforeMillis == 0 ? 0 : totalMillis();
  }

  public BatchTimeline timeline() {
    return timeline;
  }

  /** Counts the batch among the longest waiters, in this try and all later ones. */
  public void giveHeadStart() {
    waitedBeforeMillis = HEAD_START_MILLIS;
  }

  public void refused(Code code) {
    if (code == Code.BACKPRESSURE || code == Code.UNAVAILABLE) {
      table.refused(batch, totalMillis());
    }
  }

  public void saved() {
    table.saved(batch);
  }

  private long totalMillis() {
    return waitedBeforeMillis + (clockNanos.getAsLong() - beganNanos) / 1_000_000;
  }

  /** Two batches without a producer may be taken for one. That changes only their order. */
  private static String identity(HttpServerRequest request) {
    String producer = request.getHeader(AdmittedRequest.PRODUCER);
    return producer == null
        ? request.remoteAddress().hostAddress()
            + "\n"
            + request.getHeader(HttpHeaders.CONTENT_LENGTH)
        : producer + "\n" + request.getHeader(AdmittedRequest.SEQUENCE);
  }
}
