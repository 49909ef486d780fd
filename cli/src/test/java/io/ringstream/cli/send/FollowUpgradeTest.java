package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Goes on from states that release 0.2.1 wrote beside the same files. */
class FollowUpgradeTest extends FollowedLogFixture {
  private static final String ROWS = "dst,src\n" + "a,b\n".repeat(2000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachFileGoesOnWhereItWasLeft(boolean isCompressed) throws IOException {
    write(ROWS + "first,file\nlate,row\n");
    Path first = rename("log.3");
    write("second,file\nits,rest\n");
    Path second = rename("log.2");
    write("missed,file\n");
    rename("log.1");
    write("the,log\n");
    if (isCompressed) {
      compress(first);
      compress(second);
    }

    FollowState state = upgrade("follow-0.2.1-two-files.json");

    assertThat(state.open().excerpt().body()).asString(UTF_8).isEqualTo("dst,src\nsecond,file\n");
    assertThat(read())
        .startsWith("dst,src")
        .filteredOn(it -> !it.equals("dst,src"))
        .containsExactly("late,row", "its,rest", "missed,file", "the,log");
    assertThat(places).allMatch(it -> !it.sent().sha256().isEmpty());
    assertThat(losses).isEmpty();
  }

  @Test
  void aLogThatHadSentNothingIsSentWithoutItsOlderRotations() throws IOException {
    append("log.2", ROWS + "before,start\n");
    clockMillis += 60_000;
    write("dst,src\nmissed,file\n");
    rename("log.1");

    upgrade("follow-0.2.1-empty.json");

    assertThat(read()).containsExactly("dst,src", "missed,file");
  }

  @Test
  void anOpenBatchOfCsvWithoutAHeaderKeepsOnlyItsRows() throws IOException {
    String rows =
        IntStream.range(0, 5).mapToObj("fu,fua%d,1767225600000\n"::formatted).collect(joining());
    write(rows);

    FollowState.OpenBatch open = upgrade("follow-0.2.1-no-header.json").open();

    assertThat(open.excerpt().body()).asString(UTF_8).isEqualTo(rows);
    assertThat(open.sequence()).isZero();
  }

  private FollowState upgrade(String resource) throws IOException {
    try (var old = getClass().getResourceAsStream(resource);
        var file = new FollowStateFile(dir.resolve("state"))) {
      Files.copy(old, file.path());
      FollowState state = file.read().orElseThrow();
      places = state.places();
      format = null;
      restart();
      return state;
    }
  }
}
