package io.ringstream.platform.fair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * A semaphore of which no sender gets all permits: a client may hold three for each that is free,
 * and a token four. Unlike {@link FairShareLimiter}, it gives the very last to whoever holds
 * little.
 */
public final class FairSemaphore {
  private static final int CLIENT_PER_FREE = 3;
  private static final int TOKEN_PER_FREE = 4;

  private final Multiset<ClientKey> byClient = HashMultiset.create();
  private final Multiset<String> byToken = HashMultiset.create();
  private final int count;

  public FairSemaphore(int count) {
    this.count = count;
  }

  public boolean hasOneFor(ClientKey sender) {
    int free = count - byToken.size();
    return byClient.count(sender) < CLIENT_PER_FREE * free
        && byToken.count(sender.token()) < TOKEN_PER_FREE * free;
  }

  public void take(ClientKey sender) {
    byClient.add(sender);
    byToken.add(sender.token());
  }

  public void release(ClientKey sender) {
    byClient.remove(sender);
    byToken.remove(sender.token());
  }
}
