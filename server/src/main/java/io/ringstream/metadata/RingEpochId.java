package io.ringstream.metadata;

/**
 * Identifies one ring epoch of one generation. It is a fencing token: messages with an older one
 * are refused.
 */
public record RingEpochId(long generation, long ringEpoch) {}
