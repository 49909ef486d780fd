package io.ringstream.api;

import java.time.Instant;

/** The cluster's time at the moment that an admin confirmed it. */
public record ConfirmedTime(Instant now) {
  /** The header in which a change gives its client's own time, in milliseconds since 1970. */
  public static final String SENT_HEADER = "Ringstream-Sent";
}
