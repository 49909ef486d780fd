package io.ringstream.shard.protocol;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.SaveMessages.AwaitSaves;
import io.ringstream.shard.protocol.SaveMessages.ManySaved;
import io.ringstream.shard.protocol.SaveMessages.SaveMany;
import io.ringstream.shard.protocol.ShardMessages.AllSaved;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.SaveAll;
import io.ringstream.shard.protocol.ShardMessages.SaveResult;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the messages of a {@link BatchCoalescer}. Each batch is saved as if it had come alone, or
 * is passed on to its leader together with those of other gateways.
 *
 * <p>One reply usually has all results. If some are late, the others go ahead of them, so that a
 * shard without a leader or without credit holds up only its own batches. One loop uses it.
 */
public final class SharedSaves {
  /** The gateways of a row send on one beat, and their messages arrive within this time. */
  static final long GATHER_MILLIS = 15;

  static final long PATIENCE_MILLIS = 300;

  /** Beyond this, batches are declined, and their gateways send them straight to the leaders. */
  static final long MAX_PASSING_BYTES = 4 << 20;

  private static final long SWEEP_MILLIS = 100;

  private final LoopRpc endpoint;
  private final Function<Save, CompletableFuture<Saved>> save;
  private final BatchCoalescer onward;

  /** By ticket. Each has a batch that some queue holds, or results that are yet to be fetched. */
  private final Map<Long, OpenMessage> open = new LinkedHashMap<>();

  private long nextTicket;
  private long passingBytes;
  private boolean sweeping;

  private final class OpenMessage {
    final long ticket = nextTicket++;
    final long deadlineMillis;
    final List<Integer> places = new ArrayList<>();
    final List<SaveResult> results = new ArrayList<>();
    int unfinished;
    long askedMillis;
    @Nullable CompletableFuture<ManySaved> reply;

    OpenMessage(List<Save> saves) {
      unfinished = saves.size();
      deadlineMillis = now() + saves.stream().mapToLong(Save::timeoutMillis).max().orElse(0);
    }

    CompletableFuture<ManySaved> ask() {
      var next = new CompletableFuture<ManySaved>();
      reply = next;
      askedMillis = now();
      replyIfDue();
      return next;
    }

    void finish(int place, SaveResult result) {
      places.add(place);
      results.add(result);
      if (--unfinished == 0) {
        replyIfDue();
      }
    }

    void replyIfDue() {
      boolean isLate = !results.isEmpty() && now() - askedMillis >= PATIENCE_MILLIS;
      if (reply == null || !(unfinished == 0 || isLate)) {
        return;
      }
      if (unfinished == 0) {
        open.remove(ticket);
      }
      int[] finished = places.stream().mapToInt(place -> place).toArray();
      reply.complete(new ManySaved(finished, List.copyOf(results), ticket));
      reply = null;
      places.clear();
      results.clear();
    }
  }

  /**
   * @param firstTicket is random, so that no ticket of this node's last run is taken for a new one
   */
  public SharedSaves(
      LoopRpc endpoint, Function<Save, CompletableFuture<Saved>> save, long firstTicket) {
    this.endpoint = endpoint;
    this.save = save;
    this.nextTicket = firstTicket;
    this.onward = new BatchCoalescer(endpoint, GATHER_MILLIS, () -> true);
  }

  public void serve() {
    endpoint.serve(SaveAll.class, this::saveAll);
    endpoint.serve(SaveMany.class, this::saveMany);
    endpoint.serve(AwaitSaves.class, this::await);
  }

  private CompletableFuture<AllSaved> saveAll(SaveAll all) {
    List<CompletableFuture<SaveResult>> results =
        all.saves().stream().map(one -> saveHere(one).handle(SaveResult::of)).toList();
    return Futures.all(results).thenApply(AllSaved::new);
  }

  private CompletableFuture<ManySaved> saveMany(SaveMany many) {
    var message = new OpenMessage(many.saves());
    open.put(message.ticket, message);
    for (int i = 0; i < many.saves().size(); i++) {
      int place = i;
      Save one = many.saves().get(place);
      int leader = many.leaders()[place];
      (leader == endpoint.self() ? saveHere(one) : passOn(leader, one))
          .whenComplete((saved, failure) -> message.finish(place, SaveResult.of(saved, failure)));
    }
    sweepLater();
    return message.ask();
  }

  private CompletableFuture<ManySaved> await(AwaitSaves request) {
    OpenMessage message = open.get(request.ticket());
    if (message == null || message.reply != null) {
      throw RpcException.unknown("the results are gone");
    }
    return message.ask();
  }

  /** A refusal concerns one batch only. A broken invariant must reach the loop, and stop it. */
  private CompletableFuture<Saved> saveHere(Save one) {
    try {
      return save.apply(one);
    } catch (Refusal | RpcException refused) {
      return failedFuture(refused);
    }
  }

  private CompletableFuture<Saved> passOn(int leader, Save one) {
    long bytes = one.fragment().bytes();
    if (passingBytes + bytes > MAX_PASSING_BYTES) {
      return failedFuture(new RpcException(RpcException.Kind.DECLINED, leader, "no room to relay"));
    }
    passingBytes += bytes;
    return onward.send(leader, one).whenComplete((_, _) -> passingBytes -= bytes);
  }

  /** A timer for each message would wake the loop once more for each. */
  private void sweepLater() {
    if (!sweeping && !open.isEmpty()) {
      sweeping = true;
      endpoint.loop().after(SWEEP_MILLIS, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    List.copyOf(open.values()).forEach(OpenMessage::replyIfDue);
    // A caller that still waits gets its reply all the same, since every batch has a deadline.
    open.values().removeIf(message -> now() > message.deadlineMillis);
    sweepLater();
  }

  private long now() {
    return endpoint.loop().nowMillis();
  }
}
