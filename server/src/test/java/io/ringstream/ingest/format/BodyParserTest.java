package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static io.ringstream.ingest.format.Bodies.trickle;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.primitives.Bytes;
import io.ringstream.api.Code;
import io.ringstream.api.Receipt.Problem;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BodyParserTest {
  private static final ParseOptions LINKS = Bodies.as(BodyFormat.LINKS);
  private static final byte[] MANY = chain(10_000);
  private static final byte[] ONE = chain(1);

  @Test
  void compressionAndTheSizeOfReadsChangeNeitherLinksNorHash() throws IOException {
    ParsedBody plain = read(LINKS, MANY);
    assertThat(pairs(plain))
        .isEqualTo(IntStream.range(0, 10_000).mapToObj(i -> "é" + i + " é" + (i + 1)).toList());
    byte[] front = Arrays.copyOf(MANY, 1000);
    byte[] back = Arrays.copyOfRange(MANY, 1000, MANY.length);
    for (byte[] form :
        List.of(
            MANY,
            gzip(MANY),
            Zstd.compress(MANY),
            Bytes.concat(gzip(front), gzip(new byte[0]), gzip(back)),
            Bytes.concat(Zstd.compress(front), Zstd.compress(back)))) {
      for (ParsedBody body : List.of(read(LINKS, form), read(LINKS, trickle(form)))) {
        assertThat(links(body)).isEqualTo(links(plain));
        assertThat(body.hash()).isEqualTo(plain.hash());
      }
    }
  }

  @Test
  void theHashNeverChangesBetweenVersions() {
    assertThat(read(LINKS, ONE).hash()).isEqualTo(5383194883191659161L);
  }

  @Test
  void theHashFollowsEveryOptionButTheClock() {
    var base = new ParseOptions(BodyFormat.LINKS, false, "p", null, List.of(), Set.of(), 1);
    var later =
        new ParseOptions(
            BodyFormat.LINKS,
            false,
            "p",
            null,
            List.of(),
            Set.of(),
            2_000_000,
            "another-token",
            Token.Limits.NONE);
    assertThat(read(later, ONE).hash()).isEqualTo(read(base, ONE).hash());
    assertThat(
            Stream.of(
                    base,
                    new ParseOptions(BodyFormat.CSV, false, "p", null, List.of(), Set.of(), 1),
                    new ParseOptions(BodyFormat.LINKS, true, "p", null, List.of(), Set.of(), 1),
                    new ParseOptions(BodyFormat.LINKS, false, "q", null, List.of(), Set.of(), 1),
                    new ParseOptions(BodyFormat.LINKS, false, "p", "p", List.of(), Set.of(), 1),
                    new ParseOptions(
                        BodyFormat.LINKS, false, "p", null, List.of("a", "b"), Set.of(), 1),
                    new ParseOptions(
                        BodyFormat.LINKS, false, "p", null, List.of("ab"), Set.of(), 1),
                    new ParseOptions(
                        BodyFormat.LINKS,
                        false,
                        "p",
                        null,
                        List.of(),
                        Set.of("name-to-address"),
                        1))
                .map(reading -> read(reading, "").hash()))
        .doesNotHaveDuplicates();
  }

  @Test
  void theDeclaredEncodingMustBeKnownAndTrue() throws IOException {
    assertThat(declared("GZIP", gzip(ONE)).links()).isEqualTo(1);
    assertThat(declared("zstd", Zstd.compress(ONE)).links()).isEqualTo(1);
    for (String encoding : List.of("gzip", "zstd", "br")) {
      assertThatThrownBy(() -> declared(encoding, ONE)).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void aCompressedBodyThatIsCutShortIsRefused() throws IOException {
    for (byte[] whole : List.of(gzip(ONE), Zstd.compress(ONE))) {
      for (int length = 1; length < whole.length; length++) {
        assertThat(refusal(LINKS, Arrays.copyOf(whole, length))).isNotNull();
        assertThat(refusal(LINKS, Bytes.concat(whole, Arrays.copyOf(whole, length)))).isNotNull();
      }
    }
  }

  @Test
  void endlessEmptyGzipMembersDoNotOverflowTheStack() throws IOException {
    byte[] body =
        Bytes.concat(Collections.nCopies(100_000, gzip(new byte[0])).toArray(byte[][]::new));
    assertThat(refusal(LINKS, body)).hasMessageContaining("empty gzip members");
  }

  @Test
  void aZstdFrameMayNotAskForALargeWindow() throws IOException {
    var out = new ByteArrayOutputStream();
    try (var zstd = new ZstdOutputStream(out).setWindowLog(27)) {
      zstd.write(MANY);
    }
    assertThat(refusal(LINKS, out.toByteArray())).hasMessageContaining("too much memory");
  }

  @ParameterizedTest
  @MethodSource("io.ringstream.ingest.format.BodyFormat#builtIn")
  void aBombIsTooLargeEvenThoughItsFirstLineIsBad(BodyFormat format) {
    byte[] mebibyte = Zstd.compress(new byte[1 << 20]);
    byte[] bomb = Bytes.concat(Collections.nCopies(10_000, mebibyte).toArray(byte[][]::new));
    assertThat(refusal(Bodies.as(format), bomb).code()).isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void aBodyMayHaveExactlySixtyFourMebibytes() throws IOException {
    byte[] mebibyte = gzip(" ".repeat(1 << 20).getBytes(UTF_8));
    byte[] full = Bytes.concat(Collections.nCopies(64, mebibyte).toArray(byte[][]::new));
    assertThat(read(LINKS, full).links()).isZero();
    assertThat(refusal(LINKS, Bytes.concat(full, gzip(new byte[] {' '}))).code())
        .isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void moreRowsThanANodeCanReadInTimeAreRefusedForGood() {
    ParseOptions edges = Bodies.as(BodyFormat.EDGES);
    String full = "\n".repeat(ParsedBodyBuilder.MAX_COUNT - 1) + "a b\n";
    assertThat(read(edges, full).links()).isEqualTo(1);
    assertThat(refusal(edges, full + "c d").code()).isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void soAreTooManyLinksFromFewRecords() {
    var reading =
        new ParseOptions(BodyFormat.ZEEK, false, "", null, List.of(), Set.of("name-to-address"), 0);
    String record =
        Bodies.json("{'ts':1,'id.orig_h':'::1','query':'a','answers':[%s'::2']}")
            .formatted("\"::2\",".repeat(255));
    assertThat(refusal(reading, record.repeat(ParsedBodyBuilder.MAX_COUNT / 257 + 1)))
        .hasMessageContaining("4194304 links");
  }

  @Test
  void aRecordMayHaveExactlyOneMebibyte() {
    String front = Bodies.json("{'src':'a','dst':'b'");
    String full = front + " ".repeat(RecordBuffer.MAX_RECORD_BYTES - front.length() - 1);
    assertThat(read(LINKS, ("\n" + full + "}").repeat(3)).links()).isEqualTo(3);
    assertThat(refusal(LINKS, full + " }")).hasMessageContaining("1 MiB");
  }

  @Test
  void theCallerHearsOfEveryChunkAndMayRefuse() {
    var reader = new BodyParser();
    var sizes = new ArrayList<Long>();
    ParsedBody body = reader.read(new ByteArrayInputStream(MANY), null, LINKS, sizes::add);
    assertThat(sizes)
        .hasSize(3)
        .isEqualTo(body.chunks().stream().map(chunk -> (long) chunk.bytes().length).toList());

    var full = new Refusal(Code.BACKPRESSURE, "full");
    LongConsumer refuse =
        bytes -> {
          throw full;
        };
    assertThatThrownBy(() -> reader.read(new ByteArrayInputStream(MANY), null, LINKS, refuse))
        .isSameAs(full);
  }

  @Test
  void aRefusedBodyLeavesNothingBehind() {
    assertThat(refusal(LINKS, Bytes.concat(MANY, new byte[] {'?'})).where())
        .isEqualTo(Map.of("line", 10_001));
    assertThat(pairs(read(LINKS, ONE))).containsExactly("é0 é1");
  }

  @Test
  void onlyTheFirstFewProblemsAreShownAndTooManyRefuseTheBody() {
    ParseOptions edges = Bodies.as(BodyFormat.EDGES);
    String most = "a b\n" + "bad\n".repeat(ParsedBodyBuilder.MAX_UNREADABLE);
    assertThat(read(edges, most).firstProblems())
        .extracting(Problem::line)
        .containsExactly(2, 3, 4, 5, 6);
    assertThat(refusal(edges, most + "bad").where()).isEqualTo(Map.of("line", 2));
  }

  @ParameterizedTest
  @MethodSource("io.ringstream.ingest.format.BodyFormat#builtIn")
  void aBodyWithNothingReadableIsRefused(BodyFormat format) {
    Refusal refusal = refusal(Bodies.as(format), Bodies.json("\n{'hello':1}\n"));
    assertThat(refusal.code()).isEqualTo(Code.INVALID_LINK);
    assertThat(refusal.where()).isEqualTo(Map.of("line", 2));
  }

  @Test
  void optionsThatCanNeverWorkAreRefused() {
    String tooLong = "é".repeat(65);
    List<String> seventeen = IntStream.range(0, 17).mapToObj(Integer::toString).toList();
    Stream.<Runnable>of(
            () -> new ParseOptions(BodyFormat.ZEEK, false, tooLong, null, List.of(), Set.of(), 0),
            () -> new ParseOptions(BodyFormat.ZEEK, false, "", "\ud800", List.of(), Set.of(), 0),
            () -> new ParseOptions(BodyFormat.ZEEK, false, "", null, List.of(tooLong), Set.of(), 0),
            () -> new ParseOptions(BodyFormat.ZEEK, false, "", null, seventeen, Set.of(), 0),
            () -> new ParseOptions(BodyFormat.ZEEK, false, "", null, List.of(), Set.of("all"), 0),
            () -> BodyFormat.find("xml").orElseThrow(BodyFormat::unknown))
        .forEach(bad -> assertThatThrownBy(bad::run).isInstanceOf(Refusal.class));
  }

  private static ParsedBody declared(String encoding, byte[] body) {
    return new BodyParser().read(new ByteArrayInputStream(body), encoding, LINKS, bytes -> {});
  }

  private static byte[] chain(int links) {
    return IntStream.range(0, links)
        .mapToObj(i -> Bodies.json("{'src':'é%d','dst':'é%d'}\n").formatted(i, i + 1))
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var out = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(out)) {
      gzip.write(plain);
    }
    return out.toByteArray();
  }
}
