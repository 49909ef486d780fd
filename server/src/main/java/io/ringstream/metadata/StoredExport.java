package io.ringstream.metadata;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.GraphExport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An export, which is a bulk build that ends in files of names and belongs to no generation.
 *
 * @param view null for the main forest
 * @param restarts how often a job or a refresh has made it begin again
 * @param attempt null unless it is building, written or done, or was done and is ordered again
 * @param problem null unless it has failed
 */
public record StoredExport(
    String id,
    String to,
    @Nullable String view,
    GraphExport.Format format,
    String by,
    Phase phase,
    int restarts,
    @Nullable Attempt attempt,
    @Nullable String problem) {

  /** In this order, except that a build can go back to waiting, and any step can fail. */
  public enum Phase {
    /** Nobody has looked at the store yet. */
    ORDERED,
    WAITING,
    BUILDING,
    /** Only the manifest is missing. */
    WRITTEN,
    DONE,
    FAILED
  }

  /**
   * One build.
   *
   * @param build an id that no generation has
   * @param source the generation through whose jobs and predicate it sees the links
   * @param digest of the results from which the files were written, once they are
   */
  public record Attempt(long build, long source, FeedCursor start, long digest, long entities) {}

  public boolean hasEnded() {
    return phase == Phase.DONE || phase == Phase.FAILED;
  }

  public String forest() {
    return view == null ? Forest.MAIN_VIEW : view;
  }

  public Attempt begun() {
    return requireNonNull(attempt);
  }

  public StoredExport in(Phase next, @Nullable Attempt nextAttempt) {
    return new StoredExport(id, to, view, format, by, next, restarts, nextAttempt, null);
  }

  public StoredExport restarted() {
    return new StoredExport(id, to, view, format, by, Phase.WAITING, restarts + 1, null, null);
  }

  public StoredExport failed(String why) {
    return new StoredExport(id, to, view, format, by, Phase.FAILED, restarts, null, why);
  }

  /** What its build is given in place of a generation. Its tasks run where the source's would. */
  ForestGeneration asGeneration(ForestGeneration source) {
    List<Long> positions = begun().start().positions();
    var base = ForestBase.unbuilt(positions.stream().mapToLong(it -> it).toArray());
    return ForestGeneration.empty(begun().build(), source.jobsThrough(), positions.size())
        .with(new DirectoryAssignment(source.directory().partitions(), 0, 0).withBase(base));
  }
}
