package io.ringstream.harness.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.stream.IntStream;

/** Writes a batch as the body of {@code POST /v1/links}. */
public final class Lines {
  private static final int USUAL_LINE_BYTES = 128;
  private static final byte[] SRC = utf8("{\"src\":\"");
  private static final byte[] DST = utf8("\",\"dst\":\"");
  private static final byte[] TIME = utf8("\",\"time\":");
  private static final byte[] SENSOR = utf8(",\"sensor\":\"" + Batch.SENSOR_PREFIX);
  private static final byte[][] ENDINGS =
      IntStream.range(0, 1 << Tag.values().length).mapToObj(Lines::ending).toArray(byte[][]::new);

  private Lines() {}

  public static ByteBuffer of(Workload workload, Batch batch) {
    var out = new Text(batch.size() * USUAL_LINE_BYTES);
    for (int row = 0; row < batch.size(); row++) {
      int src = batch.src()[row];
      int dst = batch.dst()[row];
      workload.naming(src).writeJson(src, out.add(SRC));
      workload.naming(dst).writeJson(dst, out.add(DST));
      writeTime(batch.millis()[row], out.add(TIME));
      out.add(SENSOR).decimal(batch.sensor()[row]).add(ENDINGS[batch.tags()[row]]);
    }
    return out.buffer();
  }

  /** Now and then in RFC 3339, so that both spellings are always under test. */
  private static void writeTime(long millis, Text out) {
    if (millis % 251 == 0) {
      out.add(utf8("\"" + Instant.ofEpochMilli(millis) + "\""));
    } else {
      out.decimal(millis);
    }
  }

  private static byte[] ending(int tags) {
    String list = Tag.texts(tags).stream().collect(joining("\",\"", ",\"tags\":[\"", "\"]"));
    return utf8("\"" + (tags == 0 ? "" : list) + "}\n");
  }

  private static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }
}
