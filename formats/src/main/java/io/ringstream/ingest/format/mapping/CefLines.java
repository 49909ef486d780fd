package io.ringstream.ingest.format.mapping;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads lines of the Common Event Format.
 *
 * <pre>
 * syslog's head CEF:0|vendor|product|version|class|name|severity|key=a value key=another
 * </pre>
 */
public final class CefLines {
  private static final String MARK = "CEF:";
  private static final List<String> HEADER =
      List.of(
          "cefVersion",
          "deviceVendor",
          "deviceProduct",
          "deviceVersion",
          "deviceEventClassId",
          "name",
          "severity");
  private static final Pattern START = Pattern.compile("(?:^|[ >])CEF: ?\\d\\|");
  private static final Pattern SYSLOG_TIME =
      Pattern.compile(
          "(?:\\d++ )?(?:<\\d++>(?:1 )?)?(\\d{4}-\\d\\d-\\d\\dT\\S++|[A-Z][a-z]{2} {1,2}\\d\\d? (?:\\d{4} )?\\d\\d:\\d\\d:\\d\\d)");

  private static final Pattern JSON_BEFORE = Pattern.compile("\": ?\"|\"$");

  /** A record that a value quotes does not match, since its first = is escaped. */
  private static final Pattern WHOLE_HEADER =
      Pattern.compile("CEF: ?\\d\\|(?:(?:[^|\\\\]|\\\\.)*+\\|){6} ?[\\w.]++=");

  private final LogSchema schema;
  private final int[] headerSlots;
  private final int syslogTimeSlot;

  public CefLines(LogSchema schema) {
    this.schema = schema;
    this.headerSlots = HEADER.stream().mapToInt(schema::slotOf).toArray();
    this.syslogTimeSlot = schema.slotOf("syslogTime");
  }

  public static boolean isCef(String line) {
    return START.matcher(line).find();
  }

  public void read(String line, LogFieldValues into) throws BadRecordException {
    int start = line.indexOf(MARK);
    if (start < 0) {
      throw new BadRecordException("CEF: is missing, so this is not a CEF record");
    }
    if (start > 0 && JSON_BEFORE.matcher(line).region(0, start).find()) {
      throw new BadRecordException("the CEF record is inside quotes or broken JSON");
    }
    int second = line.indexOf(MARK, start + 1);
    if (second >= 0 && WHOLE_HEADER.matcher(line).find(second)) {
      throw new BadRecordException(
          "the line has several CEF records, so end each with a line feed");
    }
    into.clear();
    if (start > 0 && syslogTimeSlot != LogSchema.UNWANTED) {
      Matcher time = SYSLOG_TIME.matcher(line).region(0, start);
      if (time.lookingAt()) {
        into.add(syslogTimeSlot, time.group(1));
      }
    }
    int at = start + MARK.length();
    for (int slot : headerSlots) {
      int end = nextUnescaped('|', line, at);
      if (end < 0) {
        throw new BadRecordException("CEF's header must have seven fields, each ended by a |");
      }
      add(slot, line, at, end, into);
      at = end + 1;
    }
    readExtension(line, at, into);
  }

  /** A value may have spaces, so it ends only where the next key begins. */
  private void readExtension(String line, int start, LogFieldValues into) {
    int slot = LogSchema.UNWANTED;
    int value = start;
    for (int equals = line.indexOf('=', start);
        equals >= 0;
        equals = line.indexOf('=', equals + 1)) {
      int key = equals;
      while (key > value && isOfKey(line.charAt(key - 1))) {
        key--;
      }
      if (isKey(line.substring(key, equals))
          && (key == start || line.charAt(key - 1) == ' ' || line.charAt(key - 1) == '\t')) {
        add(slot, line, value, key, into);
        slot = schema.slotOf(line.substring(key, equals));
        value = equals + 1;
      }
    }
    add(slot, line, value, line.length(), into);
  }

  /** Only ArcSight's own keys have commas or colons. "Smith,OU=" is part of a value. */
  private static boolean isKey(String word) {
    return word.startsWith("ad.")
        || (!word.isEmpty() && word.indexOf(',') < 0 && word.indexOf(':') < 0);
  }

  private static boolean isOfKey(char next) {
    return Character.isLetterOrDigit(next) || "_.-[],:".indexOf(next) >= 0;
  }

  private static int nextUnescaped(char mark, String line, int from) {
    for (int at = from; at < line.length(); at += line.charAt(at) == '\\' ? 2 : 1) {
      if (line.charAt(at) == mark) {
        return at;
      }
    }
    return -1;
  }

  private static void add(int slot, String line, int from, int to, LogFieldValues into) {
    if (slot != LogSchema.UNWANTED) {
      into.add(slot, unescape(line.substring(from, to).strip()));
    }
  }

  /** Devices also write CORP\nina with a single backslash, so {@code \n} stays as it is. */
  private static String unescape(String value) {
    if (value.indexOf('\\') < 0) {
      return value;
    }
    var plain = new StringBuilder(value.length());
    int at = 0;
    while (at < value.length()) {
      boolean isEscape =
          value.charAt(at) == '\\'
              && at + 1 < value.length()
              && "\\=|".indexOf(value.charAt(at + 1)) >= 0;
      at += isEscape ? 2 : 1;
      plain.append(value.charAt(at - 1));
    }
    return plain.toString();
  }
}
