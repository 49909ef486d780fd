package io.ringstream.platform.fair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A queue in which tokens take turns, and within each token's turns its clients do. */
public final class FairQueue<T extends FairQueue.Item> {
  private final RoundRobin<TokenQueue<T>> tokens = new RoundRobin<>();

  /** Something that waits. */
  public interface Item {
    ClientKey sender();

    /** How much of the queue it takes up, in any unit. */
    long weight();
  }

  private static final class TokenQueue<T> {
    final RoundRobin<ClientQueue<T>> clients = new RoundRobin<>();
    long weight;
  }

  private static final class ClientQueue<T> {
    final Deque<T> items = new ArrayDeque<>(2);
    long weight;
  }

  public boolean isEmpty() {
    return tokens.isEmpty();
  }

  public void add(T item) {
    TokenQueue<T> token = tokens.findOrAdd(item.sender().token(), TokenQueue::new);
    ClientQueue<T> client = token.clients.findOrAdd(item.sender().client(), ClientQueue::new);
    client.items.add(item);
    client.weight += item.weight();
    token.weight += item.weight();
  }

  /** The oldest item of the sender whose turn it is. There must be one. */
  public T takeNext() {
    TokenQueue<T> token = tokens.next();
    ClientQueue<T> client = token.clients.next();
    return taken(token, client, client.items.removeFirst());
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
        while (!client.items.isEmpty() && isDue.test(client.items.getFirst())) {
          due.add(taken(token, client, client.items.removeFirst()));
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
        for (Iterator<T> items = client.items.iterator(); items.hasNext(); ) {
          T item = items.next();
          if (isDue.test(item)) {
            items.remove();
            due.add(taken(token, client, item));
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
        .map(client -> taken(token, client, client.items.removeLast()));
  }

  private T taken(TokenQueue<T> token, ClientQueue<T> client, T item) {
    client.weight -= item.weight();
    token.weight -= item.weight();
    if (client.items.isEmpty()) {
      token.clients.remove(item.sender().client());
    }
    if (token.clients.isEmpty()) {
      tokens.remove(item.sender().token());
    }
    return item;
  }
}
