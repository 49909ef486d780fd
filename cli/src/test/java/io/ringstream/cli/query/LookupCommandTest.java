package io.ringstream.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.StringReader;
import org.junit.jupiter.api.Test;

class LookupCommandTest {
  @Test
  void aByteOrderMarkIsNoPartOfAName() {
    var file = new BufferedReader(new StringReader("\uFEFFdomain:a\r\n\r\nhost:b\r\n"));

    assertThat(LookupCommand.namesIn(file)).containsExactly("domain:a", "host:b");
  }
}
