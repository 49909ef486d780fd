package io.ringstream.harness.team;

import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A generator that only sends. It calls its chief all the time, to compare clocks and progress. */
public final class Deputy {
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(50);

  private final CompletableFuture<Report> report = new CompletableFuture<>();
  private final CompletableFuture<Void> calls;
  private volatile int reached;
  private volatile int over;

  /** {@code terms} must be the chief's own, word for word. */
  public Deputy(InetSocketAddress chief, int share, String terms) {
    Socket socket =
        Await.until("the chief at " + chief, Line.PATIENCE, () -> dial(chief), Optional::isPresent)
            .orElseThrow();
    calls =
        CompletableFuture.runAsync(() -> serve(socket, share, terms), Thread::startVirtualThread);
  }

  /** Returns once the chief and all deputies have called this as often. */
  public void meet() {
    int meeting = reached + 1;
    reached = meeting;
    Await.until("the others", Chief.LONGEST_WAIT, this::meetingsOver, count -> count >= meeting);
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
    try (var line = new Line(socket)) {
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

  private void call(Line line, OtherClock clock) throws IOException {
    long askedNanos = System.nanoTime();
    line.out.writeInt(reached);
    line.out.flush();
    long itsNanos = line.in.readLong();
    clock.note(askedNanos, itsNanos, System.nanoTime());
    over = line.in.readInt();
  }

  private static Optional<Socket> dial(InetSocketAddress chief) {
    try {
      return Optional.of(new Socket(chief.getAddress(), chief.getPort()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
