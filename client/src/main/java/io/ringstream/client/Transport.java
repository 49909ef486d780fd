package io.ringstream.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.api.Code;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Revision;
import io.ringstream.api.Status;
import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request from node to node until one serves it. That is safe for every request that the
 * client makes: questions change nothing, changes have revisions, and batches have sequences.
 */
final class Transport implements AutoCloseable {
  private static final long FIRST_BACKOFF_MILLIS = 20;
  private static final long LONGEST_BACKOFF_MILLIS = 1000;
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  /** See {@link Ringstream#changeIf}. */
  static final ScopedValue<BooleanSupplier> CONDITION = ScopedValue.newInstance();

  private final HttpClient http;
  private final NodeSelector rotation;
  private final @Nullable String token;
  private final Duration replyLimit;
  private final Consumer<Refusal> onRetry;
  private final UploadWindow uploads;
  private final Set<Producer> busyProducers = ConcurrentHashMap.newKeySet();
  private volatile boolean closing;
  private volatile boolean closed;
  private final AtomicLong watermark = new AtomicLong();

  /** By this a cluster that has gone back to older disks knows to refuse this client. */
  private final AtomicReference<String> mark = new AtomicReference<>("0");

  private sealed interface Outcome<T> {
    record Served<T>(T reply) implements Outcome<T> {}

    /** {@code hasLeft} is false if the request surely reached no node. */
    record Refused<T>(Refusal refusal, Duration retryAfter, boolean hasLeft) implements Outcome<T> {
      Refused(Refusal refusal, Duration retryAfter) {
        this(refusal, retryAfter, true);
      }
    }
  }

  Transport(
      HttpClient http,
      NodeSelector rotation,
      @Nullable String token,
      Duration replyLimit,
      Consumer<Refusal> onRetry) {
    this.http = http;
    this.rotation = rotation;
    this.token = token;
    this.replyLimit = replyLimit;
    this.onRetry = onRetry;
    this.uploads = new UploadWindow(replyLimit);
  }

  /** Starts no new try once {@code timeout} is used up, and then throws the last refusal. */
  <T> T call(Request request, Class<T> type, Duration timeout) {
    var deadline = new RetryDeadline(timeout);
    return request.isChange()
        ? change(request, type, deadline)
        : call(request, type, deadline, Set.of());
  }

  /** Each refusal with one of the codes in {@code waitedOut} starts the timeout anew. */
  private <T> T call(Request request, Class<T> type, RetryDeadline deadline, Set<Code> waitedOut) {
    long backoffMillis = FIRST_BACKOFF_MILLIS;
    boolean hasHadDoubt = false;
    try {
      while (true) {
        requireOpen();
        switch (request.uploadBytes() > 0
            ? upload(request, type, deadline)
            : attempt(request, type, replyLimit.toNanos())) {
          case Outcome.Served<T>(T reply) -> {
            saw(Replies.watermarkOf(reply));
            return reply;
          }
          case Outcome.Refused<T>(Refusal refusal, Duration retryAfter, boolean hasLeft) -> {
            Duration pause =
                retryAfter.plusMillis(ThreadLocalRandom.current().nextLong(backoffMillis));
            boolean isWaitedOut = waitedOut.contains(refusal.code());
            if (!refusal.code().isTemporary()
                || rotation.trustsNone()
                || closed
                || (!isWaitedOut && pause.toNanos() >= deadline.leftNanos())) {
              throw hasHadDoubt ? refusal.afterDoubt() : refusal;
            }
            hasHadDoubt |= hasLeft && refusal.isInDoubt();
            onRetry.accept(refusal);
            Thread.sleep(pause);
            backoffMillis = Math.min(2 * backoffMillis, LONGEST_BACKOFF_MILLIS);
            if (isWaitedOut) {
              deadline.restart();
            }
          }
        }
      }
    } catch (InterruptedException interrupt) {
      throw cancelled();
    }
  }

  /**
   * Sends a change with the revision of its subject, so that a try which arrives late undoes
   * nothing. If another change comes first, it starts over, unless a try may have been accepted
   * before that.
   */
  private <T> T change(Request request, Class<T> type, RetryDeadline deadline) {
    request.header(Revision.KEY_HEADER, UUID.randomUUID().toString());
    while (true) {
      revisionFor(request, deadline)
          .ifPresent(read -> request.header(Revision.IF_MATCH_HEADER, read.etag()));
      if (!CONDITION.orElse(() -> true).getAsBoolean()) {
        throw new Refusal(
            Code.PRECONDITION_FAILED,
            "Another change has come first, and stays. Try again if you still want this one.");
      }
      request.derive();
      try {
        return call(request, type, deadline, Set.of());
      } catch (Refusal refusal) {
        if (refusal.code() != Code.PRECONDITION_FAILED
            || refusal.isInDoubt()
            || deadline.leftNanos() <= 0) {
          throw refusal;
        }
      }
    }
  }

  /**
   * Empty if the path has no revision, or the token may not read it and so not change it either.
   */
  private Optional<Revision> revisionFor(Request change, RetryDeadline deadline) {
    try {
      return Optional.of(call(change.forRevision(), Revision.class, deadline, Set.of()));
    } catch (Refusal refusal) {
      if (refusal.code().isTemporary()) {
        throw refusal.withDoubt(false);
      }
      return Optional.empty();
    }
  }

  Receipt save(
      String producer,
      long sequence,
      byte[] body,
      BodyOptions options,
      Duration timeout,
      Set<Code> waitedOut) {
    Request request =
        options
            .addTo(new Request("POST", "/v1/links"))
            .header("Ringstream-Producer", producer)
            .header("Ringstream-Sequence", Long.toString(sequence))
            .body(body);
    return call(request, Receipt.class, new RetryDeadline(timeout), waitedOut);
  }

  long watermark() {
    return watermark.get();
  }

  void saw(long seen) {
    watermark.accumulateAndGet(seen, Math::max);
  }

  /** The producers that have batches to finish, or a failure to report, before this closes. */
  Set<Producer> busyProducers() {
    return busyProducers;
  }

  /** Either {@link #close} will wait for the producer, or this throws. */
  void admit(Producer producer) {
    busyProducers.add(producer);
    if (closing) {
      throw new IllegalStateException("The client is closed.");
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The client is closed.");
    }
  }

  @Override
  public void close() {
    closing = true;
    var failures = new ArrayList<RuntimeException>();
    for (Producer producer : busyProducers) {
      try {
        producer.closeWithClient();
      } catch (RuntimeException failure) {
        failures.add(failure);
      }
    }
    closed = true;
    http.shutdownNow();
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  static CancellationException cancelled() {
    Thread.currentThread().interrupt();
    return new CancellationException("Interrupted.");
  }

  private <T> Outcome<T> upload(Request request, Class<T> type, RetryDeadline deadline)
      throws InterruptedException {
    int bytes = request.uploadBytes();
    if (!uploads.enter(bytes, deadline)) {
      return new Outcome.Refused<>(
          Refusal.unavailable("No node has taken a batch in time."), Duration.ZERO);
    }
    try {
      long limitNanos =
          Math.max(replyLimit.toNanos(), Math.min(uploads.tryNanos(bytes), deadline.leftNanos()));
      long startNanos = System.nanoTime();
      Outcome<T> outcome = attempt(request, type, limitNanos);
      long tookNanos = System.nanoTime() - startNanos;
      Code code =
          outcome instanceof Outcome.Refused<T>(Refusal refusal, _, _) ? refusal.code() : null;
      if (code == Code.REQUEST_TIMEOUT || (code != null && tookNanos >= limitNanos)) {
        uploads.timedOut(tookNanos);
      } else if (code == null || code.status() == 429) {
        uploads.gotThrough(bytes, tookNanos);
      }
      return outcome;
    } finally {
      uploads.leave(bytes);
    }
  }

  private <T> Outcome<T> attempt(Request request, Class<T> type, long limitNanos)
      throws InterruptedException {
    URI node = rotation.next(System.nanoTime());
    try {
      HttpResponse<byte[]> reply = exchange(request, node, limitNanos);
      int status = reply.statusCode();
      Optional<Outcome<T>> outcome =
          status / 100 == 2
              ? Replies.result(reply.body(), type).map(Outcome.Served::new)
              : Replies.refusal(status, reply.body())
                  .map(refusal -> new Outcome.Refused<>(refusal, retryAfter(reply)));
      if (outcome.isEmpty()) {
        rotation.shun(node, System.nanoTime());
        String detail = "%s did not reply as a node does (HTTP %d).".formatted(node, status);
        return new Outcome.Refused<>(Refusal.unavailable(detail), retryAfter(reply));
      }
      rotation.replied(node);
      reply
          .headers()
          .firstValue(Status.SEEN_HEADER)
          .ifPresent(seen -> mark.accumulateAndGet(seen, BinaryOperator.maxBy(String::compareTo)));
      if (reply.headers().firstValue(Status.SLOW_HEADER).isPresent()) {
        rotation.shun(node, System.nanoTime());
      }
      return outcome.get();
    } catch (ExecutionException | TimeoutException silence) {
      rotation.shun(node, System.nanoTime());
      if (isUntrusted(silence)) {
        rotation.untrusted(node);
      }
      return new Outcome.Refused<>(
          Refusal.unavailable(node + explain(silence)),
          Duration.ZERO,
          !(silence.getCause() instanceof ConnectException));
    }
  }

  private HttpResponse<byte[]> exchange(Request request, URI node, long limitNanos)
      throws InterruptedException, ExecutionException, TimeoutException {
    HttpRequest.Builder addressed = request.to(node).header(Status.SEEN_HEADER, mark.get());
    if (request.isChange()) {
      addressed.header(ConfirmedTime.SENT_HEADER, Long.toString(System.currentTimeMillis()));
    }
    return exchange(addressed, limitNanos);
  }

  /** The limit is on the future, so that it also covers a node that stops amid its reply. */
  private HttpResponse<byte[]> exchange(HttpRequest.Builder request, long limitNanos)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    var body = new ByteArrayOutputStream();
    var reply =
        http.sendAsync(
            request.build(),
            _ ->
                BodySubscribers.mapping(
                    BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(body::writeBytes)),
                    _ -> body.toByteArray()));
    try {
      for (int received = 0; ; received = body.size()) {
        try {
          return reply.get(limitNanos, NANOSECONDS);
        } catch (TimeoutException overdue) {
          // A large reply on a slow link would never arrive if each try began again.
          if (body.size() - received < MIN_PROGRESS_BYTES) {
            throw overdue;
          }
        }
      }
    } finally {
      reply.cancel(true);
    }
  }

  private static String explain(Exception silence) {
    return switch (silence) {
      case TimeoutException _ -> " did not reply in time.";
      case Exception _ when silence.getCause() instanceof ConnectException ->
          " accepts no connection.";
      case Exception _ when isUntrusted(silence) ->
          " has a certificate that is not trusted: name the cluster's CA, and a host that the certificate names.";
      default -> " did not reply: " + silence.getMessage();
    };
  }

  private static boolean isUntrusted(Exception silence) {
    return silence.getCause() instanceof SSLHandshakeException refused
        && refused.getCause() instanceof CertificateException;
  }

  private static Duration retryAfter(HttpResponse<?> reply) {
    String seconds = reply.headers().firstValue("Retry-After").orElse("");
    return Duration.ofSeconds(seconds.matches("\\d{1,6}") ? Long.parseLong(seconds) : 0);
  }
}
