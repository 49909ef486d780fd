package io.ringstream.harness.team;

import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The generator with share 0. It keeps the others in step, and gathers their records. */
public final class Coordinator {
  static final Duration LONGEST_WAIT = Duration.ofHours(2);

  private final List<CompletableFuture<Report>> reports = new ArrayList<>();
  private final Map<Integer, Integer> reachedByShare = new ConcurrentHashMap<>();
  private volatile int over;

  private Coordinator() {}

  public static Coordinator alone() {
    return new Coordinator();
  }

  /** Waits for all workers to call. It listens on every address unless given the loopback one. */
  public static Coordinator of(int workers, InetSocketAddress own, String terms) {
    var coordinator = new Coordinator();
    boolean local = own.getAddress().isLoopbackAddress();
    try (var door = new ServerSocket(own.getPort(), workers, local ? own.getAddress() : null)) {
      door.setSoTimeout((int) WorkerConnection.TIMEOUT.toMillis());
      while (coordinator.reports.size() < workers) {
        coordinator.enlist(door.accept(), terms);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Not all deputies have called at " + own, e);
    }
    return coordinator;
  }

  /** Returns once all workers have called {@link Worker#meet} as often. */
  public void meet() {
    int meeting = over + 1;
    Await.until("the deputies", LONGEST_WAIT, this::slowest, reached -> reached >= meeting);
    over = meeting;
  }

  /** Waits for them. Their times are by this process's clock. */
  public List<Report> reports() {
    return reports.stream().map(CompletableFuture::join).toList();
  }

  private int slowest() {
    reports.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    return reachedByShare.values().stream().min(Integer::compare).orElse(Integer.MAX_VALUE);
  }

  private void enlist(Socket socket, String terms) throws IOException {
    var line = new WorkerConnection(socket);
    int share = line.in.readInt();
    String its = line.in.readUTF();
    if (!its.equals(terms) || reachedByShare.put(share, 0) != null) {
      line.close();
      throw new IllegalArgumentException(
          "Share %d is taken, or was started for %s and not %s".formatted(share, its, terms));
    }
    reports.add(
        CompletableFuture.supplyAsync(() -> serve(line, share), Thread::startVirtualThread));
  }

  private Report serve(WorkerConnection line, int share) {
    try (line) {
      for (int reached; (reached = line.in.readInt()) != WorkerConnection.REPORT_FOLLOWS; ) {
        reachedByShare.put(share, reached);
        line.out.writeLong(System.nanoTime());
        line.out.writeInt(over);
        line.out.flush();
      }
      return line.readReport();
    } catch (IOException e) {
      throw new UncheckedIOException("The deputy with share " + share + " has hung up", e);
    }
  }
}
