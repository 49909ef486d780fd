package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.ingest.format.BodyFormat;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FollowedMappingTest extends FollowedLogFixture {
  @Test
  void aStoredMappingsHeaderOutlastsARestart() throws IOException {
    String mapping = "{input: words, columns: [a, b], rules: [{links: [{src: r.a, dst: r.b}]}]}";
    readAs(BodyFormat.mapped("own", () -> mapping));
    write("b other a\n1 2 3\n");
    assertThat(read()).containsExactly("b other a", "1 2 3");

    restart();
    write("4 5 6\n");

    assertThat(read()).containsExactly("b other a", "4 5 6");
  }
}
