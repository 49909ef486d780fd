package io.ringstream.cli.admin;

import io.ringstream.api.StoredBackup;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Has the nodes write a backup to a store, and waits for it. */
final class StoreBackup {
  private StoreBackup() {}

  /** Returns the exit status. */
  static int run(Remote remote, String store, @Nullable String chosenId, boolean full)
      throws IOException {
    String to = BackupLocation.parse(store).url();
    String id = chosenId == null ? Formatting.timeAsId(Instant.now()) : chosenId;
    Terminal terminal = remote.terminal();
    StoredBackup ended;
    try (Ringstream cluster = remote.locate(BackupCommand.TIMEOUT).connect()) {
      if (cluster.backups().start(id, to, full).state() == StoredBackup.State.RUNNING) {
        terminal.note(
            "The nodes are writing the backup " + id + ". They go on if you stop this command.");
      }
      ended = cluster.backups().await(id, now -> terminal.progress(BackupsCommand.describe(now)));
    } finally {
      terminal.endProgress();
    }
    remote.show(ended, _ -> terminal.print(BackupsCommand.describe(ended)));
    return ended.state() == StoredBackup.State.DONE ? Exit.OK : Exit.UNAVAILABLE;
  }
}
