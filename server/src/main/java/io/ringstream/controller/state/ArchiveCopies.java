package io.ringstream.controller.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much each node has on disk of the past jobs and audit entries that the controller no longer
 * keeps. Those files are then the only copies.
 */
public final class ArchiveCopies {
  private final Map<Integer, Extent> saved = new HashMap<>();
  private Extent archived = Extent.NONE;

  private record Extent(long jobs, long audit) {
    static final Extent NONE = new Extent(0, 0);

    boolean covers(Extent other) {
      return jobs >= other.jobs && audit >= other.audit;
    }

    Extent upTo(Extent limit) {
      return new Extent(Math.min(jobs, limit.jobs), Math.min(audit, limit.audit));
    }
  }

  public void noteArchived(long jobs, long audit) {
    archived = new Extent(jobs, audit);
  }

  public void noteSaved(int node, long jobs, long audit) {
    saved.put(node, new Extent(jobs, audit));
  }

  /** A node that has restarted may have another disk. */
  void forget(int node) {
    saved.remove(node);
  }

  public boolean isComplete(int node) {
    return saved.getOrDefault(node, Extent.NONE).covers(archived);
  }

  /** How many of those nodes have all that the leaving one may have. */
  public long countCovering(int leaver, List<Integer> nodes) {
    Extent needed = saved.getOrDefault(leaver, archived).upTo(archived);
    return nodes.stream()
        .filter(node -> saved.getOrDefault(node, Extent.NONE).covers(needed))
        .count();
  }

  long savedRecords(int node) {
    Extent extent = saved.getOrDefault(node, Extent.NONE);
    return extent.jobs() + extent.audit();
  }
}
