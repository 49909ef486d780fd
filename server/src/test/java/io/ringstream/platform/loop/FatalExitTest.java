package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class FatalExitTest {
  /** Its last words are far longer than a pipe holds. */
  static final class Talkative {
    private Talkative() {}

    public static void main(String[] arguments) {
      throw FatalExit.refusing("x".repeat(4 << 20));
    }
  }

  /** Another thread goes on logging while it stops. */
  static final class Interrupted {
    private Interrupted() {}

    public static void main(String[] arguments) throws InterruptedException {
      LogOutput.install();
      var logging = new CountDownLatch(100);
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (true) {
                  System.err.println("All is well");
                  logging.countDown();
                }
              });
      logging.await();
      throw FatalExit.refusing("Give this node an empty folder.");
    }
  }

  private static Process start(Class<?> main) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), main.getName())
        .start();
  }

  @RepeatedTest(5)
  void aRefusalIsTheLastLineOfTheLog() throws Exception {
    Process process = start(Interrupted.class);

    assertThat(process.errorReader().lines().toList().getLast())
        .isEqualTo("Give this node an empty folder.");
    assertThat(process.waitFor()).isEqualTo(2);
  }

  @Test
  void aProcessStopsThoughNobodyReadsItsOutput() throws Exception {
    Process process = start(Talkative.class);
    try {
      assertThat(process.waitFor(Duration.ofMinutes(2))).isTrue();
      assertThat(process.exitValue()).isEqualTo(2);
    } finally {
      process.destroyForcibly();
    }
  }
}
