package io.ringstream.ingest.format;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.table.Columns;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The formats of links that a request body can have. */
public enum BodyFormat {
  LINKS,
  ZEEK,
  SURICATA,
  OCSF,
  ECS,
  CSV,
  EDGES;

  /** The format of a file that begins with these bytes, once decompressed, if they show it. */
  public static Optional<BodyFormat> recognise(byte[] head) {
    return recognise(head, Columns.UNSTATED);
  }

  /** The same, for a file that has these columns if it is a table. */
  public static Optional<BodyFormat> recognise(byte[] head, Columns columns) {
    return FormatDetector.of(head, columns);
  }

  /** The format of that name in any case, or else a refusal that lists the names. */
  public static BodyFormat named(String name) {
    for (BodyFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    String known = Arrays.toString(values()).toLowerCase(Locale.ROOT);
    throw new Refusal(Code.INVALID_REQUEST, "The format must be one of " + known + ".");
  }
}
