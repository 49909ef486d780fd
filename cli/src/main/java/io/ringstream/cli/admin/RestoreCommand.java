package io.ringstream.cli.admin;

import io.ringstream.api.Answer;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.cli.admin.BackupFolder.Contents;
import io.ringstream.cli.admin.BackupFolder.Slot;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream restore}. */
@Command(
    name = "restore",
    description = {
      "Load a backup into a new cluster, of any size.",
      "Exits with 1 if the cluster's summary then differs from the backup's."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final Duration RESUMABLE_FOR = Duration.ofDays(7);

  @Mixin private Remote remote;

  @Option(names = "--from", required = true, paramLabel = "FOLDER", description = "The backup.")
  private Path from;

  @Option(
      names = "--resume",
      description = "Finish a restore that broke off less than a week ago. Nothing counts twice.")
  private boolean resume;

  @Option(names = "--check", description = "Only verify the backup's files. It needs no cluster.")
  private boolean check;

  @Option(
      names = "--without-webhooks",
      description = "For a trial: restore the watches so that they post their alerts nowhere.")
  private boolean withoutWebhooks;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Terminal terminal = remote.terminal();
    Contents contents = new BackupFolder(from).contents();
    WatchBackup watches = new BackupFolder(from).watches(contents);
    forEachPage(contents, "Verified", terminal, (_, _) -> {});
    if (check) {
      String sentence = "The backup is sound: " + Formatting.count(contents.links(), "link") + ".";
      remote.show(contents, _ -> terminal.print(sentence));
      return Exit.OK;
    }
    try (Ringstream cluster = remote.locate(BackupCommand.TIMEOUT).connect()) {
      begin(cluster, contents.id());
      requireNoOtherMutes(cluster, contents.point());
      IngestFileRestore.run(contents.point(), cluster, terminal);
      RealmRestore.run(contents.point().realms(), cluster.realms(), terminal);
      if (!contents.hasWatches()) {
        terminal.note(
            "The command of version 0.1 made this backup, so it has no holds or watches.");
      }
      RestoreHistory history = RestoreHistory.read(cluster, contents.id(), resume);
      var taggingHold = TaggingHold.of(contents.id(), contents.point());
      boolean complete =
          restoreHolds(cluster, contents.point().holds(), taggingHold.id(), history, terminal);
      complete &= taggingHold.set(cluster, terminal);
      // The mutes come before the links, while they cost nothing, and since the forest may not fit
      // without.
      boolean allMutes = true;
      for (Backup.Mute mute : contents.point().mutes()) {
        if (history.hasRestoredAndLifted(mute)) {
          terminal.note("The mute " + mute.id() + " has been lifted since. It is not set again.");
        } else {
          allMutes &= restore(cluster, mute, terminal);
        }
      }
      forEachPage(contents, "Restored", terminal, (slot, data) -> restore(cluster, slot, data));
      if (!allMutes) {
        terminal.note(
            "The links are restored, but the groups differ without those mutes, so no watch is set. Order mutes with the same ids in their place, and run this again with --resume.");
        return Exit.NO;
      }
      // The links may have taken hours.
      history = RestoreHistory.read(cluster, contents.id(), resume);
      complete &= ViewRestore.run(contents.views(), cluster.views(), history, terminal);
      if (!withoutWebhooks) {
        watches.addPrefixesTo(cluster, history);
      }
      complete &= watches.restore(cluster, !withoutWebhooks, history, terminal);
      boolean sameMutes =
          contents.point().mutes().stream().noneMatch(history::hasRestoredAndLifted);
      int exit = compare(contents, sameMutes, cluster.summary(), terminal);
      return complete ? exit : Exit.NO;
    }
  }

  /** Pages count once only under their own backup's id, and only while producers are remembered. */
  private void begin(Ringstream cluster, String backup) {
    try {
      cluster.backups().beginRestore(backup);
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      AuditEntry begun = RestoreHistory.lastBeginning(cluster).orElse(null);
      if (begun == null || !begun.subject().equals(backup)) {
        throw new Failure("This cluster has links that are not from this backup: use a new one.");
      } else if (begun.at().plus(RESUMABLE_FOR).isBefore(Instant.now())) {
        throw new Failure("The restore of this backup began over a week ago: use a new cluster.");
      } else if (!resume) {
        throw new Failure("This cluster has links of this backup already: add --resume to go on.");
      }
    }
  }

  /** A restore of another backup may have broken off before its first link, and left its mutes. */
  private static void requireNoOtherMutes(Ringstream cluster, Backup point) {
    List<String> own = point.mutes().stream().map(Backup.Mute::id).toList();
    var latest = new LinkedHashMap<String, Job>();
    cluster.mutes().list().forEach(job -> latest.put(job.id(), job));
    for (Job mute : latest.values()) {
      if (isOrWillBeInForce(mute) && !own.contains(mute.id())) {
        throw new Failure(
            "This cluster has the mute " + mute.id() + ", which the backup lacks: lift it first.");
      }
    }
  }

  private static boolean isOrWillBeInForce(Job job) {
    return job.kind() == Job.Kind.UNMUTE
        ? job.state() != Job.State.DONE
        : job.state() != Job.State.CANCELLED && job.state() != Job.State.FAILED;
  }

  /**
   * Never replaces a hold of the cluster's own, which may be the newer and the stronger one. One
   * that was lifted is set again, since it may have been lifted for that, and this loses nothing.
   */
  private boolean restoreHolds(
      Ringstream cluster,
      Map<String, String> holds,
      String taggingHold,
      RestoreHistory history,
      Terminal terminal) {
    var missing = new TreeMap<>(holds);
    for (Map.Entry<String, Holds.Hold> own : cluster.holds().holds().entrySet()) {
      String id = own.getKey();
      String keep = missing.remove(id);
      if (keep == null && !id.equals(taggingHold)) {
        terminal.note("This cluster has the hold " + id + ", which the backup lacks. It stays.");
      } else if (keep != null && !keep.equals(own.getValue().keep())) {
        String difference =
            "This cluster's hold %s keeps %s, and the backup's keeps %s."
                .formatted(id, own.getValue().keep(), keep);
        if (!resume) {
          throw new Failure(
              difference + " Lift it to get the backup's, or add --resume to keep this one.");
        }
        terminal.note(difference + " This cluster's stays.");
      }
    }
    boolean all = true;
    for (Map.Entry<String, String> hold : missing.entrySet()) {
      if (history.hasLiftedHold(hold.getKey())) {
        terminal.note("The hold " + hold.getKey() + " had been lifted, and is set again.");
      }
      all &= restoreHold(cluster, hold.getKey(), hold.getValue(), terminal);
    }
    return all;
  }

  /** A hold that no longer compiles, or no longer fits, spares every link instead. */
  private static boolean restoreHold(
      Ringstream cluster, String id, String keep, Terminal terminal) {
    try {
      cluster.setHold(id, keep);
      return true;
    } catch (Refusal refusal) {
      if (refusal.code() != Code.INVALID_PREDICATE && refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      keepEverything(cluster, id);
      terminal.note(
          "The hold %s keeps every link until you set it again. It was %s. %s"
              .formatted(id, keep, refusal.detail()));
      return false;
    }
  }

  private static void keepEverything(Ringstream cluster, String id) {
    try {
      cluster.setHold(id, "true");
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      throw new Failure(
          "There is no room for the hold %s. Lift a hold that the backup lacks, or set a long one to true, and add --resume."
              .formatted(id));
    }
  }

  private void forEachPage(
      Contents contents, String verb, Terminal terminal, BiConsumer<Slot, byte[]> action)
      throws InterruptedException {
    var folder = new BackupFolder(from);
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

  /** An earlier release allowed more predicates. One of those must not keep the links out. */
  private static boolean restore(Ringstream cluster, Backup.Mute mute, Terminal terminal) {
    try {
      cluster.backups().restore(mute);
    } catch (Refusal refusal) {
      if (refusal.code() == Code.CONFLICT) {
        throw new Failure(
            "The mute %s cannot be restored, so use a new cluster. %s"
                .formatted(mute.id(), refusal.detail()));
      } else if (refusal.code() != Code.INVALID_PREDICATE) {
        throw refusal;
      }
      boolean isReplaced = cluster.summary().mutes().contains(mute.id());
      terminal.note(
          "The mute %s is %s. It was %s. %s"
              .formatted(
                  mute.id(),
                  isReplaced ? "the one that you ordered in its place" : "left out",
                  mute.where(),
                  refusal.detail()));
      return isReplaced;
    }
    if (cluster.mutes().await(mute.id(), _ -> {}).state() != Job.State.DONE) {
      throw new Failure("The mute " + mute.id() + " did not take effect: use a new cluster.");
    }
    return true;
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

  private int compare(Contents contents, boolean sameMutes, Answer.Summary now, Terminal terminal) {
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
