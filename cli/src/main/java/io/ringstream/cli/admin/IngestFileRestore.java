package io.ringstream.cli.admin;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.util.function.Supplier;

/** Gives a new cluster the mappings and assets of a backup. It never replaces the cluster's own. */
final class IngestFileRestore {
  private IngestFileRestore() {}

  static void run(Backup backup, Ringstream cluster, Terminal terminal) {
    backup
        .mappings()
        .forEach(
            (name, text) ->
                restore(
                    "mapping " + name,
                    text,
                    () -> cluster.mappings().get(name).text(),
                    () -> cluster.mappings().set(name, text),
                    terminal));
    if (!backup.assets().isEmpty()) {
      restore(
          "list of assets",
          backup.assets(),
          () -> cluster.assets().get().csv(),
          () -> cluster.assets().load(backup.assets()),
          terminal);
    }
  }

  private static void restore(
      String what, String text, Supplier<String> own, Runnable store, Terminal terminal) {
    try {
      if (!own.get().equals(text)) {
        terminal.note("This cluster's " + what + " differs from the backup's, and stays.");
      }
    } catch (Refusal refusal) {
      if (refusal.code() != Code.NOT_FOUND) {
        throw refusal;
      }
      store.run();
    }
  }
}
