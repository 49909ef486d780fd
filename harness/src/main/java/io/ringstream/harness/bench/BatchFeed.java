package io.ringstream.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.harness.workload.Lines;
import io.ringstream.harness.workload.Workload;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Bodies of links for a benchmark that does not check answers. Any thread may take the next. */
final class BatchFeed {
  private static final int SAMPLED_LINKS = 2_000;

  private BatchFeed() {}

  /** The two ends of a link. */
  record Ends(String src, String dst) {}

  static Supplier<ByteBuffer> of(Workload workload) {
    var next = new AtomicInteger();
    return () -> Lines.of(workload, workload.batch(next.getAndIncrement() % workload.batches()));
  }

  /** Each body follows its length, which is four bytes, the highest first. */
  static Supplier<ByteBuffer> of(InputStream stream) {
    var in = new DataInputStream(new BufferedInputStream(stream, 1 << 20));
    return () -> {
      synchronized (in) {
        try {
          return ByteBuffer.wrap(in.readNBytes(in.readInt()));
        } catch (IOException failure) {
          throw new UncheckedIOException("The input has too few batches", failure);
        }
      }
    };
  }

  /** Links from all over the workload, and the same ones in every run. */
  static List<Ends> sampleOf(Workload workload) {
    return IntStream.range(0, SAMPLED_LINKS)
        .map(step -> (int) ((long) step * workload.batches() / SAMPLED_LINKS))
        .mapToObj(batch -> firstLink(Lines.of(workload, workload.batch(batch))))
        .toList();
  }

  static Ends firstLink(ByteBuffer body) {
    try {
      ByteBuffer start = body.slice(body.position(), Math.min(body.remaining(), 4096));
      JsonNode link =
          Json.MAPPER.readTree(UTF_8.decode(start).toString().lines().findFirst().orElseThrow());
      return new Ends(link.path("src").asText(), link.path("dst").asText());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
