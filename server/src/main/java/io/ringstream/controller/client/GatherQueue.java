package io.ringstream.controller.client;

import io.ringstream.platform.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The requests of one kind that wait at a {@link Gatherer}, to be sent on together. */
final class GatherQueue<Q, R> {
  /** Several rows' worth, and far less than a message may hold. */
  static final int MAX_REQUESTS = 64;

  private final EventLoop loop;
  private final Function<List<Q>, CompletableFuture<List<R>>> send;
  private final R askDirectly;
  private List<Q> requests = new ArrayList<>();
  private List<CompletableFuture<R>> replies = new ArrayList<>();
  private long dueMillis = Long.MIN_VALUE / 2;
  private long timerMillis = Long.MAX_VALUE;

  /**
   * @param send completes on the loop, with the replies in the order of the requests
   * @param askDirectly the reply to each of them if that fails
   */
  GatherQueue(EventLoop loop, Function<List<Q>, CompletableFuture<List<R>>> send, R askDirectly) {
    this.loop = loop;
    this.send = send;
    this.askDirectly = askDirectly;
  }

  CompletableFuture<R> add(Q request) {
    var reply = new CompletableFuture<R>();
    requests.add(request);
    replies.add(reply);
    sendIfDue();
    return reply;
  }

  /** Sends nothing for that long from now, whatever an earlier call said. */
  void holdFor(long millis) {
    dueMillis = loop.nowMillis() + millis;
    sendIfDue();
  }

  private void sendIfDue() {
    if (requests.isEmpty()) {
      return;
    }
    long now = loop.nowMillis();
    if (now >= dueMillis || requests.size() >= MAX_REQUESTS) {
      sendAll();
    } else if (dueMillis < timerMillis) {
      timerMillis = dueMillis;
      loop.after(
          dueMillis - now,
          () -> {
            timerMillis = Long.MAX_VALUE;
            sendIfDue();
          });
    }
  }

  private void sendAll() {
    List<Q> sent = requests;
    List<CompletableFuture<R>> awaited = replies;
    requests = new ArrayList<>();
    replies = new ArrayList<>();
    send.apply(sent)
        .whenComplete(
            (all, failure) -> {
              boolean isAnswered = failure == null && all.size() == awaited.size();
              for (int i = 0; i < awaited.size(); i++) {
                awaited.get(i).complete(isAnswered ? all.get(i) : askDirectly);
              }
            });
  }
}
