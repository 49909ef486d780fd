package io.ringstream.harness.oracle;

import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Dice;
import io.ringstream.harness.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;

/** A textbook union-find, at twelve bytes an entity. Many may read it while nobody joins. */
public final class Groups {
  static final int UNKNOWN = -1;

  /** 0 for an entity that no link names; minus its size for a root; else its parent plus one. */
  private final int[] cells;

  /** For a root, the sum of its members' hashes, which tells one set of members from another. */
  private final long[] membership;

  private final BitSet inMutedLinks = new BitSet();
  private long entities;
  private long count;
  private long largest;

  Groups(int entities) {
    cells = new int[entities];
    membership = new long[entities];
  }

  /** How many groups all the links of a workload make. */
  public static long countIn(Workload workload) {
    var groups = new Groups(workload.entities());
    for (int index = 0; index < workload.batches(); index++) {
      Batch batch = workload.batch(index);
      for (int row = 0; row < batch.size(); row++) {
        groups.join(batch.src()[row], batch.dst()[row]);
      }
    }
    return groups.count();
  }

  void clear() {
    Arrays.fill(cells, 0);
    inMutedLinks.clear();
    entities = count = largest = 0;
  }

  void join(int a, int b) {
    int first = rootOrNew(a);
    int second = rootOrNew(b);
    if (first != second) {
      int big = size(first) >= size(second) ? first : second;
      int small = first + second - big;
      cells[big] += cells[small];
      cells[small] = big + 1;
      membership[big] += membership[small];
      count--;
      largest = Math.max(largest, size(big));
    }
  }

  /** {@link #UNKNOWN} for an entity that no link names, or for {@code UNKNOWN} itself. */
  int root(int entity) {
    if (entity == UNKNOWN || cells[entity] == 0) {
      return UNKNOWN;
    }
    int at = entity;
    while (cells[at] > 0) {
      at = cells[at] - 1;
    }
    return at;
  }

  void noteInMutedLink(int entity) {
    inMutedLinks.set(entity);
  }

  /** Whether any link names it, muted or not. */
  boolean isNamed(int entity) {
    return root(entity) != UNKNOWN || (entity != UNKNOWN && inMutedLinks.get(entity));
  }

  boolean connected(int a, int b) {
    int root = root(a);
    return root != UNKNOWN && root == root(b);
  }

  long size(int root) {
    return root == UNKNOWN ? 0 : -cells[root];
  }

  long membership(int root) {
    return membership[root];
  }

  long entities() {
    return entities;
  }

  long count() {
    return count;
  }

  long largest() {
    return largest;
  }

  private int rootOrNew(int entity) {
    if (cells[entity] == 0) {
      cells[entity] = -1;
      membership[entity] = Dice.mix(entity);
      entities++;
      count++;
      largest = Math.max(largest, 1);
    }
    return root(entity);
  }
}
