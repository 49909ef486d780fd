package io.ringstream.fair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** A queue in which tokens take turns, and within each token's turns its clients do. */
public final class Turns<T extends Turns.Item> {
  private final SequencedMap<String, Party<T>> tokens = new LinkedHashMap<>();

  /** Something that waits. */
  public interface Item {
    Sender sender();

    /** How much of the queue it takes up, in any unit. */
    long weight();
  }

  private static final class Party<T> {
    final SequencedMap<String, Line<T>> clients = new LinkedHashMap<>();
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
    Party<T> party = tokens.computeIfAbsent(item.sender().token(), _ -> new Party<>());
    Line<T> line = party.clients.computeIfAbsent(item.sender().client(), _ -> new Line<>());
    line.items.add(item);
    line.weight += item.weight();
    party.weight += item.weight();
  }

  /** The oldest item of the sender whose turn it is. There must be one. */
  public T takeNext() {
    var token = tokens.firstEntry();
    Party<T> party = token.getValue();
    var client = party.clients.firstEntry();
    tokens.putLast(token.getKey(), party);
    party.clients.putLast(client.getKey(), client.getValue());
    return taken(party, client.getValue(), client.getValue().items.removeFirst());
  }

  /**
   * The newest item of whoever has the most waiting, if that is more than {@code sender} would
   * have: of another token if one is greedier, or else of another client of its own.
   */
  public Optional<T> takeFromGreedier(Sender sender, long moreWeight) {
    Party<T> own = tokens.getOrDefault(sender.token(), new Party<>());
    long ownLine = own.clients.getOrDefault(sender.client(), new Line<>()).weight;
    return tokens.values().stream()
        .filter(party -> party.weight > own.weight + moreWeight)
        .max(Comparator.comparingLong(party -> party.weight))
        .flatMap(party -> takeFromHeaviest(party, 0))
        .or(() -> takeFromHeaviest(own, ownLine + moreWeight));
  }

  /** Takes from the front of every line for as long as {@code isDue} holds. */
  public List<T> takeWhile(Predicate<T> isDue) {
    var due = new ArrayList<T>();
    for (Party<T> party : List.copyOf(tokens.values())) {
      for (Line<T> line : List.copyOf(party.clients.values())) {
        while (!line.items.isEmpty() && isDue.test(line.items.getFirst())) {
          due.add(taken(party, line, line.items.removeFirst()));
        }
      }
    }
    return due;
  }

  private Optional<T> takeFromHeaviest(Party<T> party, long aboveWeight) {
    return party.clients.values().stream()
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
