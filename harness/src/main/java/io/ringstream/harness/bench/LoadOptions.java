package io.ringstream.harness.bench;

import io.ringstream.harness.history.Question;
import io.ringstream.harness.recorder.ClientBehavior;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.recorder.Share;
import io.ringstream.harness.workload.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The load to offer, and what is to happen in the middle of it. */
final class LoadOptions {
  private static final int SWARM_CONNECTIONS = 10_000;

  @Option(
      names = "--workload",
      description =
          "One of office, scan, tangle, hot, swarm and weeks. Default: office; for --search, both office"
              + " and scan.")
  @Nullable Traffic workload;

  @Option(
      names = "--rate",
      converter = Count.class,
      description =
          "Links a second, such as 900k; a search starts there. With 0, --cut is timed on an idle cluster. Default: 100k.")
  long rate = 100_000;

  @Option(names = "--duration", description = "Seconds measured. Default: ${DEFAULT-VALUE}.")
  int durationSeconds = 90;

  @Option(
      names = "--warm-up",
      description = "Seconds before that, checked but not measured. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 30;

  @Option(
      names = "--history",
      paramLabel = "LINKS",
      converter = Count.class,
      description = "Loads that many first, as fast as the cluster takes them.")
  long historyLinks;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--analysts", description = "Default: ${DEFAULT-VALUE}.")
  int analysts = 60;

  @Option(
      names = "--watch",
      paramLabel = "NAMES",
      converter = Count.class,
      description =
          "Watches that many names, of which one in twenty is seen, and times the alerts.")
  long watchedNames;

  @Option(
      names = "--views",
      description =
          "Keeps that many views, each of 5%% of the links, and checks their counts at the end.")
  int views;

  @Option(
      names = "--ask",
      split = ",",
      description = "Some of connected, group, summary, members and path. Default: all.")
  List<Question.Kind> kinds = Question.Kind.ABOUT_GROUPS;

  @Option(
      names = "--connections",
      description =
          "Kept open and used in turn, by all shares together. Default: as needed; 10,000 for swarm.")
  @Nullable Integer connections;

  @Option(names = "--zstd", description = "Compresses batches to a ninth, for a slow network.")
  boolean zstd;

  @Option(
      names = "--cut",
      split = ",",
      description =
          "weekly drops the oldest 7 days of 37; names can skip no segment. Of several, each"
              + " follows the purge of the one before.")
  List<Cuts.Kind> cuts = List.of();

  @Option(names = "--cut-at", description = "A share of the duration. Default: ${DEFAULT-VALUE}.")
  double cutAt = 0.5;

  @Option(
      names = "--orders",
      paramLabel = "SECONDS",
      description =
          "Gives a tagging, a mute, a cut and a lifting in turn, with this pause between them. A"
              + " last cut then reads every stored link again. For runs with faults.")
  @Nullable Integer jobPauseSeconds;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long a request is tried again. Default: ${DEFAULT-VALUE}.")
  long timeoutSeconds = Recorder.TIMEOUT.toSeconds();

  @Option(
      names = "--insist",
      description = "Goes on trying a node that has fallen silent. --orders implies it.")
  boolean insist;

  @Option(
      names = "--kill",
      paramLabel = "NODE",
      converter = Victim.Converter.class,
      description =
          "Kills that node: a number, or whichever is then head, builder, directory (outside the"
              + " ring), home, control-leader, shard-leader or gateway.")
  @Nullable Victim kill;

  @Option(
      names = "--outages",
      paramLabel = "WAY:NODE",
      split = ",",
      converter = Outage.Converter.class,
      description =
          "Takes nodes away for five seconds each, spread over the duration, such as"
              + " kill:head,freeze:home,stop:builder. Nodes are named as for --kill. With hang:,"
              + " hang-log: and crawl:, the node's syncs hang, hang for the controller's log, or take 6 s,"
              + " for twelve seconds; those need a C compiler. The word add adds a node.")
  List<Outage> outages = List.of();

  @Option(names = "--kill-at", description = "A share of the duration. Default: ${DEFAULT-VALUE}.")
  double killAt = 0.6;

  @Option(names = "--restart-after", description = "Seconds. By default the node stays away.")
  @Nullable Integer restartAfterSeconds;

  @Option(
      names = "--until-rest",
      description =
          "Waits afterwards until the index rests, and adds what it had left to the cost of a link."
              + " All nodes must run until then.")
  boolean untilRest;

  ClientBehavior habits(Share share) {
    boolean wary = !insist && jobPauseSeconds == null;
    return new ClientBehavior(kinds, Duration.ofSeconds(timeoutSeconds), wary, zstd, share);
  }

  int connections(Traffic traffic) {
    if (connections != null) {
      return connections;
    }
    return traffic == Traffic.SWARM ? SWARM_CONNECTIONS : 0;
  }

  /** Reads 900k, 1.5M and 5B. */
  static final class Count implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      String scientific =
          text.toLowerCase(Locale.ROOT).replace("k", "e3").replace("m", "e6").replace("b", "e9");
      return Math.round(Double.parseDouble(scientific));
    }
  }
}
