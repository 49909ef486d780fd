package io.ringstream.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Whose turn it is. Nodes take turns, except those that lately gave no reply or said that they are
 * slow.
 */
final class NodeSelector {
  /** Long beside the wait for a reply, so that a paused node costs a caller little. */
  static final Duration SHUNNED_FOR = Duration.ofSeconds(30);

  private final List<URI> urls;
  private final Map<URI, Long> shunnedUntilNanos = new HashMap<>();
  private final Set<URI> untrusted = new HashSet<>();
  private boolean hasHadReply;
  private int turn;

  NodeSelector(List<URI> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("A client needs the URL of at least one node.");
    }
    this.urls = List.copyOf(urls);
    this.turn = ThreadLocalRandom.current().nextInt(urls.size());
  }

  synchronized URI next(long nowNanos) {
    for (int tried = 0; tried < urls.size(); tried++) {
      URI url = advance();
      Long untilNanos = shunnedUntilNanos.get(url);
      if (untilNanos == null) {
        return url;
      }
      if (nowNanos - untilNanos >= 0) {
        // One request finds out whether it is back, while the others go on avoiding it.
        shun(url, nowNanos);
        return url;
      }
    }
    return advance();
  }

  synchronized void shun(URI url, long nowNanos) {
    shunnedUntilNanos.put(url, nowNanos + SHUNNED_FOR.toNanos());
  }

  synchronized void replied(URI url) {
    shunnedUntilNanos.remove(url);
    hasHadReply = true;
  }

  synchronized void untrusted(URI url) {
    untrusted.add(url);
  }

  /**
   * Whether every node has shown a certificate that is not trusted, and none has ever replied. Then
   * the client is set up wrongly. One that has been served waits for a certificate to be renewed.
   */
  synchronized boolean trustsNone() {
    return !hasHadReply && untrusted.containsAll(urls);
  }

  private URI advance() {
    turn = (turn + 1) % urls.size();
    return urls.get(turn);
  }
}
