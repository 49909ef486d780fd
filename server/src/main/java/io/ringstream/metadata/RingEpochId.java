package io.ringstream.metadata;

/** One arrangement of one generation's ring. Whatever names an older one is refused. */
public record RingEpochId(long generation, long ringEpoch) {}
