package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.ringstream.api.Job;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.Formula;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A job as the controller keeps it. {@link JobQueue} says when it runs.
 *
 * @param positions how far each shard had got at its scope; it touches only links before them
 */
public record JobRecord(
    int number, @JsonProperty("terms") JobSpec spec, long scope, long[] positions, State state) {

  /** How far a job has got. */
  public sealed interface State {}

  public record Queued() implements State {}

  public record Running() implements State {}

  /** {@code counts} is null for a job that version 0.1 carried out. */
  public record Done(
      long watermark, long dropped, long kept, boolean purged, @Nullable JobMatchCounts counts)
      implements State {
    public Done(long watermark, long dropped, long kept, boolean purged) {
      this(watermark, dropped, kept, purged, null);
    }

    public Done asPurged() {
      return new Done(watermark, dropped, kept, true, counts);
    }
  }

  /** {@code byHold} is the id of the hold whose setting cancelled this cut, if one did. */
  public record Cancelled(@Nullable String byHold) implements State {
    public Cancelled() {
      this(null);
    }
  }

  public record Failed(String reason) implements State {
    private static final String LACKS_TAGS = "It would have run without the tags of the tagging ";

    /** For a job that ends because that tagging before it has. */
    public static Failed lackingTagsOf(JobRecord tagging, State outcome) {
      return new Failed(
          LACKS_TAGS
              + tagging.spec().id()
              + (outcome instanceof Cancelled ? ", which was cancelled" : ", which failed")
              + ". Nothing was changed.");
    }

    public boolean isForLackOfTags() {
      return reason.startsWith(LACKS_TAGS);
    }
  }

  /** The first of those jobs, and as many more as a message of about that size holds. */
  public static List<JobRecord> asManyAsFit(
      List<JobRecord> jobs, long bytes, ToIntFunction<JobRecord> size) {
    int count = 0;
    for (long left = bytes; count < jobs.size() && left > 0; count++) {
      left -= size.applyAsInt(jobs.get(count));
    }
    return List.copyOf(jobs.subList(0, count));
  }

  /** Its size in a message. Computing it costs as much as encoding the message. */
  public int bytes() {
    return CborCodec.encode(this).length;
  }

  /** The position before which it touches that shard's links. */
  public long end(int shard) {
    return ShardPositions.of(positions, shard);
  }

  public JobRecord in(State next) {
    return new JobRecord(number, spec, scope, positions, next);
  }

  public JobRecord with(JobSpec other) {
    return new JobRecord(number, other, scope, positions, state);
  }

  public Job.Kind kind() {
    return spec.kind();
  }

  /** Whether a generation that is built for this job, or a later one, applies it. */
  public boolean counts() {
    return state instanceof Running || state instanceof Done;
  }

  public boolean hasEnded() {
    return !(state instanceof Queued || state instanceof Running);
  }

  /** Whether it is a cut that is known to have dropped no link. */
  public boolean droppedNothing() {
    return kind() == Job.Kind.CUT
        && state instanceof Done done
        && done.counts() != null
        && done.dropped() == 0;
  }

  /**
   * The same, but not for a cut of {@code false}, which is ordered to work the groups out again.
   */
  public boolean foundNothingToDrop() {
    return droppedNothing() && !spec.formula().equals(new Formula.Constant(false));
  }

  /** Whether it is a cut that is done, and ends the counts and copies at earlier watermarks. */
  public boolean endsEarlierReads() {
    return kind() == Job.Kind.CUT && state instanceof Done && !foundNothingToDrop();
  }

  public boolean awaitsPurge() {
    return kind() == Job.Kind.CUT && state instanceof Done done && !done.purged();
  }

  /** The same job, once no disk holds what it dropped. */
  public JobRecord purged() {
    return awaitsPurge() && state instanceof Done done ? in(done.asPurged()) : this;
  }

  public boolean isSettled() {
    return hasEnded() && !awaitsPurge();
  }
}
