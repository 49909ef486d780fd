package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JsonObjectEndTest {
  private static final String ALPHABET = "{}}\"\"\\\naaaa#|\u00fb\u00a2";

  @Test
  void findsTheEndThatAScanOfSingleBytesFinds() {
    var random = new SplittableRandom(1);
    int ends = 0;
    for (int round = 0; round < 50_000; round++) {
      var text = new StringBuilder("{");
      random.ints(40, 0, ALPHABET.length()).forEach(at -> text.append(ALPHABET.charAt(at)));
      byte[] bytes = text.repeat(' ', Long.BYTES).toString().getBytes(ISO_8859_1);

      int end = JsonObjectEnd.find(bytes, 0, bytes.length);

      assertThat(end).as("%s", text).isEqualTo(scan(bytes));
      if (end != JsonObjectEnd.DECLINED) {
        ends++;
        assertThat(JsonObjectEnd.find(bytes, 0, end - 1)).isEqualTo(JsonObjectEnd.DECLINED);
      }
    }
    assertThat(ends).isGreaterThan(10_000);
  }

  private static int scan(byte[] bytes) {
    int depth = 0;
    boolean inString = false;
    boolean escaped = false;
    for (int at = 0; at < bytes.length && bytes[at] != '\n'; at++) {
      if (inString) {
        inString = escaped || bytes[at] != '"';
        escaped = !escaped && bytes[at] == '\\';
      } else if (bytes[at] == '}' && --depth == 0) {
        return at + 1;
      } else {
        inString = bytes[at] == '"';
        depth += bytes[at] == '{' ? 1 : 0;
      }
    }
    return JsonObjectEnd.DECLINED;
  }
}
