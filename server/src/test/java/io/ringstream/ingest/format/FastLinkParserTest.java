package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Refusal;
import io.ringstream.model.Chunk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * A body that arrives a byte at a time never shows the fast path a whole record, so it is the
 * model.
 */
class FastLinkParserTest {
  private static final List<String> LINES =
      List.of(
          "{'src':'host:10.1.2.3','dst':'domain:example.com','time':1767225600000,'sensor':'s-17','tags':['incident-7']}",
          "{ 'dst': 'b', 'tags': ['x', 'y', 'x'], 'src': 'a', 'time': '2026-01-01T00:00:00.5+01:00' }",
          "{'src':'a','dst':'a','sensor':'','tags':[],'time':99999999999999}",
          "{'src':'" + "n".repeat(512) + "','dst':'b','sensor':'" + "s".repeat(128) + "'}",
          "{'src':'a','dst':'b','tags':[" + "'t',".repeat(15) + "'u'],'time':0}",
          "{'kind':'" + "k".repeat(64) + "','src':'a','dst':'b'}",
          "{'src':'a','src':'b','dst':'c'}");
  private static final byte[] ODD_BYTES = "\"\\{}[],: \n\t\u0000\u007f0-.e9xé".getBytes(UTF_8);

  @Property(tries = 5_000)
  void readsExactlyWhatJacksonDoesWhateverIsDoneToALine(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var body = new ByteArrayOutputStream();
    for (int line = 0; line < 3; line++) {
      byte[] bytes = Bodies.json(LINES.get(random.nextInt(LINES.size())) + "\n").getBytes(UTF_8);
      int at = random.nextInt(bytes.length);
      body.write(bytes, 0, at);
      for (int added = random.nextInt(3); added > 1; added--) {
        body.write(ODD_BYTES[random.nextInt(ODD_BYTES.length)]);
      }
      int from = at + random.nextInt(2);
      body.write(bytes, from, bytes.length - from);
    }
    body.writeBytes(Bodies.json(LINES.getFirst() + "\n".repeat(10)).getBytes(UTF_8));

    assertThat(outcome(new ByteArrayInputStream(body.toByteArray())))
        .isEqualTo(outcome(Bodies.trickle(body.toByteArray())));
  }

  @Property(tries = 5_000)
  void readsExactlyWhatJacksonDoesWhenLinesAreAlike(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    byte[] model = Bodies.json(LINES.get(random.nextInt(LINES.size())) + "\n").getBytes(UTF_8);
    var body = new ByteArrayOutputStream();
    for (int line = 0; line < 8; line++) {
      int at = random.nextInt(model.length);
      body.write(model, 0, at);
      if (random.nextBoolean()) {
        body.write(random.nextBoolean() ? '7' : ODD_BYTES[random.nextInt(ODD_BYTES.length)]);
      }
      int from = at + random.nextInt(3) / 2;
      body.write(model, from, model.length - from);
    }

    assertThat(outcome(new ByteArrayInputStream(body.toByteArray())))
        .isEqualTo(outcome(Bodies.trickle(body.toByteArray())));
  }

  @Example
  void linesThatAreAlikeKeepTheirFieldsAcrossChunksAndBuffers() {
    var lines = new StringBuilder();
    for (int i = 0; i < 3 * Chunk.MAX_LINKS; i++) {
      lines.append(
          "{'sensor':'s%d','dst':'b%d','time':%d,'tags':['t'],'src':'a%d','kind':'k'}\n"
              .formatted(i / 1_000, i, 99_999_000 + i, i % 13));
    }
    byte[] body = Bodies.json(lines.toString()).getBytes(UTF_8);

    assertThat(outcome(new ByteArrayInputStream(body))).isEqualTo(outcome(Bodies.trickle(body)));
  }

  private static Object outcome(InputStream body) {
    try {
      ParsedBody read = Bodies.read(Bodies.skippingErrors(), body);
      return List.of(Bodies.links(read), read.skipped(), read.firstProblems());
    } catch (Refusal refusal) {
      return refusal.detail();
    }
  }
}
