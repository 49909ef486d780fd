package io.ringstream.harness.flood;

import io.ringstream.api.Trust;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.recorder.WaryClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/bench flood}. */
@Command(
    name = "flood",
    sortOptions = false,
    usageHelpWidth = 100,
    description = {
      "Sends any number of links to a running cluster, and checks every answer. Start several,"
          + " each with a number of its own, to share the load.",
      "Prints the waiting times of each period, and exits with 1 if an answer was wrong."
    })
public final class Flood implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  enum Traffic {
    HISTORY,
    ORDINARY,
    SCAN,
    MIXED
  }

  @Option(names = "--urls", split = ",", required = true, description = "The cluster's nodes.")
  List<URI> urls = List.of();

  @Option(names = "--token", description = "Goes with --urls.")
  @Nullable String token;

  @Option(names = "--ca", paramLabel = "FILE", description = "The authority of https URLs.")
  @Nullable Path ca;

  @Option(names = "--generator", description = "This one's number. Default: ${DEFAULT-VALUE}.")
  int generator;

  @Option(
      names = "--log",
      paramLabel = "FILE",
      description =
          "Keeps what this generator has sent, so that its next run can go on from there.")
  @Nullable Path logFile;

  @Option(
      names = "--workload",
      description =
          "ordinary brings a new name in one link of ten, and scan in nine. history is ordinary"
              + " traffic over 37 days, whose two oldest weeks join the sites. mixed brings a new"
              + " name to each of 1,000 sites in every batch. Default: scan.")
  Traffic traffic = Traffic.SCAN;

  @Option(names = "--first-day", description = "Of a history that is sent in parts. Default: 0.")
  int firstDay;

  @Option(names = "--days", description = "Of that part. Default: ${DEFAULT-VALUE}.")
  long days = Sites.HISTORY.toDays();

  @Option(names = "--rate", description = "This one's links a second. Default: ${DEFAULT-VALUE}.")
  int rate = 100_000;

  @Option(
      names = "--duration",
      description =
          "Seconds at that rate. A slower cluster still gets every link. Default:"
              + " ${DEFAULT-VALUE}.")
  int durationSeconds = 120;

  @Option(
      names = "--under-way",
      paramLabel = "BATCHES",
      description = "At most, of 1,000 links each. Default: ${DEFAULT-VALUE}.")
  int maxUnderWay = 2_000;

  @Option(
      names = "--connections",
      description = "This one keeps so many open, and uses them in turn. Default: as needed.")
  int connections;

  @Option(
      names = "--cut",
      paramLabel = "WEEKS",
      description =
          "Orders a cut of the oldest 1 to 3 weeks of all generators' history, and times it."
              + " The first two split groups.")
  int cutWeeks;

  @Option(names = "--cut-at", description = "Seconds into the run. Default: ${DEFAULT-VALUE}.")
  int cutAtSeconds;

  @Option(
      names = "--cut-sensor",
      paramLabel = "SITE",
      description =
          "Orders a cut of that site's sensor, and times it. Site 999 has one link in 7,000.")
  @Nullable Integer cutSensor;

  @Option(names = "--cut-sensor-at", description = "Like --cut-at.")
  int cutSensorAtSeconds;

  @Option(
      names = "--wait-for-cuts",
      description = "At most so many seconds after the run. Default: ${DEFAULT-VALUE}.")
  int waitForCutsSeconds = 3_600;

  @Option(
      names = "--views",
      description =
          "Makes up to 32 views of about 1%% of the links, waits until they are ready, and asks"
              + " each a question a second. No batch may ever have been mixed.")
  int views;

  @Option(names = "--watches", description = "Sets two watches, and checks their alerts.")
  boolean watches;

  @Option(
      names = "--start",
      paramLabel = "SECONDS",
      description = "Since 1970: when the first batch is due. Default: at once.")
  @Nullable Long startSeconds;

  @Option(names = "--analysts", description = "This one's. Default: ${DEFAULT-VALUE}.")
  int analysts = 60;

  @Option(names = "--period", description = "Seconds for each line. Default: ${DEFAULT-VALUE}.")
  int periodSeconds = 60;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Gets a line for each timed request, for harness/machines/report.py.")
  @Nullable Path traceFile;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (cutWeeks < 0 || cutWeeks > Sites.WEEKS_TO_CUT || batches() < 1 || periodSeconds < 1) {
      System.err.println("--cut takes 1 to 3, --period 1 or more, and a run needs 1,000 links.");
      return 2;
    }
    if (cutSensor != null && (cutSensor < 0 || cutSensor >= Sites.SITES)) {
      System.err.println("--cut-sensor takes 0 to 999.");
      return 2;
    }
    // A refusal for good ends only its own thread, and the run must not pass without that thread.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          System.err.println("The run failed: " + failure);
          Runtime.getRuntime().halt(1);
        });
    Path file = logFile;
    BatchLog earlier = file != null && Files.exists(file) ? BatchLog.read(file) : BatchLog.EMPTY;
    if (views > 0 && (traffic == Traffic.MIXED || earlier.kinds().contains(BatchKind.MIXED))) {
      System.err.println("Answers in views cannot be checked once a batch is mixed.");
      return 2;
    }
    SSLContext trust = ca == null ? null : Trust.in(ca);
    List<Endpoint> nodes = urls.stream().map(url -> new Endpoint(url, token, trust)).toList();
    try (var client = new WaryClient(nodes, connections, TIMEOUT);
        var lines =
            new PrintWriter(
                traceFile == null ? Writer.nullWriter() : Files.newBufferedWriter(traceFile))) {
      var run = new FloodRun(this, client, earlier, new Trace(lines));
      BatchLog log = run.send();
      if (file != null) {
        log.write(file);
      }
      lines.flush();
      return run.isRight() ? 0 : 1;
    }
  }

  Duration untilStart() {
    Instant now = Instant.now();
    Instant start = startSeconds == null ? now : Instant.ofEpochSecond(startSeconds);
    if (start.isBefore(now)) {
      throw new IllegalStateException("The time of --start had passed when the run was ready.");
    }
    return Duration.between(now, start);
  }

  int batches() {
    return Math.toIntExact((long) rate * durationSeconds / Sites.BATCH_LINKS);
  }
}
