package io.ringstream.shard.index;

import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SpanList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions at which this replica may store a link with one of some names. It takes a
 * run's word only for buckets that have exactly as many links as the run counted, so even a purge
 * can rely on it.
 */
public final class NamedPositions {
  private final LinkIndex index;
  private final LinkStore store;
  private final CandidatePositionSpans listed;
  private @Nullable IndexRun run;

  /** Null if the run's counts could not be read. */
  private @Nullable ChangedBuckets changed;

  public NamedPositions(LinkIndex index, LinkStore store, NameHashSet names) {
    this.index = index;
    this.store = store;
    listed = new CandidatePositionSpans(index, List.of(names), this::begin);
  }

  /**
   * Adds those in a span, and returns how far it got. That is short of the end after a lookup, and
   * may be the start.
   */
  public long addTo(SpanList found, PositionRange span) {
    var spans = new ArrayList<PositionRange>();
    long reached = span.from();
    IndexRun source = null;
    while (reached < span.to() && (source == null || source.span().contains(reached))) {
      PositionRange next = listed.next(reached);
      if (next.to() == reached) {
        break;
      }
      spans.add(next);
      source = run != null && run.span().contains(reached) ? run : null;
      reached = Math.min(span.to(), next.to());
      if (source == null) {
        break;
      }
      reached = Math.min(reached, source.span().to());
    }
    if (source != null) {
      spans.addAll(notVouchedFor(source, new PositionRange(span.from(), reached)));
      spans.sort(Comparator.comparingLong(PositionRange::from));
    }
    for (PositionRange next : spans) {
      found.add(Math.max(span.from(), next.from()), Math.min(reached, next.to()));
    }
    return reached;
  }

  private List<PositionRange> notVouchedFor(IndexRun source, PositionRange span) {
    try {
      return changed == null
          ? List.of(span)
          : changed.in(span, store).mapToObj(it -> source.positionsOf(it, it + 1)).toList();
    } catch (MissingLinksException _) {
      return List.of(span);
    }
  }

  /** A file is filtered only once the store has lost the same links, so its counts may be older. */
  private boolean begin(IndexRun next) {
    run = next;
    try {
      changed = new ChangedBuckets(index, next);
    } catch (IOException failure) {
      index.discard(next, failure);
      changed = null;
    }
    return true;
  }
}
