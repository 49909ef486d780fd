package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static io.ringstream.ingest.format.Bodies.triples;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.mapping.Mapping;
import java.io.ByteArrayInputStream;
import java.lang.ref.WeakReference;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingTest {
  private static final String RECORD =
      json("{'a':'Ann','n':7,'b':{'c':'x,y'},'d.e':['P.Example.','q.example'],'none':null}");

  private static ParseOptions by(String mapping, String... extras) {
    return as(BodyFormat.mapped("own", () -> mapping), extras);
  }

  private static String giving(String expression) {
    return "rules:\n- links:\n  - src: r.a\n    dst: >-\n      " + expression;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      textBlock =
          """
      r.a.lowerAscii() + r.n + r.none + r.absent → ann7
      r.b.c.split(",")[1] + r["b"].c.split(",")[5] → y
      first(r.absent, r.b.c.substring(2, 99)) → y
      int(r.n) > 6 && !(r.a in ["Bob", r.n]) ? "yes" : "no" → yes
      has(r.none) || size(values(r.d.e)) != 2 ? "yes" : "no" → no
      r.a.matches("^A.{2}$") && r.a.endsWith("n") ? "yes" : "no" → yes
      r.a.matches("(?i)^(ログオン|[ぁ-ん]+|ann)$") ? "yes" : "no" → yes
      "windows".matches("Wx|[Ww]indows") ? "yes" : "no" → yes
      domain(values(r.d.e)) → domain:p.example domain:q.example
      [host("PC1"), address("PC1"), host("::1"), host("localhost"), host("::FFFF:10.0.0.1")] → host:pc1 host:10.0.0.1
      server("https://bob:secret@Shop.Example:8443/cart") → domain:shop.example
      [account(r.a, "CORP.EXAMPLE"), account("DWM-1"), account("SYSTEM", "NT AUTHORITY")] → account:ann@corp
      [entity("file", r.n), entity("file", r.absent)] → file:7
      """)
  void expressionsGiveTheirValues(String expression, String names) {
    assertThat(links(read(by(giving(expression)), RECORD)))
        .extracting(Link::dst)
        .containsExactly(names.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      textBlock =
          """
      r.a + → at column
      logon → is not defined
      r.n == 7 ? "a" : "b" → quote the number
      r.a.reverse() → no 'reverse'
      host(r.a, r.n) → not on 2
      has(r.a) → expected a text
      r.a.matches("((a{999}){999}){999}") ? "a" : "b" → repeats too much
      r.a.matches("(?i)^[a-z0-9¡-힣.-]+$") ? "a" : "b" → U+1C80
      r.a.matches("(?i:[^¡-힣])") ? "a" : "b" → U+1C80
      r.a.matches("(?i)ログ)") ? "a" : "b" → error parsing regexp
      """)
  void aWrongExpressionIsRefusedWithItsPlace(String expression, String complaint) {
    assertThatThrownBy(() -> Mapping.compile(giving(expression)))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll("rules[0].links[0].dst", complaint);
  }

  @Test
  void onlyTheRecentMappingsWithLargePatternsStayInMemory() {
    BodyFormat first = BodyFormat.mapped("first", () -> withLargePatterns(50));
    var compiled = new WeakReference<>(first.mapping().orElseThrow());
    System.gc();
    assertThat(compiled.refersTo(null)).isFalse();

    for (String name : List.of("second", "third")) {
      BodyFormat.mapped(name, () -> withLargePatterns(50)).mapping();
    }
    System.gc();

    assertThat(compiled.refersTo(null)).isTrue();
    assertThat(links(read(as(first), RECORD))).hasSize(1);
  }

  @Test
  void thePatternsOfOneMappingHaveALimit() {
    assertThatThrownBy(() -> Mapping.compile(withLargePatterns(100)))
        .hasMessageContaining("too large together");
  }

  private static String withLargePatterns(int count) {
    return "rules:\n"
        + "- when: r.a.matches('^.{0,999}$') && r.n.matches('^.{0,999}$')\n  links: [{src: r.a, dst: r.n}]\n"
            .repeat(count);
  }

  @Test
  void aWrongStructureIsRefused() {
    for (String text :
        List.of(
            "",
            "just words",
            "rules: [{link: []}]",
            "rules: [{skip: no}]",
            "rules: [",
            "rules: [{skip: blocked}]\nrules: []",
            giving("r.a" + " + r.a".repeat(5_000)),
            giving("r" + ".a".repeat(40)))) {
      assertThatThrownBy(() -> Mapping.compile(text)).as(text).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void theFirstRuleThatAppliesGivesAllItsLinksOrNone() {
    String mapping =
        """
        time: r.at
        sensor: r.by
        rules:
          - when: r.b == "noise"
            skip: other_kind
          - failed: has(r.error)
            links:
              - {src: r.a, dst: r.b, kind: '"x"', tags: r.tag}
              - {src: r.a, dst: r.c}
        """;
    String body =
        json(
            """
        {'at':1767225600,'by':'s','a':'1','b':'2','c':'3','tag':'t'}
        {'at':1767225600,'a':'1','b':'noise'}
        {'at':1767225600,'a':'1','b':'4','c':'\\u0001'}
        {'at':1767225600,'a':'1','b':'5','error':1}
        """);

    ParsedBody parsed = read(by(mapping), body);

    assertThat(triples(parsed)).containsExactly("1 2 x", "1 3 ");
    assertThat(links(parsed).getFirst())
        .extracting(Link::time, Link::sensor, Link::tags)
        .containsExactly(Instant.parse("2026-01-01T00:00:00Z"), "s", List.of("t"));
    assertThat(parsed.skipped())
        .isEqualTo(Map.of("other_kind", 1L, "unreadable", 1L, "failed_logon", 1L));
    assertThat(triples(read(by(mapping, "failed-logons"), body))).endsWith("1 5 failed:x");
  }

  @Test
  void textThatDoublesAtEachStepIsStopped() {
    String doubling =
        IntStream.range(1, 60)
            .mapToObj(at -> "  v%d: v%d + v%2$d\n".formatted(at, at - 1))
            .collect(Collectors.joining("", "let:\n  v0: r.a\n", giving("v59")));

    assertThat(refusal(by(doubling), RECORD)).hasMessageContaining("too much work");
  }

  @Test
  void theHashDependsOnTheMappingsNameAlone() {
    long first = read(by(giving("r.n")), RECORD).hash();
    var parser = new BodyParser();

    assertThat(read(by(giving("r.b.c")), RECORD).hash()).isEqualTo(first);
    assertThatThrownBy(
            () ->
                parser.read(
                    new ByteArrayInputStream(RECORD.getBytes(UTF_8)),
                    null,
                    by("require: false\n" + giving("r.n")),
                    _ -> {}))
        .isInstanceOf(Refusal.class);
    assertThat(parser.hashOfRefusedBody()).hasValue(first);
  }
}
