package io.ringstream.client;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Refuses a link as a node would, before it can cost the other links of its batch. */
final class LinkLimits {
  private static final Instant EARLIEST = Instant.ofEpochMilli(Link.MIN_TIME_MILLIS);
  private static final Instant TOO_LATE = Instant.ofEpochMilli(Link.MAX_TIME_MILLIS + 1);

  private LinkLimits() {}

  static void require(Link link) {
    requireName("src", link.src());
    requireName("dst", link.dst());
    requireFits("sensor", link.sensor(), Link.MAX_SENSOR_BYTES);
    requireFits("kind", link.kind(), Link.MAX_KIND_BYTES);
    link.tags().forEach(tag -> requireFits("a tag", tag, Link.MAX_TAG_BYTES));
    if (link.tags().size() > Link.MAX_TAGS) {
      throw invalid("it has over " + Link.MAX_TAGS + " tags");
    }
    if (link.time() != null
        && (link.time().isBefore(EARLIEST) || !link.time().isBefore(TOO_LATE))) {
      throw invalid("its time is not in the years 1 to 9999");
    }
  }

  private static void requireName(String field, @Nullable String name) {
    if (name == null || name.isEmpty()) {
      throw invalid(field + " is empty");
    }
    requireFits(field, name, Link.MAX_NAME_BYTES);
    if (name.chars().anyMatch(Character::isISOControl)) {
      throw invalid(field + " has a control character");
    }
  }

  private static void requireFits(String field, @Nullable String text, int maxBytes) {
    int bytes = 0;
    for (int at = 0; text != null && at < text.length(); ) {
      int point = text.codePointAt(at);
      if (Character.getType(point) == Character.SURROGATE) {
        throw invalid(field + " has half of a surrogate pair");
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      at += Character.charCount(point);
    }
    if (bytes > maxBytes) {
      throw invalid(field + " is longer than " + maxBytes + " bytes");
    }
  }

  private static Refusal invalid(String why) {
    return new Refusal(Code.INVALID_LINK, "The link was not accepted: " + why + ".");
  }
}
