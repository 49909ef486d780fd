package io.ringstream.metadata;

/** How far a build has got. The work is that of all its steps together, in any one unit. */
public record BuildProgress(JobStep step, long done, long left) {}
