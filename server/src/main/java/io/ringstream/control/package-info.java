/**
 * The small replicated group that never sees a link. It turns the shards' progress into watermarks,
 * and decides the plan.
 *
 * <p>Its leader works in {@link io.ringstream.control.Rounds}: it drafts the next state from what
 * it has heard, commits that, and only then replies. The stewards that do the deciding touch
 * nothing. All of it runs on the node's main loop, except {@link
 * io.ringstream.control.ControlMachine}.
 */
package io.ringstream.control;
