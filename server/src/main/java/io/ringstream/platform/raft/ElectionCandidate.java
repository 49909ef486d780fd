package io.ringstream.platform.raft;

/**
 * The state that a member without a leader would bring to an election.
 *
 * @param votesFreely its vote counts like anyone's, because it is past its rejoin phase or vouched
 *     for
 */
public record ElectionCandidate(int epoch, LogEntryId lastEntry, boolean votesFreely) {}
