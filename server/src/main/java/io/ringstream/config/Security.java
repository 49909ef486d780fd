package io.ringstream.config;

import org.jspecify.annotations.Nullable;

/**
 * How a node is locked.
 *
 * @param adminSha256 of the first admin token's secret
 */
public record Security(@Nullable String adminSha256) {}
