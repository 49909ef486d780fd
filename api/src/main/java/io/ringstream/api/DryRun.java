package io.ringstream.api;

/**
 * What a cut would do if it were ordered now.
 *
 * @param wouldKeep all other links, the held ones included
 * @param held the links that match, and that only a hold would save
 * @param exact false if the store was too large to go through in time, so a sample was scaled up
 */
public record DryRun(long watermark, long wouldDrop, long wouldKeep, long held, boolean exact) {}
