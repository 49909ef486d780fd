package io.ringstream.api;

/**
 * What a cut would do if it were ordered now.
 *
 * @param wouldKeep all other links, the held ones included
 * @param held the links that match, and that only a hold would save
 * @param exact false if only a part of the links has been read so far. The three counts are then
 *     estimates, which can be far off.
 * @param wouldDropAtLeast the exact count is surely no lower
 * @param wouldDropAtMost the exact count is surely no higher
 * @param suggestedMaxDropped a limit for the cut, with a margin for what changes until its order
 * @param progress the share of the store that has been read, from 0 to 1
 * @param cursor continues the count. If that is exact, it adds the links that were saved since.
 */
public record DryRun(
    long watermark,
    long wouldDrop,
    long wouldKeep,
    long held,
    boolean exact,
    long wouldDropAtLeast,
    long wouldDropAtMost,
    long suggestedMaxDropped,
    double progress,
    String cursor) {}
