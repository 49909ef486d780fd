package io.ringstream.api;

import java.time.Instant;

/**
 * One change that the controller committed.
 *
 * @param number counts from 1 without gaps, so a reader can tell that it has missed some
 * @param by a token, a policy, a node whose settings asked for it, or the cluster itself
 * @param action such as {@code cut.ordered} or {@code token.revoked}
 * @param subject the id of the job, policy, token or node
 */
public record AuditEntry(
    long number, Instant at, String by, String action, String subject, String detail) {}
