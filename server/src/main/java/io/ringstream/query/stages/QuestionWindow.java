package io.ringstream.query.stages;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairQueue;
import io.ringstream.platform.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * Limits the questions that this node has at one head, so that only finished work admits more. The
 * window grows with prompt answers and shrinks with late ones. If the head itself fails, it is
 * small again, as it must be for a new one.
 *
 * <p>The others wait here, where tokens and their clients take turns. Each client's newest goes
 * first: if not all can be answered, the oldest would run out of time at the head. One loop uses
 * it. See journal/question-windows.md.
 */
final class QuestionWindow<R> {
  /**
   * An answer is late if it waited longer for other things than for links, and at least so long.
   */
  static final long LATE_MILLIS = 500;

  /** A question that has waited is not sent with less time left. */
  static final long MIN_LEFT_MILLIS = 800;

  /** A head that declines at once would otherwise be asked as fast as it can decline. */
  static final long REST_AFTER_FAILURE_MILLIS = 100;

  private static final long TICK_MILLIS = 100;

  /** After so many ticks, the window is cut back to twice what was used of it. */
  private static final int TICKS_PER_PERIOD = 20;

  private final EventLoop loop;
  private final int leastSize;
  private final ToLongFunction<R> excusedMillis;
  private final Runnable onUnused;
  private final FairQueue<Question<R>> waiting = new FairQueue<>();
  private final Multiset<String> tokensAtHead = HashMultiset.create();
  private double size;
  private long used;
  private long mostUsed;
  private int ticks;
  private long answeredMillis = Long.MIN_VALUE;

  private record Question<R>(
      ClientKey sender,
      long weight,
      LongFunction<CompletableFuture<R>> send,
      long askedMillis,
      long deadlineMillis,
      CompletableFuture<R> reply)
      implements FairQueue.Item {}

  /**
   * @param excusedMillis the part of an answer's time that fewer questions would not have saved
   * @param onUnused runs when it has been empty for a period. It must not be used after that.
   */
  QuestionWindow(
      EventLoop loop, int leastSize, ToLongFunction<R> excusedMillis, Runnable onUnused) {
    this.loop = loop;
    this.leastSize = leastSize;
    this.excusedMillis = excusedMillis;
    this.onUnused = onUnused;
    this.size = leastSize;
    loop.after(TICK_MILLIS, this::tick);
  }

  /** {@code send} takes the time that is left, and its result must complete on the loop. */
  CompletableFuture<R> ask(
      ClientKey sender, int weight, LongFunction<CompletableFuture<R>> send, long timeoutMillis) {
    long now = loop.nowMillis();
    var question =
        new Question<>(sender, weight, send, now, now + timeoutMillis, new CompletableFuture<>());
    // A token's only question need not wait for those of others, which may be large.
    if (used < size
        || (!tokensAtHead.contains(sender.token()) && tokensAtHead.size() < size + leastSize)) {
      send(question);
    } else {
      waiting.add(question);
    }
    return question.reply();
  }

  private void send(Question<R> question) {
    used += question.weight();
    mostUsed = Math.max(mostUsed, used);
    tokensAtHead.add(question.sender().token());
    long sentMillis = loop.nowMillis();
    loop.when(
        question.send().apply(question.deadlineMillis() - sentMillis),
        answer -> {
          answeredMillis = loop.nowMillis();
          long excused = excusedMillis.applyAsLong(answer);
          if (answeredMillis - sentMillis - excused > Math.max(LATE_MILLIS, excused)) {
            shrink(question);
          } else if (!waiting.isEmpty()) {
            size += question.weight();
          }
          release(question);
          question.reply().complete(answer);
        },
        failure -> {
          if (failure instanceof Refusal refusal && refusal.code() == Code.RING_BEHIND) {
            // A prompt one is for a watermark that does not exist yet.
            if (loop.nowMillis() - sentMillis > LATE_MILLIS) {
              shrink(question);
            }
            release(question);
          } else {
            size = leastSize;
            loop.after(REST_AFTER_FAILURE_MILLIS, () -> release(question));
          }
          question.reply().completeExceptionally(failure);
        });
  }

  private void shrink(Question<R> late) {
    size = Math.max(leastSize, size - late.weight() / 2.0);
  }

  private void release(Question<R> done) {
    used -= done.weight();
    tokensAtHead.remove(done.sender().token());
    while (used < size && !waiting.isEmpty()) {
      Question<R> next = waiting.takeNewest();
      if (isOutOfTime(next)) {
        refuse(next);
      } else {
        send(next);
      }
    }
  }

  private void tick() {
    waiting.takeAll(this::isOutOfTime).forEach(this::refuse);
    if (++ticks % TICKS_PER_PERIOD == 0) {
      if (mostUsed == 0) {
        onUnused.run();
        return;
      }
      size = Math.max(leastSize, Math.min(size, 2.0 * mostUsed));
      mostUsed = used;
    }
    loop.after(TICK_MILLIS, this::tick);
  }

  private boolean isOutOfTime(Question<R> question) {
    return question.deadlineMillis() - loop.nowMillis() < MIN_LEFT_MILLIS;
  }

  private void refuse(Question<R> question) {
    question
        .reply()
        .completeExceptionally(
            answeredMillis >= question.askedMillis()
                ? Refusal.unavailable("Too many questions are waiting. Ask again in a moment.")
                : new Refusal(
                    Code.RING_BEHIND,
                    "The ring is still catching up with the newest links. Ask again in a moment."));
  }
}
