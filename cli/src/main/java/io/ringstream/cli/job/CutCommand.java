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
import picocli.CommandLine.Mixin;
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
          "Fail, and drop nothing, if more links would go. Default: a little above the exact count, for which all links are read first.")
  private @Nullable Long maxDropped;

  @Mixin private NewTags newTags;

  @Override
  public Integer call() throws IOException {
    Terminal terminal = remote.terminal();
    try (Ringstream cluster = remote.connect()) {
      // A command that is run again with its id must repeat the limit, though the count has
      // changed.
      Optional<Job> earlier = placing.chosenId().flatMap(id -> find(cluster, id));
      if (earlier.isEmpty()) {
        var slips = new TagSlips(cluster, terminal);
        slips.refuseLists(selection.exceptTags());
        slips.warnOfUnused(selection.exceptTags());
      }
      boolean isLimitGiven = maxDropped != null || earlier.isPresent();
      DryRun dryRun = count(cluster, dryRunOnly || !isLimitGiven);
      if (dryRun.held() > 0) {
        cluster.holds().warnings().forEach(terminal::note);
      }
      if (dryRunOnly) {
        remote.show(dryRun, out -> out.print(describe(dryRun)));
        return Exit.OK;
      }
      terminal.note("Drop: " + selection.predicate());
      DryRun latest = dryRun;
      Long limit;
      do {
        limit = limit(earlier, latest);
        if (!isAgreed(latest, limit, yes && !isLimitGiven)) {
          terminal.note("Nothing was ordered.");
          return Exit.NO;
        }
        if (isLimitGiven) {
          break;
        }
        // Links may still be arriving, and both the count and the answer may have taken minutes.
        latest = cluster.updateDryRun(selection.predicate(), latest);
        if (yes) {
          limit = latest.suggestedMaxDropped();
        }
      } while (limit != null && latest.wouldDrop() > limit);
      return order(cluster, limit, dryRun);
    }
  }

  private boolean isAgreed(DryRun count, @Nullable Long limit, boolean mayLimitGrow)
      throws IOException {
    Terminal terminal = remote.terminal();
    terminal.note(describe(count));
    if (limit != null) {
      terminal.note(
          "The cut fails, and drops nothing, if more than "
              + Formatting.number(limit)
              + (mayLimitGrow
                  ? " would go, besides links that arrive until it is ordered."
                  : " would go."));
    }
    return yes || terminal.confirm("Delete them for good?");
  }

  private int order(Ringstream cluster, @Nullable Long limit, DryRun count) throws IOException {
    newTags.declare(cluster);
    return place(
        cluster,
        Job.Kind.CUT,
        (id, drop) -> limit == null ? cluster.cut(id, drop) : cluster.cut(id, drop, limit, count));
  }

  @Command(description = "Cancel a cut that has not yet taken effect.")
  int cancel(@Parameters(paramLabel = "ID") String id) throws IOException {
    return withdraw(id);
  }

  @Override
  Jobs jobs(Ringstream cluster) {
    return cluster.cuts();
  }

  private DryRun count(Ringstream cluster, boolean exactly) {
    Terminal terminal = remote.terminal();
    return selection.submit(
        terminal, drop -> LinkSelection.count(cluster, terminal, drop, _ -> exactly));
  }

  private @Nullable Long limit(Optional<Job> earlier, DryRun dryRun) {
    if (maxDropped != null) {
      return maxDropped;
    }
    return earlier.isPresent()
        ? earlier.get().maxDropped()
        : Long.valueOf(dryRun.suggestedMaxDropped());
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
    if (!dryRun.exact()) {
      return "Between %s and %s links would go, since only %s of the store was read. --dry-run counts them exactly."
          .formatted(
              Formatting.number(dryRun.wouldDropAtLeast()),
              Formatting.number(dryRun.wouldDropAtMost()),
              Formatting.percent(dryRun.progress()));
    }
    return "%s would go, and %s would stay.%s"
        .formatted(
            Formatting.count(dryRun.wouldDrop(), "link"),
            dryRun.wouldKeep() == 0 ? "NONE" : Formatting.number(dryRun.wouldKeep()),
            dryRun.held() == 0
                ? ""
                : " Holds save " + Formatting.count(dryRun.held(), "matching link") + ".");
  }
}
