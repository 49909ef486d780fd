package io.ringstream.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.ringstream.api.Link;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Sends batches that count once, however often they are tried. Up to 64 batches and 16 MiB are
 * under way at a time; beyond that, sending blocks, which is how backpressure reaches the caller.
 */
public final class Producer implements AutoCloseable {
  private static final int BATCH_BYTES = 256 << 10;
  private static final Duration LINGER = Duration.ofMillis(20);

  private final Transport transport;
  private final String name;
  private final Duration timeout;
  private final SequenceWindow window = new SequenceWindow();
  private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();
  private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
  private boolean lingering;

  /** The fields that a client sets. With any others, a node would use its slower parser. */
  private record NewLink(
      String src,
      String dst,
      Instant time,
      String sensor,
      List<String> tags,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String kind) {}

  Producer(Transport transport, String name, Duration timeout) {
    this.transport = transport;
    this.name = name;
    this.timeout = timeout;
  }

  public String name() {
    return name;
  }

  /**
   * Adds the link to a batch, which leaves when it is full or 20 ms old. Once such a batch has
   * failed, this and {@link #flush} throw its refusal, so that no link is lost unnoticed.
   */
  public void send(Link link) {
    throwFirstFailure();
    gather(
        Request.encode(
            new NewLink(
                link.src(), link.dst(), link.time(), link.sensor(), link.tags(), link.kind())));
  }

  /**
   * Sends a body as one batch; it must not be changed afterwards. A refusal goes to the future
   * alone. If that {@link Refusal#isInDoubt is in doubt}, the batch may or may not be saved.
   */
  public CompletableFuture<Receipt> send(byte[] body, BodyOptions options) {
    var receipt = new CompletableFuture<Receipt>();
    dispatch(body, options, receipt);
    return receipt;
  }

  /** Waits for all that was sent so far. Returns a watermark that covers what was saved. */
  public long flush() {
    dispatchGathered();
    try {
      window.drain();
    } catch (InterruptedException interrupt) {
      throw Transport.cancelled();
    }
    throwFirstFailure();
    return transport.watermark();
  }

  @Override
  public void close() {
    flush();
  }

  private synchronized void gather(byte[] line) {
    gathered.writeBytes(line);
    gathered.write('\n');
    if (gathered.size() >= BATCH_BYTES) {
      dispatchGathered();
    } else if (!lingering) {
      lingering = true;
      Thread.startVirtualThread(this::linger);
    }
  }

  private void linger() {
    try {
      Thread.sleep(LINGER);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    synchronized (this) {
      lingering = false;
      dispatchGathered();
    }
  }

  private synchronized void dispatchGathered() {
    if (gathered.size() > 0) {
      var receipt = new CompletableFuture<Receipt>();
      receipt.whenComplete(
          (_, failure) -> firstFailure.compareAndSet(null, (RuntimeException) failure));
      dispatch(gathered.toByteArray(), BodyOptions.LINKS, receipt);
      gathered.reset();
    }
  }

  private void dispatch(byte[] body, BodyOptions options, CompletableFuture<Receipt> receipt) {
    try {
      long sequence = window.enter(body.length);
      Thread.startVirtualThread(() -> deliver(sequence, body, options, receipt));
    } catch (InterruptedException interrupt) {
      throw Transport.cancelled();
    }
  }

  /** The future completes before the batch leaves the window, so a flush sees every outcome. */
  private void deliver(
      long sequence, byte[] body, BodyOptions options, CompletableFuture<Receipt> receipt) {
    try {
      receipt.complete(transport.save(name, sequence, body, options, timeout));
    } catch (RuntimeException failure) {
      receipt.completeExceptionally(failure);
    } finally {
      window.leave(sequence, body.length);
    }
  }

  private void throwFirstFailure() {
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }
}
