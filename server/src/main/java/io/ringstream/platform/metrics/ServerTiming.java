package io.ringstream.platform.metrics;

import java.util.Locale;

/** The value of a {@code Server-Timing} header: a total and its phases, in milliseconds. */
public final class ServerTiming {
  public static final String HEADER = "Server-Timing";

  private final StringBuilder text = new StringBuilder(160);

  public ServerTiming(long totalMillis) {
    text.append("total;dur=").append(totalMillis);
  }

  public ServerTiming add(Enum<?> phase, long millis) {
    text.append(", ").append(phase.name().toLowerCase(Locale.ROOT)).append(";dur=").append(millis);
    return this;
  }

  /** Describes the last phase, in words that need no escaping. */
  public ServerTiming describe(String words) {
    text.append(";desc=\"").append(words).append('"');
    return this;
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
