package io.ringstream.cli.query;

import io.ringstream.api.GraphExport;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream exports}. */
@Command(name = "exports", description = "List the exports of all groups, or cancel one.")
public final class ExportsCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Option(
      names = "--delete",
      paramLabel = "ID",
      description = "Cancel that export, or take it off the list. Its files stay in the store.")
  private @Nullable String deleted;

  @Override
  public Integer call() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<GraphExport> all =
          deleted == null
              ? cluster.exports().list()
              : cluster.exports().delete(cluster.exports().find(deleted).id());
      remote.show(
          new GraphExport.Listing(all),
          out -> {
            all.forEach(export -> out.print(describe(export)));
            if (all.isEmpty()) {
              out.note("There are no exports.");
            }
          });
      return Exit.OK;
    }
  }

  static String describe(GraphExport export) {
    String subject =
        "The export "
            + export.id()
            + (export.view() == null ? "" : " of the view " + export.view());
    return switch (export.state()) {
      case RUNNING -> subject + " to " + export.to() + " is running.";
      case FAILED -> subject + " has failed. " + export.problem();
      case DONE ->
          "%s has %s at watermark %s. Its files are listed in %s/%s/manifest.json."
              .formatted(
                  subject,
                  Formatting.count(Objects.requireNonNull(export.entities()), "row"),
                  Formatting.number(Objects.requireNonNull(export.watermark())),
                  export.to(),
                  export.id());
    };
  }
}
