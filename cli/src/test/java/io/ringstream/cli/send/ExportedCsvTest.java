package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.api.Answer;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Ringstream;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.model.PackedChunk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The client writes an export and the node reads one, so only here do the two meet. */
class ExportedCsvTest {
  private static final Instant TIME = Instant.parse("2026-01-01T00:00:00.123Z");

  @Test
  void aTreeThatWasExportedIsLoadedAsTheSameLinks() throws IOException {
    List<Link> links =
        List.of(
            new Link("a", "b", TIME, "tap", List.of()),
            new Link("dst", "src", TIME, "tap", List.of("dns", "vpn"), "=tcp/22"),
            new Link("+44 20", "'=1", TIME, "@tap;-1", List.of("a;=b", "c,\"d\"\\", "é;'")),
            new Link("o'neil", "'", TIME, "tap", List.of("[\"x\"]")));

    assertThat(load(export(links))).isEqualTo(links);
  }

  private static String export(List<Link> links) throws IOException {
    byte[] tree =
        Json.MAPPER.writeValueAsBytes(
            new Answer.Tree(1, false, List.of(), "g", 2, List.of(), links, null));
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, tree.length);
            exchange.getResponseBody().write(tree);
          }
        });
    node.start();
    var lines = new ArrayList<String>();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    try (var cluster = Ringstream.connect(List.of(url))) {
      cluster.exportTree("a", ExportFormat.CSV, lines::add);
    } finally {
      node.stop(0);
    }
    return String.join("\n", lines);
  }

  private static List<Link> load(String csv) {
    var reading = new ParseOptions(BodyFormat.CSV, false, "probe", null, List.of(), Set.of(), 1);
    return new BodyParser()
            .read(new ByteArrayInputStream(csv.getBytes(UTF_8)), null, reading, _ -> {})
            .chunks()
            .stream()
            .map(PackedChunk::unpack)
            .flatMap(chunk -> IntStream.range(0, chunk.size()).mapToObj(chunk::link))
            .toList();
  }
}
