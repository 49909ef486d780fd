package io.ringstream.platform.fair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A queue in which tokens take turns, and within each token's turns its clients do. */
public final class FairQueue<T extends FairQueue.Item> {
  private final RoundRobin<Party<T>> tokens = new RoundRobin<>();

  /** Something that waits. */
  public interface Item {
    ClientKey sender();

    /** How much of the queue it takes up, in any unit. */
    long weight();
  }

  private static final class Party<T> {
    final RoundRobin<Line<T>> clients = new RoundRobin<>();
    long weight;
  }

  private static final class Line<T> {
    final Deque<T> items = new ArrayDeque<>(2);
    long weight;
  }

  public boolean isEmpty() {
    return tokens.isEmpty();
  }

  public void add(T item) {
    Party<T> party = tokens.findOrAdd(item.sender().token(), Party::new);
    Line<T> line = party.clients.findOrAdd(item.sender().client(), Line::new);
    line.items.add(item);
    line.weight += item.weight();
    party.weight += item.weight();
  }

  /** The oldest item of the sender whose turn it is. There must be one. */
  public T takeNext() {
    Party<T> party = tokens.next();
    Line<T> line = party.clients.next();
    return taken(party, line, line.items.removeFirst());
  }

  /**
   * The newest item of whoever has the most waiting, if that is more than {@code sender} would
   * have: of another token if one is greedier, or else of another client of its own.
   */
  public Optional<T> takeFromGreedier(ClientKey sender, long moreWeight) {
    Party<T> own = tokens.find(sender.token()).orElseGet(Party::new);
    long ownLine = own.clients.find(sender.client()).orElseGet(Line::new).weight;
    return tokens
        .all()
        .filter(party -> party.weight > own.weight + moreWeight)
        .max(Comparator.comparingLong(party -> party.weight))
        .flatMap(party -> takeFromHeaviest(party, 0))
        .or(() -> takeFromHeaviest(own, ownLine + moreWeight));
  }

  /** Takes from the front of every line for as long as {@code isDue} holds. */
  public List<T> takeWhile(Predicate<T> isDue) {
    var due = new ArrayList<T>();
    for (Party<T> party : tokens.all().toList()) {
      for (Line<T> line : party.clients.all().toList()) {
        while (!line.items.isEmpty() && isDue.test(line.items.getFirst())) {
          due.add(taken(party, line, line.items.removeFirst()));
        }
      }
    }
    return due;
  }

  private Optional<T> takeFromHeaviest(Party<T> party, long aboveWeight) {
    return party
        .clients
        .all()
        .filter(line -> line.weight > aboveWeight)
        .max(Comparator.comparingLong(line -> line.weight))
        .map(line -> taken(party, line, line.items.removeLast()));
  }

  private T taken(Party<T> party, Line<T> line, T item) {
    line.weight -= item.weight();
    party.weight -= item.weight();
    if (line.items.isEmpty()) {
      party.clients.remove(item.sender().client());
    }
    if (party.clients.isEmpty()) {
      tokens.remove(item.sender().token());
    }
    return item;
  }
}
