package io.ringstream.harness.recorder;

import io.ringstream.api.Order;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Ordering;
import io.ringstream.harness.history.History.Verb;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Gives orders, and watches each until it ends. */
final class Operators implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** A cut of the full history may take half an hour. */
  private static final Duration LONGEST_ORDER = Duration.ofHours(1);

  private final Wire wire;
  private final Crew watchers = new Crew();
  private final Queue<Ordering> orderings = new ConcurrentLinkedQueue<>();
  private final Map<Instruction, Order> lastSeen = new ConcurrentHashMap<>();

  Operators(Wire wire) {
    this.wire = wire;
  }

  Order place(Instruction instruction) {
    Order order = send(instruction, Verb.PLACE, instruction.request()).as(Order.class);
    if (lastSeen.putIfAbsent(instruction, order) == null) {
      watchers.start(() -> watch(instruction));
    }
    return order;
  }

  Reply cancel(Instruction instruction) {
    return send(instruction, Verb.CANCEL, Request.delete(instruction.path()));
  }

  Order awaitEnd(Instruction instruction) {
    return Await.until(
        instruction + " to end",
        LONGEST_ORDER,
        () -> {
          watchers.busy();
          return Objects.requireNonNull(lastSeen.get(instruction));
        },
        Client::hasEnded);
  }

  void awaitAll() {
    lastSeen.keySet().forEach(this::awaitEnd);
  }

  List<Ordering> orderings() {
    return List.copyOf(orderings);
  }

  @Override
  public void close() {
    watchers.close();
  }

  private void watch(Instruction instruction) {
    while (!Client.hasEnded(Objects.requireNonNull(lastSeen.get(instruction)))) {
      Reply reply = send(instruction, Verb.LOOK, Request.get(instruction.path()));
      if (reply.isSuccess() && reply.as(Order.class).kind() == instruction.kind()) {
        lastSeen.put(instruction, reply.as(Order.class));
      }
      Await.sleep(BETWEEN_LOOKS);
    }
  }

  private Reply send(Instruction instruction, Verb verb, Request request) {
    List<Exchange> exchanges = wire.untilFinal(request);
    orderings.add(new Ordering(instruction, verb, exchanges));
    return exchanges.getLast().reply();
  }
}
