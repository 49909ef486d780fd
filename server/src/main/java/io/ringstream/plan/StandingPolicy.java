package io.ringstream.plan;

import io.ringstream.api.Policy;

/**
 * A policy, and who set it when.
 *
 * @param ordersBefore how many orders had been placed by then, which no wrong clock can blur
 */
public record StandingPolicy(Policy policy, String by, long sinceMillis, int ordersBefore) {
  public StandingPolicy after(int orders) {
    return new StandingPolicy(policy, by, sinceMillis, orders);
  }
}
