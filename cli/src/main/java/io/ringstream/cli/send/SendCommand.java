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
import io.ringstream.platform.config.LocalPath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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

  private static final Duration STOPPING_LIMIT = Duration.ofSeconds(10);
  private static final Duration ROTATION_LIMIT = Duration.ofSeconds(3);

  @Parameters(
      paramLabel = "FILE",
      description = "Plain, gzip or zstd. With none, or with -, standard input.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = Formats.NAMES + " Default: what each file looks like.")
  private @Nullable String formatName;

  @Option(
      names = "--dry-run",
      description = "Save nothing. Show the first links, and why other records give none.")
  private boolean dryRun;

  @Mixin private Labels labels;

  @Option(
      names = "--skip-errors",
      description = "Skip bad records in the links format too, as is always done in the others.")
  private boolean skipErrors;

  @Option(
      names = {"-f", "--follow"},
      description =
          "Send one file, and go on as it grows and is rotated. A later run goes on where this one ends.")
  private boolean follow;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Where --follow keeps its place. Default: a file in ~/.ringstream/follow.")
  private @Nullable Path state;

  @Option(
      names = "--rotated",
      paramLabel = "PATTERN",
      description =
          "Which files are the rotations of the followed log, such as '/var/log/old/eve.json*'."
              + " Default: those beside it that are named after it.")
  private @Nullable Path rotated;

  @Option(
      names = "--newest-number",
      paramLabel = "lowest|highest",
      description =
          "Which numbered rotation of the followed log is the newest. Default: the lowest, as in logrotate, with a stop if the files contradict that.")
  private @Nullable String newestNumber;

  @Option(
      names = "--resume-at",
      paramLabel = "FILE[:LINE]",
      description =
          "Where --follow goes on if it has lost its place: in the log or in a rotation. Give this for one start only.")
  private String resumeAt = "";

  @Option(names = Retries.OPTION, description = Retries.DESCRIPTION)
  private boolean resendOpenBatches;

  @Option(
      names = InputResults.OPTION,
      description =
          "Succeed even if an input's records are readable but none of them gives a link.")
  private boolean allowNoLinks;

  private @Nullable Integer exitCode;
  private @Nullable BodyFormat format;
  private @Nullable SendPreview preview;

  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Path> paths = paths();
    if (follow && paths.size() != 1) {
      throw new Failure("--follow takes one file: name exactly one.");
    }
    if (follow && dryRun) {
      throw new Failure("--dry-run reads each file once: leave --follow out.");
    }
    List<Input> inputs = follow ? List.of(followed(paths.getFirst())) : Input.find(paths);
    if (state != null && !follow) {
      throw new Failure("Only --follow keeps its place: add that, or leave --state out.");
    }
    if (!resumeAt.isEmpty() && !follow) {
      throw new Failure("Only --follow keeps its place: add that, or leave --resume-at out.");
    }
    if (newestNumber != null && !follow) {
      throw new Failure(
          "Only --follow reads rotated files: add that, or leave --newest-number out.");
    }
    if (rotated != null && !follow) {
      throw new Failure("Only --follow reads rotated files: add that, or leave --rotated out.");
    }
    Terminal terminal = remote.terminal();
    var totals = new SendTotals(terminal::note, follow, allowNoLinks);
    try (Ringstream cluster = remote.locate(TIMEOUT).onRetry(totals::retrying).connect()) {
      requireReachable();
      format = formatName == null ? null : Formats.named(formatName, cluster);
      preview = dryRun ? new SendPreview(cluster) : null;
      return follow
          ? follow(inputs.getFirst(), cluster, totals, terminal)
          : sendAll(inputs, cluster, totals, terminal);
    }
  }

  /** Picocli would hide the reason why it cannot convert one of several arguments. */
  private List<Path> paths() {
    try {
      return files.stream().map(LocalPath::parse).toList();
    } catch (IllegalArgumentException bad) {
      throw new Failure("Cannot read an input: " + bad.getMessage() + ".");
    }
  }

  private Input followed(Path log) {
    return Input.followed(log, stateFileOf(log), ROTATION_LIMIT);
  }

  private Path stateFileOf(Path log) {
    return state == null ? FollowStateFile.usualPath(log) : state;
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

  private int sendAll(
      List<Input> inputs, Ringstream cluster, SendTotals totals, Terminal terminal) {
    BatchSink sink = preview == null ? BatchSink.saving(cluster.producer("send")) : preview;
    var uploader = new Uploader(sink, totals, terminal, format, labels.columns(), this::options);
    try (var _ = CtrlC.says(() -> reportSignal(totals))) {
      try (uploader) {
        inputs.stream().takeWhile(_ -> !uploader.isOver()).forEach(uploader::send);
      }
      return report(totals);
    }
  }

  /** The command's own thread may be waiting for its input, so it cannot be left to report. */
  private void reportSignal(SendTotals totals) {
    totals.fail("Stopped by a signal.", Exit.INTERRUPTED);
    try {
      totals.awaitReplies(STOPPING_LIMIT);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    report(totals);
  }

  private int follow(Input input, Ringstream cluster, SendTotals totals, Terminal terminal)
      throws IOException, InterruptedException {
    Consumer<String> onLoss = sentence -> totals.warn(input.name() + ": " + sentence);
    var rotations = new Rotations(input.path(), rotated, Numbering.parse(newestNumber));
    try (var stateFile = new FollowStateFile(stateFileOf(input.path()));
        var log = new FollowedLog(rotations, ROTATION_LIMIT, onLoss)) {
      var reader = new LogReader(log, format, labels.columns(), skipErrors, onLoss);
      var follower =
          new Follower(
              input, stateFile, log, reader, destination(input, cluster), totals, terminal);
      try (var _ = CtrlC.calls(follower::stop)) {
        try {
          follower.run(resumeAt);
        } catch (IOException | Failure broken) {
          totals.fail(input.name() + ": " + broken.getMessage(), Exit.INVALID);
        }
        return report(totals);
      }
    }
  }

  private Follower.Destination destination(Input input, Ringstream cluster) throws IOException {
    return new Follower.Destination(
        (batch, as) ->
            cluster.save(
                batch.producer(),
                batch.sequence(),
                batch.excerpt().body(),
                options(as).withDefaultSensor(input.sensor())),
        skipErrors,
        remote.secretFingerprint(),
        resendOpenBatches);
  }

  private BodyOptions options(BodyFormat recognised) {
    return labels.options(recognised, skipErrors);
  }

  /** Prints once, though a signal's thread and the command's may both get here. */
  private synchronized int report(SendTotals totals) {
    if (exitCode == null) {
      SendTotals.Report report = totals.report();
      exitCode = totals.exitCode();
      // Standard output may have gone with the rest of a pipeline.
      try {
        remote.show(
            preview == null ? report : preview.report(report), terminal -> draw(report, terminal));
      } finally {
        report.errors().forEach(remote.terminal()::note);
      }
    }
    return exitCode;
  }

  private void draw(SendTotals.Report report, Terminal terminal) {
    if (preview != null) {
      preview.draw(report.links(), terminal);
    } else {
      terminal.print(
          String.format(
              Locale.ROOT,
              "Saved %s in %.1f s%s.",
              Formatting.count(report.links(), "link"),
              report.seconds(),
              report.links() == 0 ? "" : ", up to watermark " + report.watermark()));
    }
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
