package io.ringstream.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Json;
import java.io.IOException;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FormattingTest {
  @Example
  void namesCannotCommandTheTerminalOrReorderItsText() {
    assertThat(Formatting.disarm("a\033[2J\u009bb\u202egpj\u2066\r\n\udb40\udc41"))
        .isEqualTo("a\\u001b[2J\\u009bb\\u202egpj\\u2066\\u000d\\u000a\\udb40\\udc41");
  }

  @Example
  void honestNamesStayAsTheyAre() {
    String name = "account:CORP\\zoë 東京 \ud83d\ude00";
    assertThat(Formatting.disarm(name)).isEqualTo(name);
  }

  @Property
  void disarmedJsonMeansTheSame(@ForAll String name) throws IOException {
    String hostile = "\\\u202e" + name;
    String json = Formatting.disarm(Json.MAPPER.writeValueAsString(hostile));
    assertThat(Json.MAPPER.readValue(json, String.class)).isEqualTo(hostile);
  }
}
