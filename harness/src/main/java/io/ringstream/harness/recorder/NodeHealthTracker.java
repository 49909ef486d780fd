package io.ringstream.harness.recorder;

import io.ringstream.api.Status;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Connection;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Chooses nodes, and once started keeps clients away from those that have fallen silent. A machine
 * that is destroyed resets no connection, so all that was sent to it would otherwise wait out its
 * whole time limit. A slow node is not silent: any reply, be it a refusal, keeps it in use.
 */
final class NodeHealthTracker implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
  private static final Duration QUIET = Duration.ofMillis(500);
  private static final Duration KNOCK = Duration.ofSeconds(1);
  private static final String SLOW_HEADER = Status.SLOW_HEADER.toLowerCase(Locale.ROOT);

  private final List<Endpoint> nodes;
  private final boolean isSteered;
  private final AtomicLongArray heardNanos;
  private final Set<Integer> unwilling = ConcurrentHashMap.newKeySet();
  private final Set<Integer> aside = ConcurrentHashMap.newKeySet();
  private final Map<Long, Absence> absencesByStart = new ConcurrentHashMap<>();
  private final ThreadScope threads = new ThreadScope();

  NodeHealthTracker(List<Endpoint> nodes) {
    this(nodes, false);
  }

  /**
   * If {@code isSteered}, it also leaves a node that asks for that, as the product's client does.
   */
  NodeHealthTracker(List<Endpoint> nodes, boolean isSteered) {
    this.isSteered = isSteered;
    this.nodes = nodes;
    this.heardNanos = new AtomicLongArray(nodes.size());
  }

  void start() {
    for (int node : IntStream.range(0, nodes.size()).toArray()) {
      heardNanos.set(node, System.nanoTime());
      threads.start(() -> watch(node));
    }
  }

  /** One that is not set aside, unless all are. */
  int anyNode() {
    while (true) {
      int node = ThreadLocalRandom.current().nextInt(nodes.size());
      if (!shuns(node)) {
        return node;
      }
    }
  }

  boolean shuns(int node) {
    return aside.contains(node)
        ? aside.size() < nodes.size()
        : unwilling.contains(node) && aside.size() + unwilling.size() < nodes.size();
  }

  void note(int node, Reply reply) {
    if (reply.status() != Reply.SILENCE) {
      heardNanos.set(node, System.nanoTime());
      if (isSteered && reply.headers().containsKey(SLOW_HEADER)) {
        unwilling.add(node);
      } else {
        unwilling.remove(node);
      }
    }
  }

  List<Absence> absences() {
    return List.copyOf(absencesByStart.values());
  }

  @Override
  public void close() {
    threads.close();
  }

  private void watch(int node) {
    while (!Thread.currentThread().isInterrupted()) {
      Await.sleep(BETWEEN_LOOKS);
      long heard = heardNanos.get(node);
      if (System.nanoTime() - heard > QUIET.toNanos() && staysSilent(node, heard)) {
        aside.add(node);
        absencesByStart.put(heard, new Absence(node, heard, System.nanoTime()));
        if (shuns(node)) {
          nodes.get(node).abandon();
        }
      } else {
        aside.remove(node);
      }
    }
  }

  private boolean staysSilent(int node, long lastHeardNanos) {
    try (Connection connection = nodes.get(node).connect()) {
      note(node, connection.exchange(Request.get("/healthz"), KNOCK));
    }
    return heardNanos.get(node) == lastHeardNanos && !Thread.currentThread().isInterrupted();
  }
}
