package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

class ExportTest {
  private static final String MARKUP = "</data></node><node id=\"x\">]]>&amp;<!--é😀";
  private static final String FORMULA = "=cmd|' /C calc'!A0";
  private static final Link LINK =
      new Link(
          MARKUP,
          FORMULA,
          Instant.parse("2026-01-01T00:00:00Z"),
          "@tap",
          List.of("a", "b"),
          "=dns",
          "taps",
          Instant.EPOCH);

  private final List<String> lines = new ArrayList<>();

  @Test
  void noCellOfACsvCanBeginAFormulaWhereverASpreadsheetSplitsIt() {
    List<String> names = List.of("=1", "+1", "-1", "@a", " =1", "＝1", "a;=1", "'=1", "a-b,\"c\"");

    ExportFormat.CSV
        .writingTo(lines::add)
        .members(
            Stream.of(new Answer.Members(1, false, List.of(), "g", 9, names, null, List.of())));

    assertThat(String.join(" ", lines).replace('"', '`'))
        .isEqualTo("entity `'=1` `'+1` `'-1` `'@a` `' =1` `'＝1` `a;'=1` `''=1` `a-b,``c```");
  }

  @Test
  void aNamesOwnTextIsNotTakenForASpelledOutCharacterWhenItsCsvIsLoaded() {
    ExportFormat.CSV.writingTo(lines::add).names(List.of("x‹U+202E›"));

    assertThat(lines.getLast()).isEqualTo("\"x‹U+2039›U+202E›\"");
  }

  @Test
  void everyFieldOfALinkInACsvIsGuarded() {
    ExportFormat.CSV.writingTo(lines::add).tree(tree(MARKUP, FORMULA));

    assertThat(lines.getLast().replace('"', '`'))
        .endsWith(
            ",`'"
                + FORMULA
                + "`,`2026-01-01T00:00:00Z`,`'@tap`,`[``a``,``b``]`,`'=dns`,`taps`,`1970-01-01T00:00:00Z`");
  }

  @Test
  void aTreeInNdjsonIsItsLinksExactly() throws Exception {
    ExportFormat.NDJSON.writingTo(lines::add).tree(tree(MARKUP, FORMULA));

    assertThat(lines).hasSize(1);
    assertThat(Json.MAPPER.readValue(lines.getFirst(), Link.class)).isEqualTo(LINK);
  }

  @Test
  void aNameInGraphMlIsOnlyEverText() throws Exception {
    ExportFormat.GRAPHML.writingTo(lines::add).tree(tree(MARKUP, FORMULA, "not in XML: \uffff"));

    Document xml =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(String.join("\n", lines).getBytes(UTF_8)));
    assertThat(xml.getElementsByTagName("node").getLength()).isEqualTo(3);
    var node = (Element) xml.getElementsByTagName("node").item(0);
    var edge = (Element) xml.getElementsByTagName("edge").item(0);
    assertThat(node.getTextContent()).isEqualTo(MARKUP);
    assertThat(edge.getAttribute("source")).isEqualTo(node.getAttribute("id"));
  }

  private static Stream<Answer.Tree> tree(String... members) {
    return Stream.of(
        new Answer.Tree(1, false, List.of(), "g", 2, List.of(members), List.of(LINK), null));
  }
}
