package io.ringstream.controller.build;

import io.ringstream.metadata.BuildProgress;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import java.util.Optional;

/**
 * Where a bulk build stands.
 *
 * @param counts what the generation's jobs have matched at least
 */
public record BuildStatus(BuildProgress progress, JobMatchCounts counts) {
  /** Knows the status of the running builds. */
  public interface Source {
    /** Empty once the generation's base is ready. */
    Optional<BuildStatus> statusOf(ForestGeneration generation);
  }
}
