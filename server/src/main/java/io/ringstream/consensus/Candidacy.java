package io.ringstream.consensus;

/**
 * What a member that knows no leader can bring to an election.
 *
 * @param votesFreely its vote counts like anyone's, because it is past its probation or vouched for
 */
public record Candidacy(int epoch, EntryId lastEntry, boolean votesFreely) {}
