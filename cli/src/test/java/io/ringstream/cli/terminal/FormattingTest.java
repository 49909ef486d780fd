package io.ringstream.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Json;
import java.io.IOException;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FormattingTest {
  @Example
  void namesCannotCommandTheTerminalOrReorderItsText() {
    assertThat(Formatting.disarm("a\033[2J\u009bb\u202egpj\u2066\r\n\udb40\udc41"))
        .isEqualTo("a‹U+001B›[2J‹U+009B›b‹U+202E›gpj‹U+2066›‹U+000D›‹U+000A›‹U+E0041›");
  }

  @Example
  void charactersThatAreDrawnAsNothingOrAsASpaceAreSpelledOut() {
    IntStream.of(
            0xa0, 0x34f, 0x115f, 0x17b4, 0x180b, 0x2003, 0x2065, 0x2800, 0x3164, 0xfe0f, 0xffa0,
            0xe0100)
        .forEach(
            point -> assertThat(Formatting.disarm(Character.toString(point))).startsWith("‹U+"));
  }

  @Example
  void aNameThatHoldsAnothersSpellingIsPrintedDifferently() {
    String spelled = Formatting.disarm("admin\u034f");

    assertThat(Formatting.disarm(spelled)).isNotEqualTo(spelled);
  }

  @Example
  void honestNamesStayAsTheyAre() {
    String name = "account:CORP\\zoë 東京 \ud83d\ude00";
    assertThat(Formatting.disarm(name)).isEqualTo(name);
  }

  @Property
  void disarmedJsonMeansTheSame(@ForAll String name) throws IOException {
    String hostile = "\\\u202e" + name;
    String json = Formatting.disarmJson(Json.MAPPER.writeValueAsString(hostile));
    assertThat(Json.MAPPER.readValue(json, String.class)).isEqualTo(hostile);
  }
}
