package io.ringstream.api;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One observation that two entities were joined. The cluster sets {@code sender} and {@code
 * received}, and ignores what a client gives for them.
 *
 * @param time is kept to the millisecond
 * @param kind what was seen, such as {@code dns} or {@code tcp/22}; it may be empty
 * @param sender the name of the token that sent the link
 * @param received when the cluster took the link in, to the second; null until it has
 */
public record Link(
    String src,
    String dst,
    Instant time,
    String sensor,
    List<String> tags,
    String kind,
    String sender,
    @Nullable Instant received) {
  public static final int MAX_NAME_BYTES = 512;
  public static final int MAX_SENSOR_BYTES = 128;
  public static final int MAX_KIND_BYTES = 64;
  public static final int MAX_SENDER_BYTES = 128;
  public static final int MAX_TAGS = 16;

  /** A tagging fails if it would leave a link with more tags than this. */
  public static final int MAX_TAGS_AFTER_TAGGINGS = 516;

  public static final int MAX_TAG_BYTES = 128;

  /** The years 1 to 9999, which both RFC 3339 and CEL can express. */
  public static final long MIN_TIME_MILLIS = -62_135_596_800_000L;

  public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

  public Link {
    tags = List.copyOf(tags);
    kind = Objects.requireNonNullElse(kind, "");
    sender = Objects.requireNonNullElse(sender, "");
  }

  /** A link to send. */
  public Link(String src, String dst, Instant time, String sensor, List<String> tags, String kind) {
    this(src, dst, time, sensor, tags, kind, "", null);
  }

  /** A link to send, of no particular kind. */
  public Link(String src, String dst, Instant time, String sensor, List<String> tags) {
    this(src, dst, time, sensor, tags, "");
  }

  public Link withTags(List<String> otherTags) {
    return new Link(src, dst, time, sensor, otherTags, kind, sender, received);
  }

  /** The same link as a client sends it, without the fields that the cluster sets. */
  public Link asSent() {
    return new Link(src, dst, time, sensor, tags, kind);
  }
}
