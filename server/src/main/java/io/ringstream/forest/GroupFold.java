package io.ringstream.forest;

import static java.util.Comparator.comparingLong;

import io.ringstream.forest.ChangedGroup.Earlier;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.LongStream;

/**
 * Folds growths, joins and pieces into {@link ChangedGroup}s. It numbers every id that a group has
 * had. An id that ends points to the smaller one that followed it, so events always name roots.
 */
public final class GroupFold {
  static final int MAX_LINKS = 3;

  private static final int NONE = -1;
  private static final long MERGE_RANK = 1L << 62;
  private static final Comparator<Candidate> BY_RANK = comparingLong(Candidate::rank);

  private final int maxRows;
  private final LabelSet ids = new LabelSet(1_024);

  /** The groups that rank highest so far, with the lowest of them at the head. */
  private final PriorityQueue<Candidate> best = new PriorityQueue<>(BY_RANK);

  private int[] parents = {};
  private long[] sizes = {};

  /** For the id of a group from before the step, its size then; otherwise 0. */
  private long[] sizesBefore = {};

  private long[] links = {};
  private long changed;

  /** {@code groups} has merges first and then the largest, and {@code omitted} counts the rest. */
  public record Result(byte[] groups, long omitted) {}

  /** {@code root} is {@link #NONE} for a piece that nothing has touched. */
  private record Candidate(long rank, int root, int rows, ChangedGroup group) {}

  GroupFold(int maxRows) {
    this.maxRows = maxRows;
  }

  /** Takes a group that had changed before the first event. */
  void resume(ChangedGroup group) {
    int root = number(group.id().high(), group.id().low());
    sizes[root] = group.size();
    group.links().forEach(link -> addLink(root, link));
    for (Earlier earlier : group.was()) {
      int number = number(earlier.id().high(), earlier.id().low());
      parents[number] = root;
      sizesBefore[number] = earlier.size();
    }
  }

  /** The number of the group that has that id and size now. */
  int group(long high, long low, long size) {
    int number = number(high, low);
    if (sizes[number] == 0 && parents[number] == number) {
      sizes[number] = size;
      sizesBefore[number] = size;
    }
    ForestContradiction.unless(
        parents[number] == number && sizes[number] == size, "a group's events have a hole");
    return number;
  }

  void grow(int group, long names, long link) {
    sizes[group] += names;
    addLink(group, link);
  }

  void lowerId(int group, long high, long low) {
    absorb(number(high, low), group);
  }

  void join(int one, int other, long link) {
    boolean oneStays =
        Label.isSmaller(ids.high(one), ids.low(one), ids.high(other), ids.low(other));
    int root = oneStays ? one : other;
    absorb(root, oneStays ? other : one);
    // A link that joined two groups says more than one that brought a name.
    System.arraycopy(links, MAX_LINKS * root, links, MAX_LINKS * root + 1, MAX_LINKS - 1);
    links[MAX_LINKS * root] = link;
  }

  /** Call it after all events. To them, a piece looked like a group from before the step. */
  void piece(long high, long low, int size, long[] itsLinks) {
    int number = ids.find(high, low);
    if (number != NONE) {
      ForestContradiction.unless(sizesBefore[number] == size, "a piece was met with another size");
      sizesBefore[number] = 0;
    } else if (countAndAdmit(size)) {
      List<Long> some = someOf(Arrays.stream(itsLinks).limit(size));
      offer(
          new Candidate(
              size, NONE, 1, new ChangedGroup(new Label(high, low), size, List.of(), some)));
    }
  }

  Result close() {
    int[] earlier = new int[ids.size()];
    for (int number = 0; number < ids.size(); number++) {
      earlier[root(number)] += sizesBefore[number] > 0 ? 1 : 0;
    }
    for (int root = 0; root < ids.size(); root++) {
      long rank = sizes[root] + (earlier[root] > 1 ? MERGE_RANK : 0);
      if (parents[root] == root && countAndAdmit(rank)) {
        List<Long> some = someOf(Arrays.stream(links, MAX_LINKS * root, MAX_LINKS * (root + 1)));
        var group = new ChangedGroup(idOf(root), sizes[root], new ArrayList<>(), some);
        offer(new Candidate(rank, root, 1 + earlier[root], group));
      }
    }
    List<ChangedGroup> kept = thoseThatFit();
    return new Result(ChangedGroup.encode(kept), changed - kept.size());
  }

  private List<ChangedGroup> thoseThatFit() {
    var kept = new ArrayList<ChangedGroup>();
    var byRoot = new ChangedGroup[ids.size()];
    int room = maxRows;
    for (Candidate candidate : best.stream().sorted(BY_RANK.reversed()).toList()) {
      if (candidate.rows() <= room) {
        room -= candidate.rows();
        kept.add(candidate.group());
        if (candidate.root() != NONE) {
          byRoot[candidate.root()] = candidate.group();
        }
      }
    }
    for (int number = 0; number < ids.size(); number++) {
      ChangedGroup group = byRoot[root(number)];
      if (group != null && sizesBefore[number] > 0) {
        group.was().add(new Earlier(idOf(number), sizesBefore[number]));
      }
    }
    return kept;
  }

  private boolean countAndAdmit(long rank) {
    changed++;
    return best.size() < maxRows || rank > best.element().rank();
  }

  private void offer(Candidate candidate) {
    best.add(candidate);
    if (best.size() > maxRows) {
      best.remove();
    }
  }

  private static List<Long> someOf(LongStream links) {
    return links.filter(link -> link != NONE).distinct().limit(MAX_LINKS).boxed().toList();
  }

  private void absorb(int root, int absorbed) {
    parents[absorbed] = root;
    sizes[root] += sizes[absorbed];
    for (int at = MAX_LINKS * absorbed; at < MAX_LINKS * (absorbed + 1); at++) {
      addLink(root, links[at]);
    }
  }

  private void addLink(int root, long link) {
    for (int at = MAX_LINKS * root; at < MAX_LINKS * (root + 1); at++) {
      if (links[at] == NONE) {
        links[at] = link;
        return;
      }
    }
  }

  private int root(int number) {
    int at = number;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  private Label idOf(int number) {
    return new Label(ids.high(number), ids.low(number));
  }

  private int number(long high, long low) {
    int known = ids.size();
    int number = ids.add(high, low);
    if (number == parents.length) {
      int room = Math.max(1_024, 2 * number);
      parents = Arrays.copyOf(parents, room);
      sizes = Arrays.copyOf(sizes, room);
      sizesBefore = Arrays.copyOf(sizesBefore, room);
      links = Arrays.copyOf(links, MAX_LINKS * room);
      Arrays.fill(links, MAX_LINKS * number, links.length, NONE);
    }
    if (number == known) {
      parents[number] = number;
    }
    return number;
  }
}
