package io.ringstream.ring;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.control.ControlMessages.Role;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Generation;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.Sighted;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The questions that wait at the head, and when each may board. A question first waits for a read
 * of control that began after it arrived. That read names the watermark that makes its answer
 * fresh, and proves that this ring still serves; a stale answer needs that proof too.
 */
final class Questions {
  private static final int MAX_SIGHTINGS = 50_000;
  private static final int MAX_SIGHTINGS_A_PARCEL = 10_000;

  private final boolean full;
  private final boolean stranded;
  private final List<Question> unread = new ArrayList<>();
  private final List<Question> waiting = new ArrayList<>();
  private int sightings;

  /** One question, from its arrival to its reply. */
  static final class Question {
    final Ask ask;
    final long sinceMillis;
    final CompletableFuture<Sighted> reply = new CompletableFuture<>();
    long freshAt;
    long lowest;
    long planVersion;

    Question(Ask ask, long sinceMillis) {
      this.ask = ask;
      this.sinceMillis = sinceMillis;
    }
  }

  Questions(Generation generation) {
    this.full = generation.isFull();
    this.stranded = generation.isStranded();
  }

  CompletableFuture<Sighted> add(Ask ask, long nowMillis) {
    int weight = 1 + ask.sightings().size();
    if (sightings + weight > MAX_SIGHTINGS) {
      throw Refusal.unavailable("Too many questions are waiting. Ask again in a moment.");
    }
    sightings += weight;
    var question = new Question(ask, nowMillis);
    question.reply.whenComplete((_, _) -> sightings -= weight);
    unread.add(question);
    return question.reply;
  }

  List<Question> takeUnread() {
    List<Question> taken = List.copyOf(unread);
    unread.clear();
    return taken;
  }

  void read(List<Question> questions, Horizon horizon) {
    for (Question question : questions) {
      long wanted = question.ask.freshness().minWatermark();
      if (horizon.role() != Role.SERVING) {
        question.reply.completeExceptionally(notServing());
      } else if (wanted > horizon.watermark()) {
        question.reply.completeExceptionally(
            new Refusal(
                Code.RING_BEHIND,
                "There is no watermark "
                    + wanted
                    + " yet: the newest is "
                    + horizon.watermark()
                    + "."));
      } else {
        question.freshAt = horizon.watermark();
        question.planVersion = horizon.planVersion();
        question.lowest = Math.max(wanted, horizon.floor());
        waiting.add(question);
      }
    }
  }

  /** Those that can be answered at {@code watermark}, where the ring is about to stand. */
  List<Question> board(long watermark, long nowMillis) {
    var boarding = new ArrayList<Question>();
    int room = MAX_SIGHTINGS_A_PARCEL;
    for (Iterator<Question> all = waiting.iterator(); all.hasNext() && room > 0; ) {
      Question question = all.next();
      boolean settles =
          question.ask.freshness().allowStale()
              && (full || nowMillis - question.sinceMillis >= question.ask.patienceMillis() / 2);
      if (watermark >= question.lowest && (watermark >= question.freshAt || settles)) {
        boarding.add(question);
        room -= question.ask.sightings().size();
        all.remove();
      }
    }
    return boarding;
  }

  /**
   * Refuses those that have waited long enough. A full ring will get no further, so none need wait.
   */
  void expire(long nowMillis) {
    waiting.removeIf(
        question ->
            (full || nowMillis - question.sinceMillis >= question.ask.patienceMillis())
                && question.reply.completeExceptionally(whyNot()));
  }

  void close() {
    Stream.concat(unread.stream(), waiting.stream())
        .forEach(question -> question.reply.completeExceptionally(notServing()));
    unread.clear();
    waiting.clear();
  }

  static PeerFailure notServing() {
    return PeerFailure.declined("this ring does not serve");
  }

  private Refusal whyNot() {
    if (stranded) {
      return new Refusal(
          Code.RING_FULL,
          "The ring filled while it was catching up, so it has no graph to answer from, though all links are saved. Order a cut or add nodes.");
    }
    return full
        ? new Refusal(
            Code.RING_FULL,
            "The ring is full, so it cannot take in the newest links, though they are saved. Order a cut or add nodes; until then, allow_stale=true gives exact answers about an older graph.")
        : new Refusal(
            Code.RING_BEHIND,
            "The ring is still catching up with the newest links. Ask again in a moment.");
  }
}
