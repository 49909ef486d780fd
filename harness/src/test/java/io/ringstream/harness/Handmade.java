package io.ringstream.harness;

import static java.util.stream.Collectors.joining;

import io.ringstream.api.Json;
import io.ringstream.api.Link;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** Bodies for tests that choose their own links. */
final class Handmade {
  private Handmade() {}

  static String line(String src, String dst) {
    return "{\"src\":\"" + src + "\",\"dst\":\"" + dst + "\"}\n";
  }

  static String line(String src, String dst, Instant time, String sensor, String... tags) {
    return Json.MAPPER.valueToTree(new Link(src, dst, time, sensor, List.of(tags))) + "\n";
  }

  static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining());
  }

  static ByteBuffer gzip(byte[] plain) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }
}
