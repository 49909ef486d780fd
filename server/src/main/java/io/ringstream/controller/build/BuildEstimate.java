package io.ringstream.controller.build;

import io.ringstream.controller.protocol.BuildMessages.RunningTask;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.bulk.ShardPart;
import io.ringstream.metadata.BuildProgress;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobStep;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a build has read so far, and how much of its work is left. The unit of work is the reading
 * of one link. The later steps cost in proportion to what the first one sends.
 */
final class BuildEstimate {
  /** The later steps together take as long for this many bytes as it takes to read one link. */
  private static final int SENT_BYTES_PER_LINK = 12;

  // With an earlier table of pairs, most of its links are skipped, and all its entities rewritten.
  private static final int FOLDED_POSITIONS_PER_LINK = 8;
  private static final int LINKS_PER_FOLDED_ENTITY = 5;

  // The shares of the later steps' work at which each part begins.
  private static final double JOINING = 0.45;
  private static final double LABELLING = 0.55;
  private static final double SCATTERING = 0.6;
  private static final double WRITING = 0.65;
  private static final double COPYING = 0.9;

  /**
   * Each step of a round is taken to leave this share of the joining, whose length is not known.
   */
  private static final double LEFT_BY_A_STEP = 0.85;

  private final BuildPlan plan;
  private JobMatchCounts counts = JobMatchCounts.NONE;
  private long positionsRead;
  private long sentBytes;

  BuildEstimate(BuildPlan plan, List<RunningTask> running) {
    this.plan = plan;
    plan.results(0)
        .forEach(
            (task, result) ->
                add(
                    workOfReading(task, plan.part(task).to()),
                    result.counts(),
                    result.sentBytes()));
    var counted = new HashSet<>(plan.results(0).keySet());
    for (RunningTask task : running) {
      int number = task.id().task();
      if (task.id().equals(plan.idOf(0, number)) && counted.add(number)) {
        add(workOfReading(number, task.read().position()), task.read().counts(), task.sentBytes());
      }
    }
  }

  /** What the jobs have matched in the links that have been read. No link is counted twice. */
  JobMatchCounts counts() {
    return counts;
  }

  boolean hasReadAll() {
    return plan.results(0).size() == plan.tasksOf(BuildStep.FIRST);
  }

  /** What the first step will have sent in all, and as much again for the step that reads it. */
  long spillBytes() {
    return Math.round(2.0 * sentBytes * positions() / Math.max(1, positionsRead));
  }

  private long positions() {
    return IntStream.range(0, plan.tasksOf(BuildStep.FIRST))
        .mapToLong(task -> workOfReading(task, plan.part(task).to()))
        .sum();
  }

  private long workOfReading(int task, long reached) {
    ShardPart part = plan.part(task);
    long read = reached - part.from();
    long folded =
        Math.clamp(plan.fold().firstNew(part.shard()) - part.from(), 0, Math.max(0, read));
    return read - folded + folded / FOLDED_POSITIONS_PER_LINK;
  }

  BuildProgress progress() {
    long positions = positions();
    double later =
        (double) sentBytes / SENT_BYTES_PER_LINK * positions / Math.max(1, positionsRead)
            + LINKS_PER_FOLDED_ENTITY * plan.fold().earlierEntities();
    long done = positionsRead + Math.round(later * shareOfLaterWork());
    return new BuildProgress(jobStep(), done, positions + Math.round(later) - done);
  }

  private void add(long positions, JobMatchCounts found, long bytes) {
    positionsRead += positions;
    counts = counts.plus(found);
    sentBytes += bytes;
  }

  private double shareOfLaterWork() {
    BuildStep step = plan.step();
    double ofStep = plan.results(step.number()).size() / (double) plan.tasksOf(step);
    return switch (step.kind()) {
      case CONTRACT, ORIENT -> 0;
      case SETTLE -> plan.spec().table() == null ? between(0, JOINING, ofStep) : JOINING;
      case WEIGH -> between(0, JOINING, ofStep);
      case OFFER, CHOOSE, HOOK, RENAME, CORE ->
          between(JOINING, LABELLING, 1 - Math.pow(LEFT_BY_A_STEP, step.number() + ofStep));
      case LABEL -> LABELLING;
      case SCATTER, ADDRESS -> between(SCATTERING, WRITING, ofStep);
      case WRITE, EXPORT -> between(WRITING, COPYING, ofStep);
    };
  }

  private JobStep jobStep() {
    return switch (plan.step().kind()) {
      case CONTRACT -> JobStep.READING;
      case ORIENT, WEIGH, SETTLE -> JobStep.SETTLING;
      case OFFER, CHOOSE, HOOK, RENAME, CORE, LABEL -> JobStep.JOINING;
      case SCATTER, WRITE, ADDRESS, EXPORT ->
          plan.base().isPresent() ? JobStep.COPYING : JobStep.WRITING;
    };
  }

  private static double between(double from, double to, double share) {
    return from + (to - from) * share;
  }
}
