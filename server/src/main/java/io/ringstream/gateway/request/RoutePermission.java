package io.ringstream.gateway.request;

import static io.ringstream.api.Token.Role.ADMIN;
import static io.ringstream.api.Token.Role.ANALYST;
import static io.ringstream.api.Token.Role.SENSOR;
import static io.ringstream.api.Token.Role.VIEWER;

import io.ringstream.api.Token;
import java.util.Set;

/** The permission that a route requires of its caller. */
public enum RoutePermission {
  /** The route needs no token. */
  OPEN(Token.Role.values()),
  /** A node's metrics. */
  MEASURE(Token.Role.values()),
  /** The cluster's status. */
  WATCH(VIEWER, ANALYST, ADMIN),
  /** A sender reads a mapping to split its files, and an analyst to understand its links. */
  READ_MAPPINGS(Token.Role.values()),
  SEND(SENSOR, ADMIN),
  ASK(VIEWER, ANALYST, ADMIN),
  OPERATE(ANALYST, ADMIN),
  ADMINISTER(ADMIN);

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Token.Role> roles;

  RoutePermission(Token.Role... roles) {
    this.roles = Set.of(roles);
  }

  boolean isHeldBy(Token.Role role) {
    return roles.contains(role);
  }

  boolean isForHealth() {
    return this == MEASURE || this == WATCH;
  }
}
