package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FatalExitTest {
  /** Its last words are far longer than a pipe holds. */
  static final class Talkative {
    private Talkative() {}

    public static void main(String[] arguments) {
      throw FatalExit.refusing("x".repeat(4 << 20));
    }
  }

  @Test
  void aProcessStopsThoughNobodyReadsItsOutput() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Talkative.class.getName())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(2))).isTrue();
      assertThat(process.exitValue()).isEqualTo(2);
    } finally {
      process.destroyForcibly();
    }
  }
}
