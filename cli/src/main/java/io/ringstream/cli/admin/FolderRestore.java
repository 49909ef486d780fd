package io.ringstream.cli.admin;

import static java.util.Objects.requireNonNull;

import io.ringstream.admin.restore.SettingsRestore;
import io.ringstream.admin.restore.WatchRestore;
import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.cli.admin.BackupFolder.Contents;
import io.ringstream.cli.admin.BackupFolder.Slot;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import io.ringstream.metadata.LearnedSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Restores a {@link BackupFolder}. Only this command can read it, so it sends all the links. */
record FolderRestore(BackupFolder folder, Remote remote) {
  /** Reads every file. */
  Contents verify() throws InterruptedException {
    Contents contents = folder.contents();
    folder.watches(contents);
    forEachPage(contents, "Verified", (_, _) -> {});
    return contents;
  }

  int run(boolean resume, boolean withWebhooks) throws IOException, InterruptedException {
    Contents contents = verify();
    WatchBackup saved = folder.watches(contents);
    var watches =
        new WatchRestore(
            saved.prefixes(),
            saved.watches().keySet(),
            id -> requireNonNull(saved.watches().get(id)),
            withWebhooks);
    try (Ringstream cluster = remote.locate(BackupCommand.TIMEOUT).connect()) {
      var steps =
          new FolderRestoreSteps(
              cluster,
              contents.id(),
              contents.links(),
              !withWebhooks,
              LearnedSettings.safeguardsOf(contents.point()));
      // Every failure asks for --resume, so that alone is no choice between two holds.
      boolean keepsOwnHolds = steps.begin(resume) && resume;
      var settings =
          new SettingsRestore(
              new HttpTarget(cluster),
              contents.id(),
              contents.point(),
              resume,
              remote.terminal()::note);
      boolean complete =
          settings.beforeLinks(
              keepsOwnHolds,
              choice -> {
                remote.terminal().note(choice);
                steps.reportPreparing(true);
              });
      if (steps.beginLinks()) {
        forEachPage(contents, "Restored", (slot, data) -> restore(cluster, slot, data));
      }
      remote.terminal().progress("Building the forest.");
      steps.awaitForest();
      remote.terminal().endProgress();
      try {
        complete &= settings.afterLinks(contents.views(), watches);
      } catch (Refusal refusal) {
        if (!refusal.code().isTemporary()) {
          // All links are in, so a setting that cannot be restored must not prevent backups.
          steps.finish(false);
        }
        throw refusal;
      }
      steps.finish(complete);
      int exit = compare(contents, cluster.summary());
      return complete ? exit : Exit.NO;
    }
  }

  private void forEachPage(Contents contents, String verb, BiConsumer<Slot, byte[]> action)
      throws InterruptedException {
    Terminal terminal = remote.terminal();
    var done = new AtomicInteger();
    double all = contents.pages().stream().mapToInt(Integer::intValue).sum();
    ParallelShards.overShards(
        contents.pages().size(),
        shard -> {
          for (int index = 0; index < contents.pages().get(shard); index++) {
            var slot = new Slot(contents.id(), shard, index);
            action.accept(slot, folder.read(slot));
            terminal.progress(verb + " " + Formatting.bar(done.incrementAndGet() / all));
          }
          return shard;
        });
    terminal.endProgress();
  }

  /** A shard's pages go strictly in turn, so one that is too old to be remembered was saved. */
  private static void restore(Ringstream cluster, Slot slot, byte[] data) {
    try {
      cluster.backups().restore(slot.backup() + "-" + slot.shard(), slot.index(), data);
    } catch (Refusal refusal) {
      if (refusal.code() != Code.SEQUENCE_TOO_OLD) {
        throw refusal;
      }
    }
  }

  private int compare(Contents contents, Answer.Summary now) {
    Terminal terminal = remote.terminal();
    boolean sameMutes =
        contents.point().mutes().stream().allMatch(mute -> now.mutes().contains(mute.id()));
    Answer.Summary then = sameMutes ? contents.summary() : null;
    boolean same =
        now.links() == contents.links() && (then == null || counts(then).equals(counts(now)));
    remote.show(now, _ -> terminal.print("The cluster has " + describe(now) + "."));
    terminal.note(
        same
            ? "The backup is restored."
            : "The backup has %s: see whether anything else has written to this cluster."
                .formatted(
                    then == null ? Formatting.count(contents.links(), "link") : describe(then)));
    return Exit.yesIf(same);
  }

  private static List<Long> counts(Answer.Summary summary) {
    return List.of(summary.links(), summary.entities(), summary.groups(), summary.largest());
  }

  private static String describe(Answer.Summary summary) {
    return "%s, %s and %s, the largest of %s"
        .formatted(
            Formatting.count(summary.links(), "link"),
            Formatting.count(summary.entities(), "entity"),
            Formatting.count(summary.groups(), "group"),
            Formatting.number(summary.largest()));
  }
}
