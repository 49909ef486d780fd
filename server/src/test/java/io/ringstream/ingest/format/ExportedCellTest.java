package io.ringstream.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import org.junit.jupiter.api.Test;

class ExportedCellTest {
  @Test
  void aGuardAfterATabOrALineBreakIsRemoved() {
    assertThat(ExportedCell.restore("a‹U+0009›'-\n'=")).isEqualTo("a\t-\n=");
  }

  @Test
  void anExportedLinkWithoutASensorGetsNone() {
    String export = "src,dst,time,sensor,tags,kind,sender,received\na,b,7,,[],,admin,\n";

    assertThat(Bodies.links(Bodies.read(Bodies.as(BodyFormat.CSV), export)))
        .extracting(Link::sensor)
        .containsExactly("");
  }

  @Test
  void spelledOutCharactersAreRestoredOnce() {
    assertThat(ExportedCell.restore("a‹U+202E›b ‹U+0020›‹U+E0041›"))
        .isEqualTo("a\u202eb  \udb40\udc41");
    assertThat(ExportedCell.restore("‹U+2039›U+202E›")).isEqualTo("‹U+202E›");
    assertThat(ExportedCell.restore("‹U+0061›")).isEqualTo("‹U+0061›");
  }

  @Test
  void aGuardBeforeASpelledOutCharacterIsRemoved() {
    assertThat(ExportedCell.restore("'‹U+200B›=1")).isEqualTo("\u200b=1");
    assertThat(ExportedCell.restore("'" + "‹U+200B› ".repeat(100_000))).startsWith("'");
  }
}
