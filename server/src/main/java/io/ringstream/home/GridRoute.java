package io.ringstream.home;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Tells a window to send its requests through relays, and with how many others.
 *
 * @param round its number in the ring epoch
 * @param commonSteps the steps that every window takes, even with nothing to send, so that a relay
 *     knows whom to await
 * @param nodeWindows the round's windows on the same node
 * @param rowNodes the nodes of the same row that have a window in the round
 * @param plan null at feature level 2, whose rounds go over the {@link HomeGrid} only
 */
public record GridRoute(
    long round,
    int commonSteps,
    int nodeWindows,
    int rowNodes,
    @Since(FeatureLevels.THIRD) @Nullable RoundPlan plan) {}
