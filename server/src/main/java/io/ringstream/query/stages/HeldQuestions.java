package io.ringstream.query.stages;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Keeps fresh questions on this node while the ring is too far behind to answer them. Clients pile
 * up meanwhile, and their questions would cost the head and the homes the time in which the ring
 * could catch up. So only a few go on, and the first answer releases all. A refusal comes no sooner
 * than the head's would, or clients would only ask more often. One loop uses it.
 */
final class HeldQuestions {
  /** A question that fails sooner has not waited for the ring. */
  static final long LATE_MILLIS = 2_000;

  static final int MAX_SCOUTS = 4;

  private final EventLoop loop;
  private final SequencedSet<Question<?>> held = new LinkedHashSet<>();
  private boolean isRingBehind;
  private int scouts;

  private record Question<R>(
      LongFunction<CompletableFuture<R>> send, long deadlineMillis, CompletableFuture<R> reply) {}

  HeldQuestions(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code send} takes the time that is left. */
  <R> CompletableFuture<R> ask(LongFunction<CompletableFuture<R>> send, long timeoutMillis) {
    var question =
        new Question<>(send, loop.nowMillis() + timeoutMillis, new CompletableFuture<>());
    if (isRingBehind && scouts == MAX_SCOUTS) {
      held.add(question);
      loop.after(timeoutMillis, () -> refuseIfHeld(question));
    } else {
      send(question);
    }
    return question.reply();
  }

  private <R> void send(Question<R> question) {
    int asScout = isRingBehind ? 1 : 0;
    scouts += asScout;
    long sentMillis = loop.nowMillis();
    CompletableFuture<R> reply =
        question.send().apply(Math.max(1, question.deadlineMillis() - sentMillis));
    Futures.relay(reply, question.reply());
    loop.when(
        reply,
        _ -> {
          scouts -= asScout;
          isRingBehind = false;
          List<Question<?>> released = List.copyOf(held);
          held.clear();
          released.forEach(this::send);
        },
        failure -> {
          scouts -= asScout;
          isRingBehind |= loop.nowMillis() - sentMillis >= LATE_MILLIS && mayMeanBehind(failure);
          if (scouts < MAX_SCOUTS && !held.isEmpty()) {
            // The newest has the most time left.
            send(held.removeLast());
          }
        });
  }

  private static boolean mayMeanBehind(Throwable failure) {
    return failure instanceof RpcException
        || (failure instanceof Refusal refusal && refusal.code() == Code.RING_BEHIND);
  }

  private void refuseIfHeld(Question<?> question) {
    if (held.remove(question)) {
      question
          .reply()
          .completeExceptionally(
              new Refusal(
                  Code.RING_BEHIND,
                  "The ring is still catching up with the newest links. Ask again in a moment."));
    }
  }
}
