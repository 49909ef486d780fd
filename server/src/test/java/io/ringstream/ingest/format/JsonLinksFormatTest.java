package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinksFormatTest {
  private static final ParseOptions LINKS = Bodies.as(BodyFormat.LINKS);
  private static final String AB = json("{'src':'a','dst':'b'}");
  private static final String CD = json("{'src':'c','dst':'d'}");

  @Test
  void strayBytesBetweenObjectsOnOneLineCostNoOther() {
    String line = Bodies.json("%sx%<s, %<s}%<s".formatted("{'src':'a','dst':'b'}"));

    assertThat(Bodies.read(Bodies.skippingErrors(), line).links()).isEqualTo(4);
  }

  @Test
  void objectInsideABrokenRecordIsNoLinkAndItsLineIsSaidToBeSkipped() {
    String lines =
        Bodies.json(
            "{'src':'a','dst':'b'},'old':{'src':'c','dst':'d'}}\n{'src':'a','dst':'b'}\n7,{'src':'e','dst':'f'}]}");

    ParsedBody body = Bodies.read(Bodies.skippingErrors(), lines);

    assertThat(Bodies.pairs(body)).containsExactly("a b", "a b");
    assertThat(body.firstProblems())
        .hasSize(2)
        .allMatch(it -> it.detail().contains("rest of the line"));
  }

  @Test
  void keepsAllFiveFieldsAndIgnoresOthers() {
    String body =
        "{'x':{'src':[1,'}']},'tags':['z','y','z'],'dst':'\\ud83d\\ude00','src':'é\\'😀',"
            + "'time':-5,'sensor':'s'}";
    assertThat(links(read(LINKS, json(body))))
        .containsExactly(new Link("é\"😀", "😀", Instant.ofEpochMilli(-5), "s", List.of("z", "y")));
  }

  @Test
  void absentAndNullFieldsTakeTheirDefaults() {
    var link = new Link("a", "b", NOW, "probe", List.of());
    assertThat(links(read(LINKS, AB + with("'time':null,'sensor':null,'tags':null"))))
        .containsExactly(link, link);
  }

  @Test
  void limitsAreInBytesAndMayBeReached() {
    String name = "é".repeat(256);
    String label = "é".repeat(64);
    String body = "{'src':'%1$s','dst':'%1$s','sensor':'%2$s','tags':['%2$s']}";
    assertThat(links(read(LINKS, json(body.formatted(name, label)))))
        .containsExactly(new Link(name, name, NOW, label, List.of(label)));
  }

  @Test
  void theRequestsLabelsReplaceTheSensorAndFollowTheTags() {
    var labelled =
        new ParseOptions(BodyFormat.LINKS, false, "p", "all", List.of("t", "u"), Set.of(), 0);
    assertThat(links(read(labelled, AB + with("'sensor':'own','tags':['u','v']"))))
        .containsExactly(
            new Link("a", "b", Instant.EPOCH, "all", List.of("t", "u")),
            new Link("a", "b", Instant.EPOCH, "all", List.of("u", "v", "t")));
    String fifteen = "'a','b','c','d','e','f','g','h','i','j','k','l','m','n','o'";
    assertThat(refusal(labelled, with("'tags':[" + fifteen + "]"))).hasMessageContaining("16 tags");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s\n%s\n",
        "%s%s",
        "\ufeff%s\r\n\r\n  \n%s",
        "[%s,%s]",
        "[\n%s,\n%s\n]\n",
        "[%s]\n[]\n[%s]"
      })
  void takesEveryLayout(String layout) {
    assertThat(pairs(read(LINKS, layout.formatted(AB, CD)))).containsExactly("a b", "c d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n\r\n", "[]", "\ufeff"})
  void anEmptyBodyIsAnEmptyBatch(String body) {
    assertThat(read(LINKS, body).chunks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[%s", "[%s,", "[%s,]", "[,%s]", "[%1$s %1$s]", "%s]", "%s,", "[[%s]]"})
  void refusesABrokenArray(String layout) {
    assertThat(refusal(LINKS, layout.formatted(AB)).code()).isEqualTo(Code.INVALID_LINK);
  }

  /** Each character stands for one byte. */
  static Stream<Arguments> badLines() {
    return Stream.of(
        arguments("not json", "expected a JSON object"),
        arguments("7", "expected a JSON object"),
        arguments("{'src':'a','dst':", "cut short"),
        arguments("{'src':'a','dst':'b", "cut short"),
        arguments("{'src':'a','dst':'b\\", "cut short"),
        arguments("{'src':'a' 'dst':'b'}", "broken JSON"),
        arguments("{'src':'a','dst':'b',}", "broken JSON"),
        arguments("{'src':'a'}", "dst is missing"),
        arguments("{'dst':'a'}", "src is missing"),
        arguments("{'src':null,'dst':'b'}", "src must be a string"),
        arguments("{'src':'a','dst':1}", "dst must be a string"),
        arguments(named(""), "src is empty"),
        arguments(named("x".repeat(513)), "longer than 512"),
        arguments(named("\\u00e9".repeat(257)), "longer than 512"),
        arguments(named("x".repeat(5 << 20)), "1 MiB"),
        arguments(named("a\\nb"), "control character"),
        arguments(named("\\u0000"), "control character"),
        arguments(named("\u007f"), "control character"),
        arguments(named("\\u0085"), "control character"),
        arguments(named("\\ud800"), "surrogate"),
        arguments(named("\\udc00x"), "surrogate"),
        arguments(named("\u00c1\u0081"), "UTF-8"),
        arguments(named("\u00ed\u00a0\u00bd\u00ed\u00b8\u0080"), "UTF-8"),
        arguments(named("\u00f4\u0090\u0080\u0080"), "UTF-8"),
        arguments(with("'x':'\u00ff'"), "UTF-8"),
        arguments(with("'src':'c'"), "src appears twice"),
        arguments(with("'x':1,'x':1"), "appears twice"),
        arguments(with("'x':" + "[".repeat(100_000)), "nest 64 deep"),
        arguments(with("'time':1.5"), "whole milliseconds"),
        arguments(with("'time':'1767225600000'"), "RFC 3339"),
        arguments(with("'time':" + (Link.MAX_TIME_MILLIS + 1)), "years 1 to 9999"),
        arguments(with("'time':" + "9".repeat(30)), "years 1 to 9999"),
        arguments(with("'sensor':'" + "s".repeat(129) + "'"), "longer than 128"),
        arguments(with("'tags':'t'"), "array of strings"),
        arguments(with("'tags':[null]"), "a tag must be a string"),
        arguments(with("'tags':['" + "t".repeat(129) + "']"), "longer than 128"),
        arguments(with("'tags':[" + "'t',".repeat(16) + "'t']"), "16 tags"));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("badLines")
  void oneBadLineRefusesTheBatchAndIsNamed(String line, String why) {
    Refusal refusal = refusal(LINKS, onLineThree(line));
    assertThat(refusal.code()).isEqualTo(Code.INVALID_LINK);
    assertThat(refusal.where()).isEqualTo(Map.of("line", 3));
    assertThat(refusal.detail()).contains(why);
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("badLines")
  void skippingErrorsLosesOnlyTheBadLine(String line, String why) {
    ParsedBody body = read(Bodies.skippingErrors(), onLineThree(line));
    assertThat(pairs(body)).containsExactly("a b", "c d");
    assertThat(body.skipped()).isEqualTo(Map.of("unreadable", 1L));
    assertThat(body.firstProblems().getFirst().line()).isEqualTo(3);
    assertThat(body.firstProblems().getFirst().detail()).contains(why);
  }

  @Test
  void skippingErrorsCarriesOnInsideAnArray() {
    ParsedBody body = read(Bodies.skippingErrors(), "[%s,{oops},17,%s]".formatted(AB, CD));
    assertThat(pairs(body)).containsExactly("a b", "c d");
    assertThat(body.skipped()).isEqualTo(Map.of("unreadable", 2L));
  }

  private static byte[] onLineThree(String line) {
    return (AB + "\r\n\n" + json(line) + "\n" + CD + "\n").getBytes(ISO_8859_1);
  }

  private static String named(String src) {
    return "{'src':'" + src + "','dst':'b'}";
  }

  private static String with(String fields) {
    return json("{'src':'a','dst':'b'," + fields + "}");
  }
}
