package io.ringstream.shard.index;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The obsolete runs that an {@link IndexPurge} leaves to the {@link IndexCopier}, because the
 * replica that it follows is indexing the same links again. A run that the copier gives up is
 * filtered here after all. Only the loop for maintenance may call.
 */
final class AwaitedCopies {
  private final Set<IndexRun> awaited = new HashSet<>();
  private final Set<IndexRun> everAwaited = new HashSet<>();
  private long minPositions = Long.MAX_VALUE;

  /** False if the caller must filter the run itself. */
  boolean await(IndexRun run) {
    return run.span().length() >= minPositions && everAwaited.add(run) && awaited.add(run);
  }

  boolean contains(IndexRun run) {
    return awaited.contains(run);
  }

  long positions() {
    return awaited.stream().mapToLong(run -> run.span().length()).sum();
  }

  /** Shorter runs are filtered sooner than a copy would come. */
  void acceptFrom(long positions) {
    minPositions = positions;
  }

  /** Gives up all runs, and accepts no others for now. */
  void giveUp() {
    minPositions = Long.MAX_VALUE;
    awaited.clear();
  }

  void forgetIf(Predicate<IndexRun> isPurged) {
    awaited.removeIf(isPurged);
    everAwaited.removeIf(isPurged);
  }

  /**
   * Returns the offered runs that would replace awaited ones. It gives up a run whose links the
   * other replica has divided differently.
   */
  List<IndexRun> replacementsAmong(List<IndexRun> offered) {
    awaited.removeIf(
        own ->
            offered.stream().anyMatch(run -> run.span().overlaps(own.span()))
                && offered.stream().noneMatch(run -> replaces(run, own)));
    return offered.stream()
        .filter(run -> awaited.stream().anyMatch(own -> replaces(run, own)))
        .toList();
  }

  private static boolean replaces(IndexRun offered, IndexRun own) {
    return !offered.isOutdated() && offered.span().covers(own.span());
  }
}
