package io.ringstream.ingest.format;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Detects whether the first row of a CSV file is a header, and maps its columns to fields. */
final class CsvHeader {
  static final String PROTOCOL = "protocol";
  static final String SERVER_PORT = "server port";
  static final Set<String> FIELDS =
      Set.of("src", "dst", "time", "sensor", "tags", "kind", PROTOCOL, SERVER_PORT);

  private static final String OF_HOST = "(ip|addr|address|ipaddr|ipaddress|host|hostname)";
  private static final String SURE_SRC = "src|(src|source)" + OF_HOST + "|idorigh";
  private static final String SURE_DST =
      "dst|dest|(dst|dest|destination|target)" + OF_HOST + "|idresph";
  private static final String LIKELY_SRC = "(orig|client|from)" + OF_HOST;
  private static final String LIKELY_DST = "(resp|server|to)" + OF_HOST;
  private static final Pattern OVER_SOURCE_AND_TARGET = Pattern.compile(SURE_SRC);
  private static final Pattern OVER_SOURCE_ALONE = Pattern.compile(SURE_SRC + "|" + LIKELY_SRC);
  private static final Pattern OVER_TARGET = Pattern.compile(SURE_DST);
  private static final Pattern DST_HOST = Pattern.compile(SURE_DST + "|" + LIKELY_DST);
  private static final List<String> VAGUE_ENDINGS = List.of("name", "");
  private static final List<String> TARGET = List.of("target", "destination");
  private static final List<List<String>> PAIRS =
      List.of(List.of("client", "server"), List.of("orig", "resp"), List.of("from", "to"));
  private static final List<String> ENDINGS =
      List.of("ip", "addr", "address", "ipaddr", "ipaddress", "host", "hostname", "name", "");
  private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(" ._@-");

  /**
   * What other tools call each field, in lower case and without punctuation. The surer titles come
   * first: beside dest_ip, "server" is the device that logged the row.
   */
  private static final List<Alias> ALIASES =
      List.of(
          new Alias("src", SURE_SRC),
          new Alias("src", LIKELY_SRC),
          new Alias("src", "(src|source|orig|client|from)name|source"),
          new Alias("src", "orig|client|from"),
          new Alias("dst", SURE_DST),
          new Alias("dst", LIKELY_DST),
          new Alias("dst", "(dst|dest|destination|target|resp|server|to)name|destination|target"),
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
    boolean hasTarget = TARGET.stream().anyMatch(columns::contains);
    rename(
        columns, List.of("source"), "src", hasTarget ? OVER_SOURCE_AND_TARGET : OVER_SOURCE_ALONE);
    rename(columns, TARGET, "dst", OVER_TARGET);
    if (!columns.contains("time")) {
      columns.replaceAll(title -> title.equals("timestamp") ? "time" : title);
    }
    preferPair(columns);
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

  /** Titles that belong together, such as client_ip and server_ip, win over a lone source_host. */
  private static void preferPair(List<String> titles) {
    if (titles.contains("src") || titles.contains("dst")) {
      return;
    }
    List<String> plain = titles.stream().map(PUNCTUATION::removeFrom).toList();
    if (plain.stream().anyMatch(OVER_SOURCE_AND_TARGET.asMatchPredicate())
        && plain.stream().anyMatch(OVER_TARGET.asMatchPredicate())) {
      return;
    }
    var present = new HashSet<>(plain);
    boolean hasHosts =
        plain.stream().anyMatch(OVER_SOURCE_ALONE.asMatchPredicate())
            && plain.stream().anyMatch(DST_HOST.asMatchPredicate());
    for (String ending : ENDINGS) {
      for (List<String> pair : PAIRS) {
        if (hasHosts && VAGUE_ENDINGS.contains(ending) && !namesAHost(pair, plain)) {
          continue;
        }
        String src = pair.getFirst() + ending;
        String dst = pair.getLast() + ending;
        if (present.contains(src) && present.contains(dst)) {
          titles.set(plain.indexOf(src), "src");
          titles.set(plain.indexOf(dst), "dst");
          return;
        }
      }
    }
  }

  /** Beside server_ip, "client" and "server" are the ends of a connection too. */
  private static boolean namesAHost(List<String> pair, List<String> titles) {
    var host = Pattern.compile("(" + String.join("|", pair) + ")" + OF_HOST);
    return titles.stream().anyMatch(host.asMatchPredicate());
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
