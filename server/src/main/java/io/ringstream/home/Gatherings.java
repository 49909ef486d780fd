package io.ringstream.home;

import io.ringstream.home.HomeMessages.Leg;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.home.HomeMessages.Stop;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the letters that reach one stop in one step of a round, until all that are expected have
 * come. Letters of different steps never travel together, because the reply to a later step may
 * wait for an earlier.
 */
final class Gatherings {
  /** A sender may never come, if its window has moved to another replica. */
  private static final long COMMON_WAIT_MILLIS = 150;

  private static final long LATER_WAIT_MILLIS = 10;
  private static final long KEEP_COUNT_MILLIS = 2_000;

  private final EventLoop loop;
  private final Map<Key, Gathering> gatherings = new HashMap<>();

  /** Takes the letters of so many senders or windows further. */
  interface Onward {
    CompletableFuture<LetterReplies> send(int count, Straggler awaited, List<Letter> letters);
  }

  private record Key(RoundStep step, Stop stop) {}

  Gatherings(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the replies to those letters. All legs to one stop must have the same way onward. */
  CompletableFuture<LetterReplies> add(Leg leg, List<Letter> letters, Onward onward) {
    return gatherings
        .computeIfAbsent(new Key(leg.step(), leg.to()), key -> new Gathering(key, leg, onward))
        .add(leg, letters);
  }

  private final class Gathering {
    private final Key key;
    private final Leg first;
    private final Onward onward;
    private List<Letter> letters = new ArrayList<>();
    private CompletableFuture<LetterReplies> replies = new CompletableFuture<>();
    private int held;
    private int missing;
    private boolean hasGivenUp;
    private long lastMillis = loop.nowMillis();
    private Straggler lastSender = Straggler.NONE;

    Gathering(Key key, Leg first, Onward onward) {
      this.onward = onward;
      this.key = key;
      this.first = first;
      this.missing = first.expected();
    }

    CompletableFuture<LetterReplies> add(Leg leg, List<Letter> more) {
      int from = letters.size();
      letters.addAll(more);
      int to = letters.size();
      CompletableFuture<LetterReplies> own = replies.thenApply(all -> all.between(from, to));
      if (key.step().isCommon() && missing < first.expected()) {
        long lateMillis = loop.nowMillis() - lastMillis;
        lastMillis += lateMillis;
        lastSender = new Straggler(leg.from(), lateMillis).behind(leg.awaited());
      }
      held += leg.count();
      missing -= leg.count();
      if (missing <= 0) {
        gatherings.remove(key);
        sendOn();
      } else if (held == leg.count()) {
        boolean isPatient = key.step().isCommon() && !hasGivenUp;
        loop.after(isPatient ? COMMON_WAIT_MILLIS : LATER_WAIT_MILLIS, this::stopWaiting);
      }
      return own;
    }

    /** It keeps the count for a while, so that the last sender need not wait as well. */
    private void stopWaiting() {
      if (held > 0) {
        hasGivenUp = true;
        sendOn();
        loop.after(KEEP_COUNT_MILLIS, () -> gatherings.remove(key, this));
      }
    }

    private void sendOn() {
      Straggler last = first.plan() == null ? Straggler.NONE : lastSender;
      try {
        Futures.relay(
            onward.send(held, last, letters).thenApply(all -> all.afterSender(last)), replies);
      } catch (RpcException declined) {
        replies.completeExceptionally(declined);
      }
      letters = new ArrayList<>();
      replies = new CompletableFuture<>();
      held = 0;
    }
  }
}
