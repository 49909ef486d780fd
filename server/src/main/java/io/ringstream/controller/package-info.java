/**
 * The controller is a small Raft group that stores no links. It turns the shards' progress into
 * watermarks, and decides the metadata.
 *
 * <p>Its leader works in {@link io.ringstream.controller.CommitBatcher}: it drafts the next state
 * from what it has heard, commits that, and only then replies. The reconcilers make the decisions,
 * and do no I/O. All of it runs on the node's main loop, except {@link
 * io.ringstream.controller.state.ControllerStateMachine}.
 */
package io.ringstream.controller;
