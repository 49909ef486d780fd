package io.ringstream.cli.order;

import io.ringstream.api.Order;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Orders;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** What cuts, mutes and taggings share: they are placed, followed, listed and shown alike. */
public abstract class OrderCommand implements Callable<Integer> {
  @Mixin Selection selection;
  @Mixin Placing placing;
  @Mixin Remote remote;

  abstract Orders orders(Ringstream cluster);

  @Command(description = "List them all, oldest first.")
  public void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<Order> all = orders(cluster).list();
      remote.show(all, terminal -> terminal.table(OrderText.listing(all)));
    }
  }

  @Command(description = "Show one, and how far it has got.")
  public void show(@Parameters(paramLabel = "ID") String id) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      Order order = orders(cluster).find(id);
      remote.show(
          order,
          terminal -> {
            terminal.print(OrderText.sentence(order));
            terminal.table(OrderText.details(order));
          });
    }
  }

  /** {@code order} is given the id and the predicate. Returns the exit code. */
  int place(Ringstream cluster, Order.Kind kind, BiFunction<String, String, Order> order) {
    String id = placing.id(kind);
    Order placed = selection.submit(remote.terminal(), predicate -> order.apply(id, predicate));
    Order last = placing.noWait ? placed : follow(cluster, placed);
    report(last);
    return Exit.yesIf(last.state() != Order.State.FAILED && last.state() != Order.State.CANCELLED);
  }

  int withdraw(String id) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      Order last = follow(cluster, orders(cluster).withdraw(id));
      report(last);
      return Exit.yesIf(last.state() != Order.State.FAILED);
    }
  }

  private Order follow(Ringstream cluster, Order order) {
    if (order.state() != Order.State.QUEUED && order.state() != Order.State.RUNNING) {
      return order;
    }
    Terminal terminal = remote.terminal();
    terminal.note(OrderText.name(order) + " is ordered, and goes on even if you stop waiting.");
    try {
      return orders(cluster).await(order.id(), now -> terminal.progress(OrderText.progress(now)));
    } finally {
      terminal.endProgress();
    }
  }

  private void report(Order order) {
    remote.show(order, terminal -> terminal.print(OrderText.sentence(order)));
    OrderText.warning(order).ifPresent(remote.terminal()::note);
  }
}
