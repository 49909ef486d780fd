/**
 * Replicated logs, by Apache Ratis, and the one thing that Raft does not cover: a member that comes
 * back with an older disk than it left with (see {@link io.ringstream.platform.raft.RejoinGuard}).
 * Ratis calls in on threads of its own; everything here may be called from any thread.
 */
package io.ringstream.platform.raft;
