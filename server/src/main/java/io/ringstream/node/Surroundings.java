package io.ringstream.node;

import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.control.Vitals;
import io.ringstream.forest.ForestLimits;
import io.ringstream.metrics.Counters;
import io.ringstream.net.Loops;
import io.ringstream.net.Peers;
import io.ringstream.watch.WebhookSender;
import java.time.InstantSource;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * All that a node takes from the world, so that a simulation can hand in its own.
 *
 * @param random for the main loop alone; it must be fit to make secrets
 * @param calendar the time of day, which dates orders, tokens and the audit log, and times policies
 */
public record Surroundings(
    Peers peers,
    Loops loops,
    ReplicatedLog.Factory logs,
    RandomGenerator random,
    InstantSource calendar,
    Supplier<Vitals.Disk> disk,
    WebhookSender webhooks,
    Probes.Machine machine,
    Counters counters,
    ForestLimits forest) {}
