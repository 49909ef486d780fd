package prototype;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/**
 * Requests between nodes over a full mesh of TCP connections, in order between any two nodes.
 *
 * <pre>message = kind i64 | request id i64 | length i64 | that many i64</pre>
 */
final class Rpc {
  enum Kind {
    REPLY,
    FEED,
    LOOKUP,
    STORE,
    SHORTCUTS,
    STORED_RECORD,
    CLAIM,
    RING,
    RING_RESULT,
    HINTS,
    RETIRE,
    FREE,
    WAY_TO_ROOT,
    MEMBERS,
    STAGE_SETS,
    SLICE_GROUPS,
    COUNTERS,
    SHARE_READS,
    DELAY,
    EXIT
  }

  record Request(int from, long[] body, Consumer<long[]> reply) {}

  static final long[] EMPTY = {};
  private static final int HEADER_LONGS = 3;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int CONNECT_TRIES = 600;

  final int self;
  final int nodes;
  private final SocketChannel[] channels;
  private final ByteBuffer[] sendBuffers;
  private final Map<Kind, Consumer<Request>> handlers = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<long[]>> pending = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  private final ScheduledExecutorService delayed = Executors.newSingleThreadScheduledExecutor();
  private volatile long delayMillis;

  Rpc(int self, int nodes) {
    this.self = self;
    this.nodes = nodes;
    this.channels = new SocketChannel[nodes];
    this.sendBuffers = new ByteBuffer[nodes];
    on(Kind.DELAY, Runnable::run, body -> new long[] {delayMillis = body[0]});
  }

  /** Connects to every other node. Handlers must be registered before. */
  void connect(String[] hosts, int basePort) throws IOException {
    IntFunction<InetSocketAddress> address =
        node -> new InetSocketAddress(hosts[node % hosts.length], basePort + node);
    try (var server = ServerSocketChannel.open().bind(address.apply(self), nodes)) {
      for (int node = 0; node < self; node++) {
        channels[node] = dial(address.apply(node));
        channels[node].write(ByteBuffer.wrap(new byte[] {(byte) self}));
      }
      for (int later = self + 1; later < nodes; later++) {
        SocketChannel channel = server.accept();
        ByteBuffer hello = ByteBuffer.allocate(1);
        channel.read(hello);
        channels[Byte.toUnsignedInt(hello.get(0))] = channel;
      }
    }
    for (int node = 0; node < nodes; node++) {
      sendBuffers[node] = newBuffer();
    }
    for (int node = 0; node < nodes; node++) {
      int peer = node;
      if (peer != self) {
        channels[peer].setOption(StandardSocketOptions.TCP_NODELAY, true);
        Thread.ofPlatform().start(() -> receive(peer));
      }
    }
  }

  /** The handler runs on a connection's thread, so it must neither block nor send. */
  void on(Kind kind, Consumer<Request> handler) {
    handlers.put(kind, handler);
  }

  void on(Kind kind, Executor executor, UnaryOperator<long[]> handler) {
    on(kind, request -> executor.execute(() -> request.reply.accept(handler.apply(request.body))));
  }

  CompletableFuture<long[]> call(int node, Kind kind, long... body) {
    var reply = new CompletableFuture<long[]>();
    long id = lastId.incrementAndGet();
    pending.put(id, reply);
    send(node, kind, id, body);
    return reply;
  }

  /** Sends a message that gets no reply. */
  void tell(int node, Kind kind, long... body) {
    send(node, kind, 0, body);
  }

  /** Sends each node its body, unless that is null, and waits for all replies. */
  long[][] exchange(Kind kind, IntFunction<long[]> bodies) {
    List<CompletableFuture<long[]>> replies = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      long[] body = bodies.apply(node);
      replies.add(body == null ? CompletableFuture.completedFuture(EMPTY) : call(node, kind, body));
    }
    return replies.stream().map(CompletableFuture::join).toArray(long[][]::new);
  }

  /** The node that stores a label. These bits choose no slot or page within a node. */
  int owner(long low) {
    return (int) ((low & 0xffff) * nodes >>> 16);
  }

  private void send(int node, Kind kind, long id, long[] body) {
    if (node == self) {
      deliver(self, kind, id, body);
    } else if (delayMillis > 0) {
      delayed.schedule(() -> write(node, kind, id, body), delayMillis, TimeUnit.MILLISECONDS);
    } else {
      write(node, kind, id, body);
    }
  }

  private void deliver(int from, Kind kind, long id, long[] body) {
    if (kind == Kind.REPLY) {
      pending.remove(id).complete(body);
    } else {
      Consumer<long[]> reply = id == 0 ? _ -> {} : result -> send(from, Kind.REPLY, id, result);
      handlers.get(kind).accept(new Request(from, body, reply));
    }
  }

  private void write(int node, Kind kind, long id, long[] body) {
    Counter.MESSAGES.add(1);
    Counter.NETWORK_BYTES.add(8L * (HEADER_LONGS + body.length));
    ByteBuffer buffer = sendBuffers[node];
    synchronized (buffer) {
      buffer.clear().putLong(kind.ordinal()).putLong(id).putLong(body.length);
      int sent = 0;
      do {
        int count = Math.min(body.length - sent, buffer.remaining() / 8);
        buffer.asLongBuffer().put(body, sent, count);
        buffer.position(buffer.position() + 8 * count).flip();
        try {
          while (buffer.hasRemaining()) {
            channels[node].write(buffer);
          }
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
        buffer.clear();
        sent += count;
      } while (sent < body.length);
    }
  }

  private void receive(int peer) {
    ByteBuffer buffer = newBuffer().flip();
    try {
      while (true) {
        long[] header = read(channels[peer], buffer, HEADER_LONGS);
        long[] body = read(channels[peer], buffer, (int) header[2]);
        deliver(peer, Kind.values()[(int) header[0]], header[1], body);
      }
    } catch (IOException closed) {
      // In an orderly end this node exits during the pause. Otherwise the peer has failed.
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(5));
      throw new UncheckedIOException(closed);
    }
  }

  private static long[] read(SocketChannel channel, ByteBuffer buffer, int length)
      throws IOException {
    long[] values = new long[length];
    for (int done = 0; done < length; ) {
      if (buffer.remaining() < 8) {
        if (channel.read(buffer.compact()) < 0) {
          throw new EOFException();
        }
        buffer.flip();
      }
      int count = Math.min(length - done, buffer.remaining() / 8);
      buffer.asLongBuffer().get(values, done, count);
      buffer.position(buffer.position() + 8 * count);
      done += count;
    }
    return values;
  }

  private static SocketChannel dial(InetSocketAddress address) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return SocketChannel.open(address);
      } catch (IOException notYet) {
        if (tries == CONNECT_TRIES) {
          throw notYet;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }

  private static ByteBuffer newBuffer() {
    return ByteBuffer.allocateDirect(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }
}
