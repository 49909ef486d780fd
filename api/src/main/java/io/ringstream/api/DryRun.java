package io.ringstream.api;

/**
 * What a cut would do if it were ordered now.
 *
 * @param exact false if the store was too large to go through in time, so a sample was scaled up
 */
public record DryRun(long watermark, long wouldDrop, long wouldKeep, boolean exact) {}
