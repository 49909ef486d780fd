package io.ringstream.watch;

import java.util.random.RandomGenerator;

/**
 * What watches need from outside control.
 *
 * @param random for the main loop alone; it must be fit to make secrets
 */
public record WatchEnvironment(GroupLookup lookup, WebhookSender sender, RandomGenerator random) {}
