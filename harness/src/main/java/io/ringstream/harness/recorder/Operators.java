package io.ringstream.harness.recorder;

import io.ringstream.api.Order;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.HoldChange;
import io.ringstream.harness.history.History.Ordering;
import io.ringstream.harness.history.History.Verb;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Rule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Gives orders, and watches each until it ends. */
final class Operators implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** A cut of the full history may take half an hour. */
  private static final Duration LONGEST_ORDER = Duration.ofHours(1);

  private final Wire wire;
  private final Crew watchers = new Crew();
  private final Queue<Ordering> orderings = new ConcurrentLinkedQueue<>();
  private final Map<Instruction, Order> lastSeen = new ConcurrentHashMap<>();
  private final Queue<HoldChange> holdChanges = new ConcurrentLinkedQueue<>();
  private final Crew clerk = new Crew();
  private volatile boolean dismissed;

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

  /** Sets a hold, or lifts it if {@code keep} is null. */
  void changeHold(String id, @Nullable Rule keep) {
    String path = "/v1/holds/" + id;
    Request request =
        keep == null ? Request.delete(path) : Request.put(path, Map.of("keep", keep.cel()));
    holdChanges.add(new HoldChange(id, keep, wire.untilFinal(request)));
  }

  List<HoldChange> holdChanges() {
    return List.copyOf(holdChanges);
  }

  void hire(Routine routine, Duration pause) {
    clerk.start(
        () -> {
          for (Await.sleep(pause); !dismissed; Await.sleep(pause)) {
            Instruction next = routine.next();
            place(next);
            awaitEnd(next);
          }
        });
  }

  void dismiss() {
    dismissed = true;
    Await.until("the last order", LONGEST_ORDER, clerk::busy, busy -> busy == 0);
  }

  Order awaitEnd(Instruction instruction) {
    return Await.until(
        instruction + " to end", LONGEST_ORDER, () -> lastSeen(instruction), Client::hasEnded);
  }

  void awaitAll() {
    lastSeen.keySet().forEach(this::awaitEnd);
  }

  /** Asks again after every cut, since one that has ended must stay as it was. */
  void revisitCuts() {
    for (Instruction instruction : lastSeen.keySet()) {
      if (instruction.kind() == Order.Kind.CUT) {
        send(instruction, Verb.LOOK, Request.get(instruction.path()));
      }
    }
  }

  Order lastSeen(Instruction instruction) {
    watchers.busy();
    return Objects.requireNonNull(lastSeen.get(instruction));
  }

  List<Ordering> orderings() {
    return List.copyOf(orderings);
  }

  @Override
  public void close() {
    clerk.close();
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
