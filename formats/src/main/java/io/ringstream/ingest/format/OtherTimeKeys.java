package io.ringstream.ingest.format;

import com.fasterxml.jackson.core.JsonParser;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.DeviceTimeParser;
import io.ringstream.ingest.format.table.CellText;
import io.ringstream.ingest.format.table.ColumnTitles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the time of a JSON link that has no {@code time}, under the titles that tables have. */
final class OtherTimeKeys {
  private static final int MAX_TIME_CHARS = 64;
  private static final String ARRIVAL_WARNING =
      "Some links have no time, but what looks like one under another key. They were saved with the time of their arrival. If that key has the link's time, call it time.";

  /** Under these keys, a count since 1970 is a time in any decade. */
  private static final Pattern KEY_OF_COUNT = Pattern.compile("(?i)@?timestamp|ts");

  private static final Pattern COUNT = Pattern.compile("\\d{9,13}(\\.\\d+)?");
  private static final Pattern FINER_THAN_MILLIS = Pattern.compile("^(1\\d{12})(\\d{3}){1,2}$");

  private final ParsedBodyBuilder packer;
  private final DeviceTimeParser times;

  private final List<String> keys = new ArrayList<>();
  private final List<String> values = new ArrayList<>();

  OtherTimeKeys(ParsedBodyBuilder packer, DeviceTimeParser times) {
    this.times = times;
    this.packer = packer;
  }

  void beginLink() {
    keys.clear();
    values.clear();
  }

  /** Takes the value at which the parser stands. */
  void add(String key, JsonParser json) throws IOException {
    if (!json.currentToken().isScalarValue() || json.getTextLength() > MAX_TIME_CHARS) {
      return;
    }
    String text = json.getText().strip();
    if (CellText.looksLikeTime(text)
        || (KEY_OF_COUNT.matcher(key).matches() && COUNT.matcher(text).matches())) {
      keys.add(key);
      values.add(FINER_THAN_MILLIS.matcher(text).replaceFirst("$1"));
    }
  }

  /** An old link that got the time of its arrival would outlive every cut by age. */
  long timeMillis() throws BadRecordException {
    List<Integer> surest = keys.isEmpty() ? List.of() : ColumnTitles.surestTimes(keys);
    try {
      if (!surest.isEmpty()) {
        return ownBeforeStamp(surest);
      }
    } catch (BadRecordException unreadable) {
      if (!packer.isInEvent()) {
        throw unreadable;
      }
    }
    if (!keys.isEmpty()) {
      packer.warn(ARRIVAL_WARNING);
    }
    return packer.defaultTimeMillis();
  }

  /** A shipper's stamp is the time at which it read the link, or its reading of the link's own. */
  private long ownBeforeStamp(List<Integer> surest) throws BadRecordException {
    int stamp = keys.indexOf("@timestamp");
    if (surest.size() == 1 || !surest.contains(stamp)) {
      return agreedMillis(surest);
    }
    try {
      return agreedMillis(surest.stream().filter(place -> place != stamp).toList());
    } catch (BadRecordException _) {
      return millisAt(stamp);
    }
  }

  private long agreedMillis(List<Integer> surest) throws BadRecordException {
    long millis = millisAt(surest.getFirst());
    for (int rival : surest) {
      if (millisAt(rival) != millis) {
        throw new BadRecordException(
            "both %s and %s may be the link's time: call one of them time"
                .formatted(
                    CellText.shown(keys.get(surest.getFirst())), CellText.shown(keys.get(rival))));
      }
    }
    return millis;
  }

  private long millisAt(int place) throws BadRecordException {
    try {
      return CellText.timeMillis(
          times.under(keys.get(place)).zoned(values.get(place)), packer.defaultTimeMillis());
    } catch (BadRecordException unreadable) {
      throw new BadRecordException(
          "under %s, %s".formatted(CellText.shown(keys.get(place)), unreadable.detail()));
    }
  }
}
