package io.ringstream.cli.job;

import io.ringstream.api.Code;
import io.ringstream.api.DryRun;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Jobs;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream cut}. */
@Command(
    name = "cut",
    description = {
      "Delete links in bulk, for good.",
      "It says how many would go, and asks. Ingest and answers go on meanwhile, and links that"
          + " arrive later are not touched.%n",
      "  ringstream cut --older-than 30d --except-tag incident-7",
      "  ringstream cut --where 'sensor == \"s-17\"' --dry-run%n"
    })
public final class CutCommand extends JobCommand {

  @Option(names = "--dry-run", description = "Only say how many links would go and stay.")
  private boolean dryRunOnly;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  private boolean yes;

  @Option(
      names = "--max-dropped",
      paramLabel = "COUNT",
      description =
          "Fail, and drop nothing, if more links would go. Default: a little above the count that is shown.")
  private @Nullable Long maxDropped;

  @Override
  public Integer call() throws IOException {
    Terminal terminal = remote.terminal();
    try (Ringstream cluster = remote.connect()) {
      DryRun dryRun = selection.submit(terminal, cluster::dryRun);
      if (dryRunOnly) {
        remote.show(dryRun, out -> out.print(describe(dryRun)));
        return Exit.OK;
      }
      terminal.note("Drop: " + selection.predicate());
      terminal.note(describe(dryRun));
      Long limit = limit(cluster, dryRun);
      if (limit != null) {
        terminal.note(
            "The cut fails, and drops nothing, if more than "
                + Formatting.number(limit)
                + " would go.");
      }
      if (!yes && !terminal.confirm("Delete them for good?")) {
        terminal.note("Nothing was ordered.");
        return Exit.NO;
      }
      return place(
          cluster,
          Job.Kind.CUT,
          (id, drop) -> limit == null ? cluster.cut(id, drop) : cluster.cut(id, drop, limit));
    }
  }

  @Command(description = "Cancel a cut that has not yet taken effect.")
  int cancel(@Parameters(paramLabel = "ID") String id) throws IOException {
    return withdraw(id);
  }

  @Override
  Jobs jobs(Ringstream cluster) {
    return cluster.cuts();
  }

  /**
   * A command that is run again with its id must repeat the limit, though the count has changed.
   */
  private @Nullable Long limit(Ringstream cluster, DryRun dryRun) {
    if (maxDropped != null) {
      return maxDropped;
    }
    Optional<Job> earlier = placing.chosenId().flatMap(id -> find(cluster, id));
    return earlier.isPresent() ? earlier.get().maxDropped() : Long.valueOf(limitFor(dryRun));
  }

  /** It leaves room for links that arrive before the cut is ordered, and for a sample's error. */
  static long limitFor(DryRun dryRun) {
    return dryRun.wouldDrop() + dryRun.wouldDrop() / (dryRun.exact() ? 20 : 4) + 100;
  }

  private static Optional<Job> find(Ringstream cluster, String id) {
    try {
      return Optional.of(cluster.cuts().find(id));
    } catch (Refusal refusal) {
      if (refusal.code() != Code.NOT_FOUND) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  private static String describe(DryRun dryRun) {
    return "%s%s would go, and %s would stay.%s"
        .formatted(
            dryRun.exact() ? "" : "Judging by a sample, ",
            Formatting.count(dryRun.wouldDrop(), "link"),
            dryRun.wouldKeep() == 0 ? "NONE" : Formatting.number(dryRun.wouldKeep()),
            dryRun.held() == 0
                ? ""
                : " Holds save " + Formatting.count(dryRun.held(), "matching link") + ".");
  }
}
