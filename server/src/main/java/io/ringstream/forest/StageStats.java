package io.ringstream.forest;

import static java.util.Objects.requireNonNullElse;

import io.ringstream.forest.journal.JournalOffset;
import java.util.List;

/**
 * What a stage holds, and what it adds to the totals of the graph.
 *
 * @param blocks its blocks, and as many more as would fill the memory of its ids and address lists
 * @param joins its tree links
 * @param groups what it adds to the number of groups in each bucket of a {@link
 *     GroupSizeHistogram}: it adds the sets that it made and takes away those that it joined
 */
public record StageStats(
    JournalOffset extent,
    long blocks,
    long capacity,
    long entities,
    long joins,
    long largest,
    List<Long> groups) {
  public StageStats {
    // Version 0.1 stored no counts of groups. Its forest is rebuilt before anything reads them.
    groups = requireNonNullElse(groups, List.of());
  }
}
