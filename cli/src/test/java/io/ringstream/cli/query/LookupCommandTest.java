package io.ringstream.cli.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookupCommandTest {
  @Test
  void aListInAnotherEncodingIsRefused() {
    for (Charset encoding : List.of(UTF_16, ISO_8859_1)) {
      var file = new ByteArrayInputStream("account:zoë\n".getBytes(encoding));

      assertThatThrownBy(() -> LookupCommand.readNames(file)).hasMessageContaining("not in UTF-8");
    }
  }

  @Test
  void aByteOrderMarkIsNoPartOfAName() {
    var file = new BufferedReader(new StringReader("\uFEFFdomain:a\r\n\r\nhost:b\r\n"));

    assertThat(LookupCommand.namesIn(file)).containsExactly("domain:a", "host:b");
  }
}
