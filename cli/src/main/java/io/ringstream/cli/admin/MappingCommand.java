package io.ringstream.cli.admin;

import io.ringstream.api.MappingFile;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.client.Ringstream;
import io.ringstream.ingest.format.mapping.Mapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ringstream mapping}. */
@Command(
    name = "mapping",
    description = {
      "List, show or store the rules by which a log's records give links.",
      "A mapping's name is a format for send and kafka. See docs/mappings.md.",
      "%n  ringstream mapping show okta > vpn.yaml",
      "  ringstream mapping set vpn vpn.yaml",
      "  ringstream send --dry-run --format vpn vpn.log%n"
    })
public final class MappingCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List the mappings.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      MappingFile.Names names = cluster.mappings().list();
      var rows = new ArrayList<>(List.of(List.of("MAPPING", "ORIGIN")));
      names.builtIn().forEach(name -> rows.add(List.of(name, "built in")));
      names.stored().forEach(name -> rows.add(List.of(name, "stored")));
      remote.show(names, terminal -> terminal.table(rows));
    }
  }

  @Command(description = "Print a mapping, to read or to copy.")
  void show(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      MappingFile mapping = cluster.mappings().get(name);
      remote.show(mapping, terminal -> terminal.printFile(mapping.text()));
    }
  }

  @Command(
      description = "Store or replace a mapping. Links that are already saved stay as they are.")
  void set(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "FILE", description = "YAML or JSON.") Path file)
      throws IOException {
    String text = TextFile.read(file, Mapping.MAX_BYTES);
    try (Ringstream cluster = remote.connect()) {
      remote.show(
          cluster.mappings().set(name, text),
          terminal ->
              terminal.print(
                  "Stored. Try it with: ringstream send --dry-run --format " + name + " FILE"));
    }
  }

  @Command(description = "Remove a mapping. New batches in its format are then refused.")
  void remove(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.mappings().get(name);
      remote.show(
          cluster.mappings().remove(name), terminal -> terminal.print("Removed " + name + "."));
    }
  }
}
