package io.ringstream.harness.recorder;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** Keeps one producer's side of the contract: at most 64 consecutive sequences under way. */
final class Producer {
  private static final int WINDOW = 64;

  private final Set<Long> endedEarly = new HashSet<>();
  private final Map<Long, Semaphore> waiting = new HashMap<>();
  private long next;
  private long oldestUnderWay;

  synchronized long nextSequence() {
    return next++;
  }

  void awaitTurn(long sequence) {
    var turn = new Semaphore(0);
    synchronized (this) {
      if (sequence < oldestUnderWay + WINDOW) {
        return;
      }
      waiting.put(sequence, turn);
    }
    ThreadScope.acquire(turn);
  }

  synchronized void end(long sequence) {
    endedEarly.add(sequence);
    while (endedEarly.remove(oldestUnderWay)) {
      Semaphore turn = waiting.remove(oldestUnderWay++ + WINDOW);
      if (turn != null) {
        turn.release();
      }
    }
  }
}
