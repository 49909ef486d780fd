package io.ringstream.gateway.request;

import io.ringstream.api.Permission;
import io.ringstream.api.Token;
import org.jspecify.annotations.Nullable;

/** The permission that a route requires of its caller. */
public enum RoutePermission {
  /** The route needs no token. */
  OPEN(null),
  /** What concerns only the caller itself. */
  ANY_ROLE(null),
  /** A node's metrics. */
  MEASURE(null),
  /** The cluster's status. */
  WATCH(Permission.ASK),
  /** A sender reads a mapping to split its files, and an analyst to understand its links. */
  READ_MAPPINGS(null),
  SEND(Permission.SEND),
  ASK(Permission.ASK),
  TAG(Permission.TAG),
  SET_WATCHES(Permission.WATCH),
  CREATE_VIEWS(Permission.CREATE_VIEWS),
  MUTE(Permission.MUTE),
  CUT(Permission.CUT),
  ADMINISTER(Permission.ADMINISTER);

  /** Null if every role has it. */
  private final @Nullable Permission needed;

  RoutePermission(@Nullable Permission needed) {
    this.needed = needed;
  }

  boolean isHeldBy(Token.Role role) {
    return needed == null || role.may(needed);
  }

  boolean isForHealth() {
    return this == MEASURE || this == WATCH;
  }
}
