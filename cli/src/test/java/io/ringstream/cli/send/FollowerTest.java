package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.Main;
import io.ringstream.cli.send.FollowState.OpenBatch;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FollowerTest {
  @TempDir Path dir;

  private final List<OpenBatch> sent = new CopyOnWriteArrayList<>();

  private String state = "state/place";
  private Duration patience = Duration.ZERO;
  private String token = "token";
  private String resumeAt = "";
  private boolean resends;
  private boolean isInDoubt = true;

  @Test
  void aBatchInDoubtIsSentAgainUnderItsSequenceAndASavedOneIsNot() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "a b\n");
    followForOneBatch(log, false);
    Files.writeString(log, "c d\n", APPEND);

    followForOneBatch(log, true);
    followForOneBatch(log, true);

    assertThat(sent)
        .extracting(batch -> new String(batch.excerpt().body(), UTF_8))
        .containsExactly("a b\n", "a b\n", "c d\n");
    assertThat(sent.get(1).producer()).isEqualTo(sent.get(0).producer());
    assertThat(sent.get(1).sequence()).isEqualTo(sent.get(0).sequence());
    assertThat(sent.get(2).producer()).isNotEqualTo(sent.get(0).producer());
    assertThat(sent.get(2).excerpt().firstLine()).isEqualTo(2);
  }

  @Test
  void aBatchInDoubtIsNotSentWithAnotherSecretUnlessThatIsAskedFor() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "a b\n");
    followForOneBatch(log, false);
    token = "other";

    assertThatThrownBy(() -> followForOneBatch(log, true)).hasMessageContaining("Lines 1 to 1");
    assertThat(sent).hasSize(1);

    resends = true;
    followForOneBatch(log, true);
    assertThat(sent.getLast().producer()).isEqualTo(sent.getFirst().producer());
  }

  @Test
  void aBatchInDoubtIsNotSentAfterAWeek() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "a b\n");
    followForOneBatch(log, false);
    Path place = dir.resolve("state/place");
    Files.writeString(
        place, Files.readString(place).replaceFirst("(made_millis\":)\\d+", "$11767225600"));

    assertThatThrownBy(() -> followForOneBatch(log, true)).hasMessageContaining("over a week");
  }

  @Test
  void aBatchThatWasSurelyRefusedIsSentWithAnySecret() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "a b\n");
    isInDoubt = false;
    followForOneBatch(log, false);
    token = "other";

    followForOneBatch(log, true);

    assertThat(sent).extracting(OpenBatch::token).containsExactly("token", "other");
  }

  @Test
  void aStopKeepsThePlaceBeforeWhatWasReadAhead() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "a b\n");
    followForOneBatch(log, true);
    Files.writeString(log, "c d\n", APPEND);
    Files.move(log, dir.resolve("log-20260101"));
    Files.writeString(log, "e f\n");
    followForOneBatch(log, true);
    Files.writeString(log, "g h\n", APPEND);

    followForOneBatch(log, true);

    assertThat(sent)
        .extracting(batch -> new String(batch.excerpt().body(), UTF_8))
        .containsExactly("a b\n", "c d\n", "e f\ng h\n");
  }

  @Test
  void aStateBesideTheLogIsNoRotation() throws Exception {
    state = "log.state";
    patience = Duration.ofSeconds(3);
    Path log = Files.writeString(dir.resolve("log"), "a b\n");
    followForOneBatch(log, true);
    Files.move(log, dir.resolve("log-20260101"));
    Files.writeString(log, "c d\n");

    followForOneBatch(log, true);

    assertThat(sent.getLast().excerpt().body()).asString(UTF_8).isEqualTo("c d\n");
  }

  @Test
  void resumeAtCannotBeLeftOn() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "a b\nc d\n");
    resumeAt = log + ":2";
    followForOneBatch(log, true);

    assertThatThrownBy(() -> followForOneBatch(log, true)).hasMessageContaining("leave it out");
    assertThat(sent).extracting(batch -> batch.excerpt().firstLine()).containsExactly(2L);
  }

  private void followForOneBatch(Path path, boolean isAcknowledged) throws Exception {
    var follower = new AtomicReference<Follower>();
    var destination =
        new Follower.Destination(
            (batch, _) -> {
              sent.add(batch);
              follower.get().stop();
              if (!isAcknowledged) {
                throw new Refusal(Code.UNAUTHENTICATED, "Revoked.").withDoubt(isInDoubt);
              }
              return new Receipt(1, 1, Map.of(), List.of());
            },
            false,
            token,
            resends);
    try (var stateFile = new FollowStateFile(dir.resolve(state));
        var log = new FollowedLog(new Rotations(path, null), patience, _ -> {})) {
      follower.set(
          new Follower(
              new Input(path, true),
              stateFile,
              log,
              new LogReader(log, BodyFormat.EDGES, Columns.UNSTATED, false, _ -> {}),
              destination,
              new SendTotals(_ -> {}, true),
              new Terminal(Main.commands().setErr(new PrintWriter(new StringWriter())))));
      follower.get().run(resumeAt);
    }
  }
}
