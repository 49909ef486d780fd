package io.ringstream.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node is to read a body.
 *
 * @param format such as {@code links}, {@code zeek} or {@code suricata}
 * @param sensor for every link in it
 * @param tags for every link in it
 * @param extras the further links to take from logs, such as {@code name-to-address}
 * @param skipErrors whether the links format skips unreadable records, as the others always do
 */
public record BodyOptions(
    String format,
    @Nullable String sensor,
    List<String> tags,
    List<String> extras,
    boolean skipErrors) {
  public static final BodyOptions LINKS = of("links");

  public static BodyOptions of(String format) {
    return new BodyOptions(format, null, List.of(), List.of(), false);
  }

  Request addTo(Request request) {
    request.query("format", format);
    tags.forEach(tag -> request.query("tag", tag));
    extras.forEach(extra -> request.query("extra", extra));
    if (sensor != null) {
      request.query("sensor", sensor);
    }
    return skipErrors ? request.query("on_error", "skip") : request;
  }
}
