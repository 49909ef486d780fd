package io.ringstream.cli.send;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.CtrlC;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Ringstream;
import io.ringstream.ingest.format.BodyFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream send}. */
@Command(
    name = "send",
    description = {
      "Send links or logs from files, folders or standard input.",
      "A batch that has to be tried again counts once; a file that is sent again counts twice.%n",
      "  ringstream send --tag incident-7 conn.log.gz dns.log.gz",
      "  ringstream send --follow /var/log/suricata/eve.json%n"
    })
public final class SendCommand implements Callable<Integer> {
  /** Long enough to sit out the loss of a node, which nobody should have to send again for. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Parameters(
      paramLabel = "FILE",
      description = "Plain, gzip or zstd. With none, or with -, standard input.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "links, zeek, suricata, ocsf, ecs, csv or edges. Default: what each file looks like.")
  private @Nullable BodyFormat format;

  @Mixin private Labels labels;

  @Option(
      names = "--skip-errors",
      description = "Skip bad records in the links format too, as is always done in the others.")
  private boolean skipErrors;

  @Option(
      names = {"-f", "--follow"},
      description = "Send one file from its start, and go on as it grows and is rotated.")
  private boolean follow;

  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    List<Input> inputs = Input.find(paths);
    if (follow && (paths.size() != 1 || !Files.isRegularFile(paths.getFirst()))) {
      throw new Failure("--follow takes one file: name exactly one.");
    }
    var totals = new SendTotals();
    try (Ringstream cluster = remote.locate(TIMEOUT).onRetry(totals::retrying).connect()) {
      requireReachable();
      var uploader =
          new Uploader(cluster.producer("send"), totals, remote.terminal(), format, this::options);
      try (var _ =
          follow ? CtrlC.calls(uploader::stop) : CtrlC.says(() -> regret(totals, uploader))) {
        if (follow) {
          follow(inputs.getFirst(), uploader);
        } else {
          sendAll(inputs, uploader);
        }
        return report(totals, uploader);
      }
    }
  }

  private void regret(SendTotals totals, Uploader uploader) {
    if (!uploader.lastSent().isEmpty()) {
      String saved = Formatting.count(totals.report().links(), "link");
      remote
          .terminal()
          .note("Stopped at %s, with at least %s saved.".formatted(uploader.lastSent(), saved));
    }
  }

  /** A wrong address should be heard of now, and not after a batch's long timeout. */
  private void requireReachable() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.status();
    } catch (Refusal refusal) {
      // A token that may only send is refused here, which shows just as well that a node is there.
      if (refusal.code() != Code.FORBIDDEN) {
        throw refusal;
      }
    }
  }

  private static void sendAll(List<Input> inputs, Uploader uploader) {
    try (uploader) {
      inputs.stream()
          .takeWhile(_ -> !uploader.isOver())
          .forEach(input -> uploader.send(input, input::open));
    }
  }

  private static void follow(Input input, Uploader uploader) {
    try (uploader) {
      while (!uploader.isOver()) {
        uploader.send(input, () -> new GrowingFile(input.path(), uploader::isOver));
      }
    }
  }

  private BodyOptions options(BodyFormat recognised) {
    return labels.options(recognised, skipErrors);
  }

  private int report(SendTotals totals, Uploader uploader) {
    if (totals.hasFailed() && !uploader.lastSent().isEmpty()) {
      totals.fail("Nothing after " + uploader.lastSent() + " was sent.", Exit.INVALID);
    }
    SendTotals.Report report = totals.report();
    remote.show(report, terminal -> draw(report, terminal));
    report.errors().forEach(remote.terminal()::note);
    return totals.exitCode();
  }

  private static void draw(SendTotals.Report report, Terminal terminal) {
    terminal.print(
        String.format(
            Locale.ROOT,
            "Saved %s in %.1f s%s.",
            Formatting.count(report.links(), "link"),
            report.seconds(),
            report.links() == 0 ? "" : ", up to watermark " + report.watermark()));
    report
        .skipped()
        .forEach(
            (reason, count) ->
                terminal.print(
                    "Skipped "
                        + Formatting.count(count, "record")
                        + ": "
                        + reason.replace('_', ' ')
                        + "."));
    report.problems().forEach(terminal::note);
    report.warnings().forEach(terminal::note);
  }
}
