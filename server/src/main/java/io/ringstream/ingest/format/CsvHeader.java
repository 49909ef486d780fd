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

  private static final String OF_ADDRESS = "(ip|addr|address|ipaddr|ipaddress|host|hostname|name)";
  private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(" ._@-");
  private static final Pattern SRC_ADDRESS =
      Pattern.compile("src|(src|source)(ip|addr|address|ipaddr|ipaddress)|idorigh");
  private static final Pattern DST_ADDRESS =
      Pattern.compile(
          "dst|dest|(dst|dest|destination|target)(ip|addr|address|ipaddr|ipaddress)|idresph");

  /**
   * What other tools call each field, in lower case and without punctuation. The surer titles come
   * first: beside dest_ip, "server" is the device that logged the row.
   */
  private static final List<Alias> ALIASES =
      List.of(
          new Alias("src", "(src|source)" + OF_ADDRESS + "?|idorigh"),
          new Alias("src", "(orig|client|from)" + OF_ADDRESS),
          new Alias("src", "orig|client|from"),
          new Alias("dst", "(dst|dest|destination|target)" + OF_ADDRESS + "?|idresph"),
          new Alias("dst", "(resp|server|to)" + OF_ADDRESS),
          new Alias("dst", "resp|server|to"),
          new Alias("time", "starttime|flowstart|eventstart"),
          new Alias("time", "ts|timestamp|_?time"),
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
    var columns = new ArrayList<>(cells.stream().map(it -> Ascii.toLowerCase(it.strip())).toList());
    rename(columns, List.of("source"), "src", SRC_ADDRESS);
    rename(columns, List.of("target", "destination"), "dst", DST_ADDRESS);
    if (!columns.contains("time")) {
      columns.replaceAll(title -> title.equals("timestamp") ? "time" : title);
    }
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

  /**
   * Such plain words win over other aliases, but not over a title that is surely the field's: in
   * Splunk's exports, "source" is the path of the log.
   */
  private static void rename(List<String> titles, List<String> words, String field, Pattern surer) {
    boolean hasSurer =
        words.stream().anyMatch(titles::contains)
            && titles.stream()
                .anyMatch(title -> surer.matcher(PUNCTUATION.removeFrom(title)).matches());
    titles.replaceAll(title -> !words.contains(title) ? title : hasSurer ? "" : field);
  }
}
