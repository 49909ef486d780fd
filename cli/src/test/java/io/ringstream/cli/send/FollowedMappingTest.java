package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.ingest.format.BodyFormat;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FollowedMappingTest extends FollowedLogFixture {
  @Test
  void resumingAtALineUsesTheHeaderAboveIt() throws IOException {
    readAs(null);
    write("dstaddr srcaddr start\n1 2 3\n4 5 6\n");

    restartAt("log:3");

    assertThat(read()).containsExactly("dstaddr srcaddr start", "4 5 6");
  }

  @Test
  void resumingInALaterFileForgetsTheEarlierFilesHeader() throws IOException {
    readAs(BodyFormat.CSV);
    write("src,dst\na,b\n");
    read();
    rename("log.1");
    write("dst,src\nd,c\nf,e\n");

    restartAt("log:3");

    assertThat(read()).containsExactly("dst,src", "f,e");
  }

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
