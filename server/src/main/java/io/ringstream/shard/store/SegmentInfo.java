package io.ringstream.shard.store;

/** A closed segment. If it has no links, its earliest time is after its latest. */
public record SegmentInfo(
    PositionRange span,
    long links,
    long earliestMillis,
    long latestMillis,
    long bytes,
    int chunks) {}
