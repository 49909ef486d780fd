package io.ringstream.plan;

import io.ringstream.api.Policy;

/** A policy, and who set it when. */
public record StandingPolicy(Policy policy, String by, long sinceMillis) {}
