package io.ringstream.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandardOutputTest {
  @Test
  void aFullDiskIsReportedAndAReaderThatHasGoneIsNot() {
    var said = new ArrayList<String>();
    for (String why : List.of("No space left on device", "Broken pipe")) {
      var failing =
          new OutputStream() {
            @Override
            public void write(int next) throws IOException {
              throw new IOException(why);
            }
          };
      assertThatIOException()
          .isThrownBy(() -> new StandardOutput(failing, said::add).write(new byte[1]));
    }
    assertThat(said).singleElement().asString().contains("No space left");
  }
}
