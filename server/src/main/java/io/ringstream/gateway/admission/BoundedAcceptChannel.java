package io.ringstream.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.transport.Transport;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A listening socket that leaves new connections in the kernel's backlog while too many sockets are
 * open. {@link io.ringstream.gateway.ConnectionLimiter} alone cannot bound them: sockets are
 * accepted on another thread, which in a storm of reconnections runs so far ahead of the event loop
 * that the process has no descriptor left for its own files.
 */
public final class BoundedAcceptChannel extends NioServerSocketChannel {
  private static final long PAUSE_MILLIS = 5;

  private final int maxOpen;
  private final AtomicInteger open = new AtomicInteger();

  BoundedAcceptChannel(int maxOpen) {
    this.maxOpen = maxOpen;
  }

  /** Returns a transport that makes Vert.x listen with this channel. */
  public static Transport transport(int maxOpen) {
    return new Chosen(
        new NioTransport() {
          @Override
          public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domain) {
            return () -> new BoundedAcceptChannel(maxOpen);
          }
        });
  }

  @Override
  protected int doReadMessages(List<Object> accepted) throws Exception {
    if (open.get() >= maxOpen) {
      config().setAutoRead(false);
      eventLoop().schedule(() -> config().setAutoRead(true), PAUSE_MILLIS, MILLISECONDS);
      return 0;
    }
    int count = super.doReadMessages(accepted);
    if (count > 0) {
      count((Channel) accepted.getLast());
    }
    return count;
  }

  /** A closed socket keeps its descriptor until the next select, and timers run only after that. */
  private void count(Channel channel) {
    open.incrementAndGet();
    channel
        .closeFuture()
        .addListener(_ -> channel.eventLoop().schedule(open::decrementAndGet, 1, MILLISECONDS));
  }

  private record Chosen(NioTransport implementation) implements Transport {
    @Override
    public String name() {
      return "turnstile";
    }

    @Override
    public boolean available() {
      return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
      return null;
    }
  }
}
