package io.ringstream.home;

/**
 * Tells a window to send its requests over the {@link HomeGrid}, and with how many others.
 *
 * @param round its number in the ring epoch
 * @param commonSteps the steps that every window takes, even with nothing to send, so that a relay
 *     knows whom to await
 * @param nodeWindows the round's windows on the same node
 * @param rowNodes the nodes of the same row that have a window in the round
 */
public record GridRoute(long round, int commonSteps, int nodeWindows, int rowNodes) {}
