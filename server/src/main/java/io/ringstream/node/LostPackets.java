package io.ringstream.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Tells from the pings whether this node loses many packets. TCP sends a lost packet again after
 * 200 ms or more, so such a ping returns that much later than those that were sent with it. If this
 * node is merely busy, they are all late together.
 */
final class LostPackets {
  private static final int PINGS = 45;
  private static final long RESEND_MILLIS = 190;
  private static final int ONE_LATE_IN = 4;

  private final Queue<Reply> recent = EvictingQueue.create(PINGS);
  private volatile int delayMillis;

  private record Reply(int peer, long behindMillis) {
    boolean isLate() {
      return behindMillis >= RESEND_MILLIS;
    }
  }

  /** What a loss usually costs, or 0 unless losses are many. Any thread may call. */
  int delayMillis() {
    return delayMillis;
  }

  /** {@code behindMillis} counts from the first reply to the pings that were sent together. */
  void noteReply(int peer, long behindMillis) {
    recent.add(new Reply(peer, behindMillis));
    List<Reply> replies = withoutWorstPeer();
    long[] late =
        replies.stream().filter(Reply::isLate).mapToLong(Reply::behindMillis).sorted().toArray();
    boolean areMany =
        recent.size() == PINGS && late.length > 0 && ONE_LATE_IN * late.length >= replies.size();
    delayMillis =
        areMany ? (int) Math.min(late[late.length / 2], LatencyProbes.PING_TIMEOUT_MILLIS) : 0;
  }

  /** One peer's own fault must not be held against this node. */
  private List<Reply> withoutWorstPeer() {
    return recent.stream()
        .filter(Reply::isLate)
        .collect(groupingBy(Reply::peer, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(worst -> recent.stream().filter(reply -> reply.peer() != worst.getKey()).toList())
        .orElse(List.of());
  }
}
