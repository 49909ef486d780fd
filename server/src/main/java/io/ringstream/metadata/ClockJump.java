package io.ringstream.metadata;

/**
 * A step ahead of the cluster's time that may not have been time passing. Links that arrived before
 * it may be younger than their dates say.
 *
 * @param afterMillis every such link was received before this time
 * @param toMillis the first time after the step
 * @param aheadMillis by how much such a link may be younger
 */
public record ClockJump(long afterMillis, long toMillis, long aheadMillis) {}
