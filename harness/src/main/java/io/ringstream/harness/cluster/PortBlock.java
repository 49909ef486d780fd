package io.ringstream.harness.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Consecutive free ports, below those that the kernel gives to outgoing connections. Listening on
 * the last one claims the block, so no other test takes it even while all its nodes are down. The
 * environment variable {@code RINGSTREAM_TEST_PORTS}, as {@code FIRST-LAST}, moves the search.
 */
public final class PortBlock implements AutoCloseable {
  private static final int SIZE = 200;

  private final int first;
  private final ServerSocket claim;

  private PortBlock(int first, ServerSocket claim) {
    this.first = first;
    this.claim = claim;
  }

  public static PortBlock claim() {
    String range = System.getenv().getOrDefault("RINGSTREAM_TEST_PORTS", "10000-19999");
    int lowest = Integer.parseInt(range.substring(0, range.indexOf('-')));
    int blocks = (Integer.parseInt(range.substring(range.indexOf('-') + 1)) + 1 - lowest) / SIZE;
    int start = ThreadLocalRandom.current().nextInt(blocks);
    for (int i = 0; i < blocks; i++) {
      Optional<PortBlock> block = claimAt(lowest + (start + i) % blocks * SIZE);
      if (block.isPresent()) {
        return block.get();
      }
    }
    throw new IllegalStateException("No " + SIZE + " consecutive ports are free in " + range);
  }

  /** Empty if any port of the block that begins there is in use. */
  public static Optional<PortBlock> claimAt(int first) {
    Optional<ServerSocket> claim = listen(first + SIZE - 1);
    if (claim.isPresent() && IntStream.range(first, first + SIZE - 1).allMatch(PortBlock::isFree)) {
      return Optional.of(new PortBlock(first, claim.get()));
    }
    claim.ifPresent(PortBlock::release);
    return Optional.empty();
  }

  public int first() {
    return first;
  }

  @Override
  public void close() {
    release(claim);
  }

  private static boolean isFree(int port) {
    Optional<ServerSocket> socket = listen(port);
    socket.ifPresent(PortBlock::release);
    return socket.isPresent();
  }

  private static Optional<ServerSocket> listen(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static void release(ServerSocket socket) {
    Io.run(socket::close);
  }
}
