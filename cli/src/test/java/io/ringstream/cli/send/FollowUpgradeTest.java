package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** States from when every file was known by its first 4,096 bytes. */
class FollowUpgradeTest extends FollowedLogFixture {
  @Test
  void fileWithLongLinesThatWasSentIsNotSentAgain() throws IOException {
    upgradeAfter("a " + "b".repeat(3000) + "\n" + "c d\n".repeat(1000), "e f\n");
    rename("log.1");
    write("g h\n");

    assertThat(read()).containsExactly("g h");
  }

  @Test
  void itsLongHeaderHidesNoMissedFile() throws IOException {
    String header = "src,dst," + "x".repeat(5000) + "\n";
    upgradeAfter(header + "a,b,x\n", header + "c,d,x\n");
    rename("log.2");
    write(header + "e,f,x\n");
    rename("log.1");

    assertThat(read()).contains("e,f,x");
  }

  private void upgradeAfter(String first, String second) throws IOException {
    write(first);
    read();
    Path old = rename("log.3");
    write(second);
    read();
    compress(old);
    stamp(dir.resolve("log.3.gz"));
    Place now = state.place();
    var heads = List.of(Fingerprint.hash(Arrays.copyOf(first.getBytes(UTF_8), 4096)));
    state =
        state.withPlaces(
            new Place(now.fingerprint(), now.key(), now.bornMillis(), heads, null, Map.of(), null),
            List.of());
    restart();
  }
}
