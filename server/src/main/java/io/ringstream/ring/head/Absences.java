package io.ringstream.ring.head;

import io.ringstream.home.HomeMessages.CallRoll;
import io.ringstream.platform.loop.LoopRpc;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * The nodes that a head does without. One is <i>silent</i> until it replies again, and stays
 * <i>out</i> for a while longer. That while doubles if it is soon late again, so a node that keeps
 * stalling costs few rounds.
 */
final class Absences {
  private static final long MIN_OUT_MILLIS = 1_000;
  private static final long MAX_OUT_MILLIS = 64_000;
  private static final long ASK_AGAIN_MILLIS = 200;

  private final LoopRpc endpoint;
  private final IntConsumer onReturn;
  private final Map<Integer, Absence> latest = new TreeMap<>();
  private boolean closed;

  private static final class Absence {
    final long outMillis;
    final long untilMillis;
    boolean isSilent = true;
    boolean isOut = true;

    Absence(long nowMillis, long outMillis) {
      this.outMillis = outMillis;
      this.untilMillis = nowMillis + outMillis;
    }
  }

  Absences(LoopRpc endpoint, IntConsumer onReturn) {
    this.endpoint = endpoint;
    this.onReturn = onReturn;
  }

  List<Integer> out() {
    return latest.keySet().stream().filter(this::isOut).toList();
  }

  boolean isOut(int node) {
    Absence absence = latest.get(node);
    return absence != null && absence.isOut;
  }

  boolean isSilent(int node) {
    Absence absence = latest.get(node);
    return absence != null && absence.isSilent;
  }

  void leaveOut(int node) {
    leaveOut(node, MIN_OUT_MILLIS);
  }

  void leaveOut(int node, long leastMillis) {
    long now = endpoint.loop().nowMillis();
    Absence last = latest.get(node);
    var absence =
        new Absence(
            now,
            last == null || now - last.untilMillis > MAX_OUT_MILLIS
                ? leastMillis
                : Math.clamp(2 * last.outMillis, leastMillis, MAX_OUT_MILLIS));
    latest.put(node, absence);
    awaitReturn(node, absence);
  }

  void close() {
    closed = true;
  }

  private void awaitReturn(int node, Absence absence) {
    if (!isCurrent(node, absence)) {
      return;
    }
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, new CallRoll(), RoundRollCall.TIMEOUT_MILLIS),
            _ -> replied(node, absence),
            _ -> endpoint.loop().after(ASK_AGAIN_MILLIS, () -> awaitReturn(node, absence)));
  }

  private void replied(int node, Absence absence) {
    absence.isSilent = false;
    long leftMillis = absence.untilMillis - endpoint.loop().nowMillis();
    if (leftMillis > 0) {
      endpoint.loop().after(leftMillis, () -> awaitReturn(node, absence));
    } else if (isCurrent(node, absence)) {
      absence.isOut = false;
      onReturn.accept(node);
    }
  }

  private boolean isCurrent(int node, Absence absence) {
    return !closed && absence.equals(latest.get(node));
  }
}
