package io.ringstream.ingest.format;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Detects whether the first row of a CSV file is a header, and maps its columns to fields. */
final class CsvHeader {
  static final String PROTOCOL = "protocol";
  static final String SERVER_PORT = "server port";

  private static final String OF_ADDRESS = "(ip|addr|address|ipaddr|ipaddress|host|hostname|name)?";
  private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(" ._@-");

  /** What other tools call each field, in lower case and without punctuation. */
  private static final List<Alias> ALIASES =
      List.of(
          new Alias("src", "(src|source|orig|client|from)" + OF_ADDRESS + "|idorigh"),
          new Alias(
              "dst", "(dst|dest|destination|target|resp|server|to)" + OF_ADDRESS + "|idresph"),
          new Alias("time", "starttime|flowstart|eventstart"),
          new Alias("time", "ts|timestamp"),
          new Alias(PROTOCOL, "proto|transport|networktransport"),
          new Alias(SERVER_PORT, "(dst|dest|destination|resp|server)port|idrespp"));

  private record Alias(String field, Pattern titles) {
    Alias(String field, String titles) {
      this(field, Pattern.compile(titles));
    }
  }

  private CsvHeader() {}

  /** The field in each column, or null unless the cells name both ends of a link. */
  static @Nullable List<String> columnsOf(List<String> cells) {
    var columns = new ArrayList<>(cells.stream().map(CsvHeader::field).toList());
    for (Alias alias : ALIASES) {
      // A column that has the field's own name wins over any alias, and the first alias over
      // others.
      boolean found = columns.contains(alias.field());
      for (int at = 0; at < columns.size() && !found; at++) {
        String title = columns.get(at);
        found = !title.isEmpty() && alias.titles().matcher(PUNCTUATION.removeFrom(title)).matches();
        if (found) {
          columns.set(at, alias.field());
        }
      }
    }
    return columns.contains("src") && columns.contains("dst") ? columns : null;
  }

  private static String field(String title) {
    String plain = Ascii.toLowerCase(title.strip());
    return switch (plain) {
      case "source" -> "src";
      case "target", "destination" -> "dst";
      case "timestamp" -> "time";
      default -> plain;
    };
  }
}
