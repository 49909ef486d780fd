package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.Main;
import io.ringstream.cli.send.FollowState.OpenBatch;
import io.ringstream.cli.terminal.Terminal;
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

  private void followForOneBatch(Path path, boolean isAcknowledged) throws Exception {
    var follower = new AtomicReference<Follower>();
    var destination =
        new Follower.Destination(
            (batch, _) -> {
              sent.add(batch);
              follower.get().stop();
              if (!isAcknowledged) {
                throw new Refusal(Code.UNAUTHENTICATED, "Revoked.").afterDoubt();
              }
              return new Receipt(1, 1, Map.of(), List.of());
            },
            false,
            "token");
    try (var stateFile = new FollowStateFile(dir.resolve("state/place"));
        var log = new FollowedLog(new LogFolder(path, dir), Duration.ZERO, _ -> {})) {
      follower.set(
          new Follower(
              new Input(path, true),
              stateFile,
              log,
              new LogReader(log, null, _ -> {}),
              destination,
              new SendTotals(_ -> {}, true),
              new Terminal(Main.commands().setErr(new PrintWriter(new StringWriter())))));
      follower.get().run();
    }
  }
}
