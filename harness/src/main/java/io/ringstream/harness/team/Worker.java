package io.ringstream.harness.team;

import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A generator that only sends. It calls its coordinator all the time, to compare clocks and
 * progress.
 */
public final class Worker {
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(50);

  private final CompletableFuture<Report> report = new CompletableFuture<>();
  private final CompletableFuture<Void> calls;
  private volatile int reached;
  private volatile int over;

  /** {@code terms} must be the coordinator's own, word for word. */
  public Worker(InetSocketAddress coordinator, int share, String terms) {
    Socket socket =
        Await.until(
                "the chief at " + coordinator,
                WorkerConnection.TIMEOUT,
                () -> dial(coordinator),
                Optional::isPresent)
            .orElseThrow();
    calls =
        CompletableFuture.runAsync(() -> serve(socket, share, terms), Thread::startVirtualThread);
  }

  /** Returns once the coordinator and all workers have called this as often. */
  public void meet() {
    int meeting = reached + 1;
    reached = meeting;
    Await.until(
        "the others", Coordinator.LONGEST_WAIT, this::meetingsOver, count -> count >= meeting);
  }

  public void handIn(Report own) {
    report.complete(own);
    calls.join();
  }

  private int meetingsOver() {
    if (calls.isDone()) {
      calls.join();
    }
    return over;
  }

  private void serve(Socket socket, int share, String terms) {
    var clock = new OtherClock();
    try (var line = new WorkerConnection(socket)) {
      line.out.writeInt(share);
      line.out.writeUTF(terms);
      while (!report.isDone()) {
        call(line, clock);
        Await.sleep(BETWEEN_CALLS);
      }
      Report own = report.join();
      line.write(
          new Report(own.sendings().stream().map(clock::move).toList(), own.connectionsLost()));
    } catch (IOException e) {
      throw new UncheckedIOException("The chief has hung up", e);
    }
  }

  private void call(WorkerConnection line, OtherClock clock) throws IOException {
    long askedNanos = System.nanoTime();
    line.out.writeInt(reached);
    line.out.flush();
    long itsNanos = line.in.readLong();
    clock.note(askedNanos, itsNanos, System.nanoTime());
    over = line.in.readInt();
  }

  private static Optional<Socket> dial(InetSocketAddress coordinator) {
    try {
      return Optional.of(new Socket(coordinator.getAddress(), coordinator.getPort()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
