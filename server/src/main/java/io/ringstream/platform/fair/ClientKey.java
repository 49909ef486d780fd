package io.ringstream.platform.fair;

/**
 * Identifies a sender for fair sharing. Tokens share first, and each token's part is then shared
 * among its clients; so a client that makes up names takes only from those who have the same token.
 *
 * @param client the producer, or else the address
 */
public record ClientKey(String token, String client) {}
