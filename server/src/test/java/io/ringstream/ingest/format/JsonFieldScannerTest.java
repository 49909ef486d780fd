package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Utf8;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.JsonFieldScanner;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonFieldScannerTest {
  private static final int RECORDS = Integer.getInteger("scanner.records", 200_000);
  private static final LogSchema SCHEMA = new LogSchema();
  private static final List<LogSchema.Field> FIELDS =
      Stream.of("ts", "a", "a.b", "a.b.c", "id.orig_h", "é").map(SCHEMA::field).toList();
  private static final List<String> KEYS =
      List.of("ts", "a", "b", "c", "a.b", "b.c", "id", "orig_h", "id.orig_h", "é", "", "t\\u0073");
  private static final List<String> SCALARS =
      List.of(
          "true",
          "false",
          "null",
          "0",
          "-0",
          "-0.0",
          "88.0",
          "1e5",
          "1.5E-3",
          "1234567890123456789");
  private static final List<String> PIECES =
      List.of(
          "a",
          "10.0.0.1",
          "-",
          " ",
          "é",
          "😀",
          "\\\\",
          "\\\"",
          "\\n",
          "\\/",
          "\\u00e9",
          "\\uD83D",
          "\\ude00",
          "{",
          "]",
          "\u007f",
          "!#[]^");
  private static final byte[] DAMAGE = "{}[]\",:\\ \t\n\r0.-+eEu1tnx\0\u001f/é".getBytes(UTF_8);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void whateverItTakesJacksonReadsAlike() throws IOException, BadRecordException {
    int damagedAndTaken = 0;
    int soundAndTaken = 0;
    try (var jackson = new JsonObjectParser()) {
      for (int round = 0; round < RECORDS; round++) {
        byte[] record = object(3).getBytes(UTF_8);
        boolean isDamaged = random.nextBoolean();
        for (int harms = isDamaged ? 1 + random.nextInt(2) : 0; harms > 0; harms--) {
          record[random.nextInt(1, record.length)] = DAMAGE[random.nextInt(DAMAGE.length)];
        }
        // What follows the limit is left from earlier records, and must not count.
        int limit = random.nextInt(10) == 0 ? random.nextInt(record.length) : record.length;
        byte[] bytes = Arrays.copyOf(record, record.length + random.nextInt(8, 64));
        LogFieldValues scanned = SCHEMA.newValues();

        int end = SCHEMA.scan(bytes, 0, limit, scanned);

        if (end != JsonFieldScanner.DECLINED && Utf8.isWellFormed(bytes, 0, end)) {
          LogFieldValues parsed = SCHEMA.newValues();
          jackson.read(ByteBuffer.wrap(bytes, 0, end), json -> SCHEMA.read(json, parsed));
          String text = new String(record, UTF_8);
          assertThat(end).as(text).isLessThanOrEqualTo(limit);
          assertThat(end).as(text).isEqualTo(JsonObjectEnd.find(bytes, 0, bytes.length));
          assertThat(valuesOf(scanned)).as(text).isEqualTo(valuesOf(parsed));
          damagedAndTaken += isDamaged ? 1 : 0;
          soundAndTaken += isDamaged ? 0 : 1;
        }
      }
    }
    assertThat(soundAndTaken).isGreaterThan(RECORDS / 5);
    assertThat(damagedAndTaken).isGreaterThan(RECORDS / 100);
  }

  @Test
  void itLeavesWhatIsNearJacksonsLimitsToJackson() {
    for (String record :
        List.of(
            "{\"a\":" + "[".repeat(64) + "]".repeat(64) + "}",
            "{\"a\":".repeat(65) + "1" + "}".repeat(65),
            "{\"" + "k".repeat(257) + "\":1}",
            "{\"a\":" + "1".repeat(1001) + "}")) {
      byte[] bytes = (record + " ".repeat(JsonFieldScanner.SLACK_BYTES)).getBytes(UTF_8);

      assertThat(SCHEMA.scan(bytes, 0, bytes.length, SCHEMA.newValues()))
          .isEqualTo(JsonFieldScanner.DECLINED);
    }
  }

  private static List<List<String>> valuesOf(LogFieldValues values) {
    return FIELDS.stream().map(values::all).toList();
  }

  private String object(int depth) {
    return Stream.generate(() -> '"' + any(KEYS) + '"' + space() + ":" + space() + value(depth))
        .limit(random.nextInt(5))
        .collect(Collectors.joining("," + space(), "{" + space(), space() + "}"));
  }

  private String value(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 6)) {
      case 0, 1 -> any(SCALARS);
      case 2, 3 ->
          Stream.generate(() -> any(PIECES))
              .limit(random.nextInt(6))
              .collect(Collectors.joining("", "\"", "\""));
      case 4 -> object(depth - 1);
      default ->
          Stream.generate(() -> value(depth - 1))
              .limit(random.nextInt(4))
              .collect(Collectors.joining("," + space(), "[", "]"));
    };
  }

  private String space() {
    return random.nextInt(8) == 0 ? " " : "";
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
