package io.ringstream.cli.order;

import static java.util.Objects.requireNonNullElse;

import io.ringstream.api.Order;
import io.ringstream.cli.terminal.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Orders, in words. */
final class OrderText {
  private OrderText() {}

  /** Such as "The cut week-52". */
  static String name(Order order) {
    String kind = order.kind() == Order.Kind.UNMUTE ? "lifting of" : Spelling.word(order.kind());
    return "The " + kind + " " + order.id();
  }

  static String sentence(Order order) {
    return name(order)
        + switch (order.state()) {
          case QUEUED -> " is queued.";
          case RUNNING -> " is running: " + progress(order);
          case DONE -> " took effect at watermark " + effect(order) + ".";
          case CANCELLED -> " was cancelled, and changed nothing.";
          case FAILED -> " failed, and changed nothing. " + requireNonNullElse(order.reason(), "");
        };
  }

  /** Whoever has mistyped a name must not believe that the evidence is now protected. */
  static Optional<String> warning(Order order) {
    return Objects.equals(order.matched(), 0L)
        ? Optional.of(
            "Warning: it matched no stored link"
                + (order.kind() == Order.Kind.TAGGING ? ", so nothing was tagged" : "")
                + ". Names have a prefix, as in host:10.1.2.3.")
        : Optional.empty();
  }

  static String progress(Order order) {
    return Spelling.bar(requireNonNullElse(order.progress(), 0.0))
        + (order.secondsLeft() == null
            ? ""
            : ", " + Spelling.number(order.secondsLeft()) + " s left");
  }

  static List<List<String>> details(Order order) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("links", links(order)));
    rows.add(List.of("ordered", Spelling.time(order.orderedAt()) + " by " + order.orderedBy()));
    rows.add(List.of("scope", "watermark " + Spelling.number(order.scope())));
    if (order.maxDropped() != null) {
      rows.add(List.of("limit", Spelling.count(order.maxDropped(), "link")));
    }
    if (order.kind() == Order.Kind.CUT && order.state() == Order.State.DONE) {
      rows.add(List.of("purged", order.purged() ? "yes, from every disk" : "not yet"));
    }
    return rows;
  }

  static List<List<String>> listing(List<Order> orders) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("ID", "STATE", "ORDERED", "BY", "LINKS"));
    for (Order order : orders) {
      rows.add(
          List.of(
              order.id(),
              state(order),
              Spelling.time(order.orderedAt()),
              order.orderedBy(),
              links(order)));
    }
    return rows;
  }

  private static String state(Order order) {
    String state =
        (order.kind() == Order.Kind.UNMUTE ? "lifting " : "") + Spelling.word(order.state());
    if (order.state() == Order.State.RUNNING && order.progress() != null) {
      return state + ", " + Spelling.percent(order.progress());
    }
    if (order.matched() != null) {
      return state + ", matched " + Spelling.number(order.matched());
    }
    return order.kind() == Order.Kind.CUT && order.dropped() != null
        ? state + ", dropped " + Spelling.number(order.dropped())
        : state;
  }

  private static String links(Order order) {
    return order.predicate() + (order.tag() == null ? "" : "  -> " + order.tag());
  }

  private static String effect(Order order) {
    String watermark = Spelling.number(requireNonNullElse(order.watermark(), order.scope()));
    if (order.matched() != null) {
      return watermark + ": " + Spelling.count(order.matched(), "link") + " matched";
    }
    if (order.kind() != Order.Kind.CUT || order.dropped() == null) {
      return watermark;
    }
    return watermark
        + ": "
        + Spelling.count(order.dropped(), "link")
        + " dropped"
        + (order.kept() == null ? "" : ", about " + Spelling.number(order.kept()) + " kept")
        + (requireNonNullElse(order.held(), 0L) == 0
            ? ""
            : ", " + Spelling.number(requireNonNullElse(order.held(), 0L)) + " of them by a hold");
  }
}
