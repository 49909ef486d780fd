package io.ringstream.service;

/**
 * A change's place in the order of changes. The active controller issues it while the client is
 * still waiting for its reply, so whatever that client asks for next has a higher number.
 *
 * @param subject what the change is about, such as one hold
 * @param term the Raft term of the controller that issued it
 */
public record FencingToken(String subject, long term, long number) {}
