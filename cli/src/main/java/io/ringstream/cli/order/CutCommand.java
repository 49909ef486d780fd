package io.ringstream.cli.order;

import io.ringstream.api.DryRun;
import io.ringstream.api.Order;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Spelling;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Orders;
import io.ringstream.client.Ringstream;
import java.io.IOException;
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
public final class CutCommand extends OrderCommand {
  @Option(names = "--dry-run", description = "Only say how many links would go and stay.")
  private boolean dryRunOnly;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  private boolean yes;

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
      if (!yes && !terminal.confirm("Delete them for good?")) {
        terminal.note("Nothing was ordered.");
        return Exit.NO;
      }
      return place(cluster, Order.Kind.CUT, cluster::cut);
    }
  }

  @Command(description = "Cancel a cut that has not yet taken effect.")
  int cancel(@Parameters(paramLabel = "ID") String id) throws IOException {
    return withdraw(id);
  }

  @Override
  Orders orders(Ringstream cluster) {
    return cluster.cuts();
  }

  private static String describe(DryRun dryRun) {
    return "%s%s would go, and %s would stay."
        .formatted(
            dryRun.exact() ? "" : "Judging by a sample, ",
            Spelling.count(dryRun.wouldDrop(), "link"),
            dryRun.wouldKeep() == 0 ? "NONE" : Spelling.number(dryRun.wouldKeep()));
  }
}
