/**
 * Watches, their alerts and their webhooks.
 *
 * <p>{@link io.ringstream.watch.WatchState} is replicated in the controller's log, and is no part
 * of the metadata. The evaluator and the webhook dispatcher run on the main loop of the active
 * controller. They keep nothing that a new leader could not work out again, and the forest knows
 * nothing of them.
 */
package io.ringstream.watch;
