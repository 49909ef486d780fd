package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ringstream.harness.cluster.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Forwards connections to a port on this machine, but holds back some requests until released. */
final class StallingProxy implements AutoCloseable {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final PortBlock ports = PortBlock.claim();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch released = new CountDownLatch(1);
  private final ServerSocket listener;
  private volatile boolean hasStalled;

  StallingProxy(int targetPort, Pattern stalled) throws IOException {
    listener = new ServerSocket(ports.first(), 100, HERE);
    threads.execute(() -> accept(targetPort, stalled.asPredicate()));
  }

  String endpoint() {
    return "http://127.0.0.1:" + ports.first();
  }

  boolean hasStalled() {
    return hasStalled;
  }

  void release() {
    released.countDown();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    ports.close();
  }

  private void accept(int targetPort, Predicate<String> isStalled) {
    try {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> forward(client, targetPort, isStalled));
      }
    } catch (IOException _) {
      // The proxy has been closed.
    }
  }

  private void forward(Socket client, int targetPort, Predicate<String> isStalled) {
    try (client;
        var server = new Socket(HERE, targetPort)) {
      threads.execute(() -> copy(server, client, _ -> false));
      copy(client, server, isStalled);
    } catch (IOException _) {
      // The server is down, and the client sees its connection end.
    }
  }

  private void copy(Socket from, Socket to, Predicate<String> isStalled) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (isStalled.test(new String(bytes, 0, count, ISO_8859_1))) {
          hasStalled = true;
          released.await();
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // Both sides see the connection end.
    }
  }
}
