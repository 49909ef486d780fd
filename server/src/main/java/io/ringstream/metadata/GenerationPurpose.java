package io.ringstream.metadata;

import static com.google.common.base.Preconditions.checkState;

/**
 * What a generation is for in one version of the metadata. A next generation changes its purpose
 * once, when it takes over.
 */
public enum GenerationPurpose {
  /** It answers for the main forest. */
  SERVING,

  /**
   * It is the main forest after some jobs that have yet to take effect, and they do when it does.
   */
  FOR_JOBS,

  /** It is the serving graph once more, because that forest is lost, flawed or outgrown. */
  REPLACEMENT,

  /** It is the serving graph once more, with the newer links folded into its table of pairs. */
  FOLD,

  /** It answers for a view. */
  SERVING_VIEW,

  /** It is a view's first generation, or is to take over at a refresh, a repair or a job. */
  NEXT_OF_VIEW;

  public static GenerationPurpose of(ForestGeneration generation, ClusterMetadata metadata) {
    if (generation.isOfView()) {
      return metadata.forests().serves(generation) ? SERVING_VIEW : NEXT_OF_VIEW;
    }
    return metadata.forests().serves(generation)
        ? SERVING
        : ofNext(generation, metadata.forests().serving());
  }

  /**
   * Whatever applies a job to the serving generation in place must, in the same change, drop or
   * restart a next one that lacks the job. That one would undo the job when it took over.
   */
  private static GenerationPurpose ofNext(ForestGeneration next, ForestGeneration serving) {
    checkState(
        next.jobsThrough() >= serving.jobsThrough(),
        "generation %s lacks a job that has taken effect in generation %s",
        next.id(),
        serving.id());
    if (next.jobsThrough() > serving.jobsThrough()) {
      return FOR_JOBS;
    }
    return next.directory().fold() == null ? REPLACEMENT : FOLD;
  }
}
