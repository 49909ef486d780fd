package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Json;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.DamagedLog;
import io.ringstream.cli.Main;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.BodyOptions;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BulkBody;
import io.ringstream.ingest.format.CollectorBody;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** However a log is sent, its saved, skipped and unreadable records add up. */
class RecordAccountingTest extends FollowedLogFixture {
  private final Terminal terminal = new Terminal(Main.commands());
  private final List<DamagedLog> logs = LongStream.range(0, 500).mapToObj(DamagedLog::new).toList();

  @Test
  void asOneBody() {
    for (DamagedLog sent : logs) {
      sent.receive(sent.text().getBytes(UTF_8), null);

      sent.assertAccountsFor(sent.lines());
    }
  }

  @Test
  void asBulkDocuments() {
    for (DamagedLog sent : logs) {
      sent.receive(
          wrapped(sent, "{\"index\":{}}\n{\"@timestamp\":1,\"message\":"),
          new BulkBody(BodyFormat::find, sent.format().toString(), ""));

      sent.assertAccountsFor(sent.lines());
    }
  }

  @Test
  void asTheCollectorsEvents() {
    for (DamagedLog sent : logs) {
      sent.receive(
          wrapped(sent, "{\"event\":"),
          new CollectorBody(BodyFormat::find, sent.format().toString()));

      sent.assertAccountsFor(sent.lines());
    }
  }

  @Test
  void bySend() throws IOException {
    for (DamagedLog sent : logs) {
      Files.writeString(path, sent.text());

      assertThat(send(sent).hasFailed()).as(sent.text()).isFalse();
      sent.assertAccountsFor(sent.lines());
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void sendKeepsBackALineThatIsStillBeingWritten() throws IOException {
    DamagedLog sent =
        logs.stream().filter(it -> it.format() == BodyFormat.CEF).findFirst().orElseThrow();
    try (var writer = Files.newOutputStream(path)) {
      writer.write(
          (sent.text() + "CEF:0|a|b|1|1|x|1|rt=1767225600 src=10.1.1.1 dst=10.0.0.1")
              .getBytes(UTF_8));

      assertThat(send(sent).report().errors()).anyMatch(it -> it.contains("still writing"));
    }
    sent.assertAccountsFor(sent.lines());
  }

  @Test
  void byFollowingItLineByLine() throws IOException {
    for (DamagedLog sent : logs) {
      Files.delete(path);
      readAs(sent.format());
      for (DamagedLog.Line line : sent.lines()) {
        write(line.text() + "\n");
        log.poll();
        for (var batch = reader.next(); batch.isPresent(); batch = reader.next()) {
          receive(sent, batch.get().excerpt());
        }
      }

      sent.skip("unreadable", losses.size());
      losses.clear();
      sent.assertAccountsFor(sent.lines());
    }
  }

  private SendTotals send(DamagedLog sent) {
    var totals = new SendTotals(_ -> {}, false, true);
    var options = new BodyOptions(sent.format().toString(), null, List.of(), List.of(), false);
    try (var uploader =
        new Uploader(
            nodeFor(sent), totals, terminal, sent.format(), Columns.UNSTATED, _ -> options)) {
      uploader.send(new Input(path, true));
    }
    totals.report().skipped().forEach(sent::skip);
    return totals;
  }

  private static void receive(DamagedLog sent, Excerpt excerpt) {
    try {
      sent.receive(excerpt.body(), null);
    } catch (Refusal refusal) {
      assertThat(SendTotals.isAllUnreadable(refusal)).isTrue();
      sent.skip("unreadable", excerpt.records());
    }
  }

  /** Its receipts are empty, so the command's totals have only the batches that were refused. */
  private static BatchSink nodeFor(DamagedLog sent) {
    return new BatchSink() {
      @Override
      public CompletableFuture<Receipt> send(byte[] body, BodyOptions options) {
        try {
          sent.receive(body, null);
          return completedFuture(new Receipt(1, 0, Map.of(), List.of(), List.of()));
        } catch (Refusal refusal) {
          return CompletableFuture.failedFuture(refusal);
        }
      }

      @Override
      public void flush() {}
    };
  }

  private static byte[] wrapped(DamagedLog sent, String start) {
    return sent.lines().stream()
        .map(line -> start + Json.MAPPER.valueToTree(line.text()) + "}\n")
        .collect(joining())
        .getBytes(UTF_8);
  }
}
