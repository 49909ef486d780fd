package io.ringstream.client;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.ringstream.api.Order;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cluster's cuts, its mutes or its taggings. */
public final class Orders {
  private static final Duration POLL = Duration.ofMillis(200);

  private final Transport transport;
  private final String path;
  private final Duration patience;

  private record Listing(@JsonAlias({"cuts", "mutes", "taggings"}) List<Order> orders) {}

  Orders(Transport transport, String path, Duration patience) {
    this.transport = transport;
    this.path = path;
    this.patience = patience;
  }

  /** Oldest first. */
  public List<Order> list() {
    return transport.call(new Request("GET", path), Listing.class, patience).orders();
  }

  public Order find(String id) {
    return call(new Request("GET", path, id));
  }

  /** Cancels an order that has not taken effect, or lifts a mute that has. */
  public Order withdraw(String id) {
    return call(new Request("DELETE", path, id));
  }

  /** Waits until the order is done, cancelled or failed, and shows each look to the watcher. */
  public Order await(String id, Consumer<Order> watcher) {
    while (true) {
      Order order = find(id);
      watcher.accept(order);
      if (order.state() != Order.State.QUEUED && order.state() != Order.State.RUNNING) {
        return order;
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException interrupt) {
        throw Transport.cancelled();
      }
    }
  }

  Order place(String id, Map<String, ?> body) {
    return call(new Request("PUT", path, id).json(body));
  }

  private Order call(Request request) {
    Order order = transport.call(request, Order.class, patience);
    transport.saw(order.watermark() == null ? order.scope() : order.watermark());
    return order;
  }
}
