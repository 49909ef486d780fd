package io.ringstream.metadata;

import org.jspecify.annotations.Nullable;

/**
 * How far a running job has got.
 *
 * @param share of all its work, from 0 to 1
 * @param secondsLeft null until its speed is known
 */
public record JobProgress(JobStep step, double share, @Nullable Long secondsLeft) {}
