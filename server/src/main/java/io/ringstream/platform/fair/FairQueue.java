package io.ringstream.platform.fair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A queue in which tokens take turns, and within each token's turns its clients do.
 *
 * <p>Items that were refused before get three in four of their token's turns, the longest waiter
 * first. The fourth still goes round the clients, so that a quiet one need not wait for the backlog
 * of a flood.
 */
public final class FairQueue<T extends FairQueue.Item> {
  private static final int MAX_RETRIES_IN_A_ROW = 3;

  /** A retry counts as one more for each such weight, so that large ones do not come in threes. */
  private static final long WEIGHT_PER_RETRY = 1 << 20;

  /** With lines of this mean length, one busy client in 16 finds its own empty by chance. */
  private static final int QUIET_ONE_IN = 3;

  /** An item has many retries, so each must pass for quiet more seldom: one in 400. */
  private static final int QUIET_RETRY_ONE_IN = 6;

  private static final Comparator<Entry<?>> LONGEST_WAITER_FIRST =
      Comparator.<Entry<?>>comparingLong(entry -> entry.item.firstTryMillis().orElseThrow())
          .thenComparingLong(entry -> entry.serial);

  private final RoundRobin<TokenQueue<T>> tokens = new RoundRobin<>();
  private long added;
  private long weight;

  /** Something that waits. */
  public interface Item {
    ClientKey sender();

    /** How much of the queue it takes up: its bytes, if it has any. */
    long weight();

    /** When it was first tried, if it has been refused before. */
    default OptionalLong firstTryMillis() {
      return OptionalLong.empty();
    }
  }

  private static final class TokenQueue<T extends Item> {
    final RoundRobin<ClientQueue<T>> clients = new RoundRobin<>();
    final NavigableSet<Entry<T>> retries = new TreeSet<>(LONGEST_WAITER_FIRST);
    long retriesInARow;
    long items;
    long weight;
  }

  private static final class ClientQueue<T extends Item> {
    final Deque<Entry<T>> entries = new ArrayDeque<>(2);
    long weight;
  }

  private static final class Entry<T extends Item> {
    final T item;
    final ClientQueue<T> client;
    final long serial;

    Entry(T item, ClientQueue<T> client, long serial) {
      this.item = item;
      this.client = client;
      this.serial = serial;
    }
  }

  /** An item's {@link Item#firstTryMillis}. Only a first try has waited no time at all. */
  public static OptionalLong firstTry(long nowMillis, long waitedMillis) {
    return waitedMillis == 0 ? OptionalLong.empty() : OptionalLong.of(nowMillis - waitedMillis);
  }

  public boolean isEmpty() {
    return tokens.isEmpty();
  }

  /** The weight of all that waits. */
  public long weight() {
    return weight;
  }

  /**
   * Whether an item that has yet to be added would be its client's only one, while the other
   * clients of its token have several times as much waiting, both in number and in weight.
   */
  public boolean isFromQuietClient(T item) {
    int times = item.firstTryMillis().isEmpty() ? QUIET_ONE_IN : QUIET_RETRY_ONE_IN;
    return tokens
        .find(item.sender().token())
        .filter(token -> token.clients.find(item.sender().client()).isEmpty())
        .filter(token -> token.items / token.clients.size() >= times)
        .filter(token -> token.weight / token.clients.size() >= times * item.weight())
        .isPresent();
  }

  public void add(T item) {
    TokenQueue<T> token = tokens.findOrAdd(item.sender().token(), TokenQueue::new);
    ClientQueue<T> client = token.clients.findOrAdd(item.sender().client(), ClientQueue::new);
    var entry = new Entry<>(item, client, added++);
    client.entries.add(entry);
    if (item.firstTryMillis().isPresent()) {
      token.retries.add(entry);
    }
    client.weight += item.weight();
    token.items++;
    token.weight += item.weight();
    weight += item.weight();
  }

  /** The item whose turn it is. There must be one. */
  public T takeNext() {
    TokenQueue<T> token = tokens.next();
    if (token.retries.isEmpty() || token.retriesInARow >= MAX_RETRIES_IN_A_ROW) {
      token.retriesInARow = 0;
      return taken(token, token.clients.next().entries.removeFirst());
    }
    Entry<T> oldest = token.retries.getFirst();
    token.retriesInARow += 1 + oldest.item.weight() / WEIGHT_PER_RETRY;
    oldest.client.entries.removeLastOccurrence(oldest);
    return taken(token, oldest);
  }

  /** The newest item of the client whose turn it is. There must be one. */
  public T takeNewest() {
    TokenQueue<T> token = tokens.next();
    return taken(token, token.clients.next().entries.removeLast());
  }

  /**
   * The newest item of whoever has the most waiting, if that is more than {@code sender} would
   * have: of another token if one is greedier, or else of another client of its own.
   */
  public Optional<T> takeFromGreedier(ClientKey sender, long moreWeight) {
    TokenQueue<T> own = tokens.find(sender.token()).orElseGet(TokenQueue::new);
    long ownClient = own.clients.find(sender.client()).orElseGet(ClientQueue::new).weight;
    return tokens
        .all()
        .filter(token -> token.weight > own.weight + moreWeight)
        .max(Comparator.comparingLong(token -> token.weight))
        .flatMap(token -> takeFromHeaviest(token, 0))
        .or(() -> takeFromHeaviest(own, ownClient + moreWeight));
  }

  /** Takes from the front of every line for as long as {@code isDue} holds. */
  public List<T> takeWhile(Predicate<T> isDue) {
    var due = new ArrayList<T>();
    for (TokenQueue<T> token : tokens.all().toList()) {
      for (ClientQueue<T> client : token.clients.all().toList()) {
        while (!client.entries.isEmpty() && isDue.test(client.entries.getFirst().item)) {
          due.add(taken(token, client.entries.removeFirst()));
        }
      }
    }
    return due;
  }

  /** Takes every item for which {@code isDue} holds, wherever it is in its line. */
  public List<T> takeAll(Predicate<T> isDue) {
    var due = new ArrayList<T>();
    for (TokenQueue<T> token : tokens.all().toList()) {
      for (ClientQueue<T> client : token.clients.all().toList()) {
        for (Iterator<Entry<T>> entries = client.entries.iterator(); entries.hasNext(); ) {
          Entry<T> entry = entries.next();
          if (isDue.test(entry.item)) {
            entries.remove();
            due.add(taken(token, entry));
          }
        }
      }
    }
    return due;
  }

  private Optional<T> takeFromHeaviest(TokenQueue<T> token, long aboveWeight) {
    return token
        .clients
        .all()
        .filter(client -> client.weight > aboveWeight)
        .max(Comparator.comparingLong(client -> client.weight))
        .map(client -> taken(token, client.entries.removeLast()));
  }

  /** The entry has left its client's line. */
  private T taken(TokenQueue<T> token, Entry<T> entry) {
    T item = entry.item;
    if (item.firstTryMillis().isPresent()) {
      token.retries.remove(entry);
    }
    entry.client.weight -= item.weight();
    token.items--;
    token.weight -= item.weight();
    weight -= item.weight();
    if (entry.client.entries.isEmpty()) {
      token.clients.remove(item.sender().client());
    }
    if (token.clients.isEmpty()) {
      tokens.remove(item.sender().token());
    }
    return item;
  }
}
