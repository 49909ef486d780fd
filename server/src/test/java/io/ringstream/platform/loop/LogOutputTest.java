package io.ringstream.platform.loop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogOutputTest {
  private static final int LINES = 100_000;

  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
  private final ByteArrayOutputStream pipe =
      new ByteArrayOutputStream() {
        @Override
        public void flush() {
          unblocked.join();
        }
      };
  private final LogOutput output = new LogOutput(new PrintStream(pipe, false, UTF_8));

  @Test
  void aBlockedOutputHoldsNobodyUpAndLaterSaysHowMuchItDropped() {
    IntStream.range(0, LINES).forEach(new PrintStream(output, false, UTF_8)::println);
    assertThat(List.of(output.tick(), output.tick())).containsExactly(1L, 2L);

    unblocked.complete(true);
    output.awaitWritten(Duration.ofMinutes(1));

    List<String> lines = pipe.toString(UTF_8).lines().toList();
    int kept = lines.size() - 1;
    assertThat(kept).isBetween(1_000, LINES / 2);
    assertThat(lines.subList(0, kept))
        .isEqualTo(IntStream.range(0, kept).mapToObj(Integer::toString).toList());
    assertThat(lines.getLast()).startsWith((LINES - kept) + " lines of this log were dropped");
    assertThat(output.tick()).isZero();
  }
}
