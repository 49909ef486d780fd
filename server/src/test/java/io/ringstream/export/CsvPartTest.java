package io.ringstream.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class CsvPartTest {
  @Test
  void everyNameIsQuotedSoThatNoReaderHasToGuess() throws IOException {
    var part = new CsvPart();
    part.add("plain", "8a", 2);
    part.add("bob \"the builder\"", "8a", 2);

    try (var text = new GZIPInputStream(new ByteArrayInputStream(part.finish()))) {
      assertThat(new String(text.readAllBytes(), UTF_8).lines())
          .containsExactly(
              "entity,group,size", "\"plain\",8a,2", "\"bob \"\"the builder\"\"\",8a,2");
    }
  }
}
