package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;

/**
 * Carries all that nodes send each other, through one relay for each ordered pair. Clients go round
 * it, so a node that is cut off is still asked questions.
 *
 * <p>A cut link behaves as it does under TCP: nothing says that it is cut, and what was sent
 * meanwhile arrives late, once it has healed.
 */
public final class Network implements AutoCloseable {
  /** The relays of more would not fit in a block of ports. */
  public static final int MAX_NODES = 8;

  /** As in saboteur.c. */
  private static final int PORTS_PER_NODE = 20;

  private static final int PACKET_BYTES = 64 * 1024;
  private static final int PACKETS_IN_FLIGHT = 64;
  private static final Duration RETRANSMISSION = Duration.ofMillis(200);
  private static final int LOSSES_PER_RESET = 20;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong hindered = new AtomicLong();
  private volatile Conditions conditions = Conditions.PERFECT;

  private record Conditions(
      BiPredicate<Integer, Integer> isCut,
      IntFunction<Duration> delayFrom,
      double loss,
      Narrows narrows) {
    static final Conditions PERFECT =
        new Conditions((_, _) -> false, _ -> Duration.ZERO, 0, Narrows.NONE);
  }

  private record Narrows(BiPredicate<Integer, Integer> isNarrow, long bytesPerSecond) {
    static final Narrows NONE = new Narrows((_, _) -> false, Long.MAX_VALUE);
  }

  /** One with no bytes is the end of its stream. */
  private record Packet(byte[] bytes, long sentNanos) {}

  public Network(int firstPort, int nodes) {
    for (int from = 0; from < nodes; from++) {
      for (int to = 0; to < nodes; to++) {
        listen(from, to, firstPort + nodes + to);
      }
    }
  }

  /** Those nodes reach each other and no others. */
  void split(Collection<Integer> side) {
    cut((from, to) -> side.contains(from) != side.contains(to));
  }

  /** Replaces the last conditions, and returns once some bytes have been held up. */
  void cut(BiPredicate<Integer, Integer> fromTo) {
    impose(new Conditions(fromTo, _ -> Duration.ZERO, 0, Narrows.NONE));
  }

  /** A lost packet holds up its stream until it is sent again, and some break the connection. */
  void degrade(Duration delay, double loss) {
    impose(new Conditions((_, _) -> false, _ -> delay, loss, Narrows.NONE));
  }

  /** Everything that one node sends arrives that much later. */
  void delay(int node, Duration delay) {
    impose(
        new Conditions(
            (_, _) -> false, from -> from == node ? delay : Duration.ZERO, 0, Narrows.NONE));
  }

  /** Each connection between those nodes carries no more than that. */
  public void narrow(BiPredicate<Integer, Integer> fromTo, long bytesPerSecond) {
    impose(
        new Conditions(
            (_, _) -> false, _ -> Duration.ZERO, 0, new Narrows(fromTo, bytesPerSecond)));
  }

  public void heal() {
    conditions = Conditions.PERFECT;
  }

  /** An interrupt closes the socket on which a virtual thread waits. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void impose(Conditions next) {
    conditions = next;
    long before = hindered.get();
    Await.until("the network's fault to strike", hindered::get, count -> count > before);
  }

  private void listen(int from, int to, int port) {
    int relayPort = port + PORTS_PER_NODE * (from + 1);
    var relay = Io.get(() -> new ServerSocket(relayPort, 128, InetAddress.getLoopbackAddress()));
    start(
        () -> {
          try (relay) {
            while (true) {
              Socket caller = relay.accept();
              start(() -> connect(caller, from, to, port));
            }
          }
        });
  }

  private void connect(Socket caller, int from, int to, int port)
      throws IOException, InterruptedException {
    try (caller;
        var called = new Socket()) {
      awaitPassage(from, to);
      called.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      start(() -> carry(called, caller, to, from));
      carry(caller, called, from, to);
    }
  }

  private void carry(Socket source, Socket sink, int from, int to)
      throws IOException, InterruptedException {
    var packets = new ArrayBlockingQueue<Packet>(PACKETS_IN_FLIGHT);
    start(() -> collect(source, packets));
    try (sink) {
      sink.setTcpNoDelay(true);
      for (Packet packet = packets.take(); ; packet = packets.take()) {
        boolean arrives = travel(packet, from, to);
        if (!arrives || packet.bytes().length == 0) {
          return;
        }
        sink.getOutputStream().write(packet.bytes());
      }
    }
  }

  private static void collect(Socket source, BlockingQueue<Packet> packets)
      throws InterruptedException {
    byte[] buffer = new byte[PACKET_BYTES];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        packets.put(new Packet(Arrays.copyOf(buffer, length), System.nanoTime()));
      }
    } catch (IOException _) {
      // A broken connection ends the stream, as a closed one does.
    }
    packets.put(new Packet(new byte[0], System.nanoTime()));
  }

  /** False if it breaks the connection. */
  private boolean travel(Packet packet, int from, int to) throws InterruptedException {
    awaitPassage(from, to);
    Conditions now = conditions;
    Duration delay = now.delayFrom().apply(from);
    if (delay.isPositive()) {
      hindered.incrementAndGet();
      Thread.sleep(delay.minusNanos(System.nanoTime() - packet.sentNanos()));
    }
    if (now.narrows().isNarrow().test(from, to)) {
      hindered.incrementAndGet();
      Thread.sleep(
          Duration.ofSeconds(packet.bytes().length).dividedBy(now.narrows().bytesPerSecond()));
    }
    double luck = ThreadLocalRandom.current().nextDouble();
    if (luck < now.loss()) {
      Thread.sleep(RETRANSMISSION);
    }
    return luck >= now.loss() / LOSSES_PER_RESET;
  }

  private void awaitPassage(int from, int to) throws InterruptedException {
    while (conditions.isCut().test(from, to)) {
      hindered.incrementAndGet();
      Thread.sleep(20);
    }
  }

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private void start(Work work) {
    threads.execute(
        () -> {
          try {
            work.run();
          } catch (IOException | InterruptedException | RejectedExecutionException _) {
            // A node has hung up or died, or the test is over.
          }
        });
  }
}
