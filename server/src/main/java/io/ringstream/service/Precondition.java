package io.ringstream.service;

/**
 * What a change with {@code If-Match} requires of its subject.
 *
 * @param revision the one that the client has read
 * @param changeId the same in all tries of one change, and different in any other change
 */
public record Precondition(long revision, long changeId) {}
