package io.ringstream.cli.admin;

import io.ringstream.api.AssetList;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import io.ringstream.ingest.format.field.AssetCsv;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ringstream assets}. */
@Command(
    name = "assets",
    description = {
      "Show or load the list that makes each machine one entity.",
      "It is CSV with the columns name and address, and perhaps from, until and site.",
      "%n  ringstream assets load assets.csv%n"
    })
public final class AssetsCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    show();
    return Exit.OK;
  }

  @Command(description = "Print the list.")
  void show() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      AssetList list = cluster.assets().get();
      remote.show(list, terminal -> terminal.printFile(list.csv()));
    }
  }

  @Command(description = "Replace the list. Links that are already saved keep their names.")
  void load(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    String csv = TextFile.read(file, AssetCsv.MAX_BYTES);
    try (Ringstream cluster = remote.connect()) {
      AssetList.Size size = cluster.assets().load(csv);
      remote.show(
          size,
          terminal ->
              terminal.print(
                  "Loaded "
                      + Formatting.count(size.rows(), "row")
                      + ". The list applies to links that arrive from now on."));
    }
  }

  @Command(description = "Remove the list.")
  void remove() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      remote.show(
          cluster.assets().remove(),
          terminal -> terminal.print("The cluster has no list of assets now."));
    }
  }
}
