package io.ringstream.api;

import java.time.Instant;
import java.util.List;

/** One observation that two entities were joined. Its time is kept to the millisecond. */
public record Link(String src, String dst, Instant time, String sensor, List<String> tags) {
  public static final int MAX_NAME_BYTES = 512;
  public static final int MAX_SENSOR_BYTES = 128;
  public static final int MAX_TAGS = 16;
  public static final int MAX_TAG_BYTES = 128;

  /** The years 1 to 9999, which both RFC 3339 and CEL can express. */
  public static final long MIN_TIME_MILLIS = -62_135_596_800_000L;

  public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

  public Link {
    tags = List.copyOf(tags);
  }
}
