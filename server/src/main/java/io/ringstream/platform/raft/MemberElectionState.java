package io.ringstream.platform.raft;

/**
 * The state that a member without a leader would bring to an election.
 *
 * @param votesFreely its vote counts like anyone's, because it is past its rejoin phase or vouched
 *     for
 * @param isShort its log ends before the floor that the witness named when it was opened
 */
public record MemberElectionState(
    int epoch, LogEntryId lastEntry, boolean votesFreely, boolean isShort) {}
