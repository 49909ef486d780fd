package io.ringstream.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Sends batches that count once, however often they are tried. Up to 64 batches and 16 MiB are
 * under way at a time; beyond that, sending blocks, which is how backpressure reaches the caller.
 * The time that a batch waits under backpressure does not count against the client's timeout.
 */
public final class Producer implements AutoCloseable {
  private static final int BATCH_BYTES = 256 << 10;
  private static final Duration LINGER = Duration.ofMillis(20);

  /** These pass by themselves. */
  private static final Set<Code> PASSING = Set.of(Code.BACKPRESSURE, Code.RATE_LIMITED);

  /** Some need an operator. A caller that still has its body is told, but gathered links wait. */
  private static final Set<Code> ALL_BACKPRESSURE =
      Set.of(Code.BACKPRESSURE, Code.RATE_LIMITED, Code.DISK_FULL, Code.TOO_MANY_PRODUCERS);

  /** Bound while code runs that was chained to a batch's future. */
  private static final ScopedValue<Boolean> REPORTING = ScopedValue.newInstance();

  private final Transport transport;
  private final String name;
  private final Duration timeout;
  private final SequenceWindow window = new SequenceWindow();
  private final List<Unsaved> unsaved = new CopyOnWriteArrayList<>();
  private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();

  /** The links of each batch, from the first that is gathered until the batch has an outcome. */
  private final Set<Gathered> unsettled = ConcurrentHashMap.newKeySet();

  private Gathered gatheredLinks = new Gathered();
  private boolean lingering;
  private boolean closed;
  private volatile int thrownFailures;
  private volatile boolean wasWaitInterrupted;

  /** Links that {@link #send(Link)} accepted, and whose batch failed. */
  public record Unsaved(List<Link> links, RuntimeException failure) {
    /** Whether the links may have been saved all the same. */
    public boolean isInDoubt() {
      return !(failure instanceof Refusal refusal) || refusal.isInDoubt();
    }
  }

  /** The links of one batch. Equal links in another batch are others, so it has no equals. */
  private static final class Gathered {
    private final List<Link> links = new ArrayList<>();

    synchronized void add(Link link) {
      links.add(link);
    }

    synchronized boolean isEmpty() {
      return links.isEmpty();
    }

    synchronized List<Link> list() {
      return List.copyOf(links);
    }
  }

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
   * failed, this and {@link #flush} throw its refusal, and {@link #unsaved} has its links. If this
   * throws, the link was not accepted. An invalid link is refused here, and costs no other.
   */
  public void send(Link link) {
    throwFirstFailure();
    LinkLimits.require(link);
    gather(
        link,
        Request.encode(
            new NewLink(
                link.src(), link.dst(), link.time(), link.sensor(), link.tags(), link.kind())));
  }

  /**
   * Sends a body as one batch; it must not be changed afterwards. A refusal goes to the future
   * alone. If that {@link Refusal#isInDoubt is in doubt}, the batch may or may not be saved.
   */
  public synchronized CompletableFuture<Receipt> send(byte[] body, BodyOptions options) {
    requireOpen();
    return dispatch(body, options, new Gathered());
  }

  /** Waits for all that was sent so far. Returns a watermark that covers what was saved. */
  public long flush() {
    awaitOutcomes();
    throwFirstFailure();
    return transport.watermark();
  }

  /**
   * After {@link #flush} or {@link #close} has thrown, every accepted link that is not saved. If
   * their wait was interrupted, the links that are still under way are listed as in doubt.
   */
  public List<Unsaved> unsaved() {
    synchronized (unsaved) {
      var all = new ArrayList<>(unsaved);
      if (wasWaitInterrupted) {
        var cause = new CancellationException("The wait for these links was interrupted.");
        unsettled.forEach(links -> all.add(new Unsaved(links.list(), cause)));
      }
      return List.copyOf(all);
    }
  }

  /** Accepts nothing more, and flushes, even on a thread that was interrupted before. */
  @Override
  public void close() {
    finish();
    throwFirstFailure();
  }

  /** The caller left this open, and must still hear of each failure once. */
  void closeWithClient() {
    finish();
    if (unsaved.size() > thrownFailures) {
      throwFirstFailure();
    }
  }

  private void finish() {
    synchronized (this) {
      closed = true;
    }
    boolean wasInterrupted = Thread.interrupted();
    try {
      awaitOutcomes();
      transport.busyProducers().remove(this);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Chained code must not wait for chained code, as that could be itself. */
  private void awaitOutcomes() {
    try {
      dispatchGathered();
      window.drain(!REPORTING.isBound());
      wasWaitInterrupted = false;
    } catch (InterruptedException | CancellationException interrupt) {
      wasWaitInterrupted = true;
      throw Transport.cancelled();
    }
  }

  private synchronized void gather(Link link, byte[] line) {
    requireOpen();
    if (gathered.size() >= BATCH_BYTES) {
      dispatchGathered();
    }
    gathered.writeBytes(line);
    gathered.write('\n');
    if (gatheredLinks.isEmpty()) {
      unsettled.add(gatheredLinks);
    }
    gatheredLinks.add(link);
    if (!lingering) {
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
      var _ = dispatch(gathered.toByteArray(), BodyOptions.LINKS, gatheredLinks);
      gathered.reset();
      gatheredLinks = new Gathered();
    }
  }

  /** {@code links} are those that were gathered into the body, if any. */
  private CompletableFuture<Receipt> dispatch(byte[] body, BodyOptions options, Gathered links) {
    try {
      long sequence = window.enter(body.length);
      var future = new CompletableFuture<Receipt>();
      Thread.startVirtualThread(
          () -> report(sequence, deliver(sequence, body, options, links), future));
      return future;
    } catch (InterruptedException interrupt) {
      throw Transport.cancelled();
    }
  }

  /** Returns how to complete the future, which is done only once the batch has left the window. */
  private Consumer<CompletableFuture<Receipt>> deliver(
      long sequence, byte[] body, BodyOptions options, Gathered links) {
    try {
      Set<Code> waitedOut = links.isEmpty() ? PASSING : ALL_BACKPRESSURE;
      Receipt receipt = transport.save(name, sequence, body, options, timeout, waitedOut);
      unsettled.remove(links);
      return future -> future.complete(receipt);
    } catch (RuntimeException | Error thrown) {
      var failure = thrown instanceof RuntimeException it ? it : new IllegalStateException(thrown);
      if (!links.isEmpty()) {
        synchronized (unsaved) {
          unsaved.add(new Unsaved(links.list(), failure));
          unsettled.remove(links);
        }
      }
      return future -> future.completeExceptionally(failure);
    } finally {
      window.leave(sequence, body.length);
    }
  }

  private void report(
      long sequence,
      Consumer<CompletableFuture<Receipt>> outcome,
      CompletableFuture<Receipt> future) {
    try {
      ScopedValue.where(REPORTING, true).run(() -> outcome.accept(future));
    } finally {
      window.reported(sequence);
    }
    synchronized (this) {
      if (window.isEmpty() && gatheredLinks.isEmpty() && unsaved.isEmpty()) {
        transport.busyProducers().remove(this);
      }
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The producer is closed.");
    }
    transport.admit(this);
  }

  /** A new exception each time, because Java cannot add one to itself as suppressed. */
  private void throwFirstFailure() {
    if (unsaved.isEmpty()) {
      return;
    }
    thrownFailures = unsaved.size();
    RuntimeException first = unsaved.getFirst().failure();
    throw first instanceof Refusal refusal
        ? refusal.withDoubt(unsaved.stream().anyMatch(Unsaved::isInDoubt))
        : new IllegalStateException(first.getMessage(), first);
  }
}
