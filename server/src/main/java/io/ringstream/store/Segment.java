package io.ringstream.store;

/** A closed segment. If it has no links, its earliest time is after its latest. */
public record Segment(
    Span span, long links, long earliestMillis, long latestMillis, long bytes, int chunks) {}
