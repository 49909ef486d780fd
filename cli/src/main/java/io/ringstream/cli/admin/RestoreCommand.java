package io.ringstream.cli.admin;

import io.ringstream.admin.restore.RestoreTarget;
import io.ringstream.api.Restore;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.cli.admin.BackupFolder.Contents;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.config.LocalPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream restore}. */
@Command(
    name = "restore",
    description = {
      "Load a backup into a new cluster, of any size.",
      "Exits with 1 if the cluster then lacks something of the backup."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description =
          "s3://bucket/prefix, file:///path for a folder that all nodes share, or a backup's own folder.")
  private String from;

  @Option(
      names = "--backup",
      paramLabel = "ID",
      description = "Which of a store's backups. Default: the newest.")
  private @Nullable String backup;

  @Option(
      names = "--with-tokens",
      description =
          "Bring back the tokens in a store's backup, except those that the store knows to be revoked.")
  private boolean withTokens;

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

  @Option(
      names = "--with-webhooks",
      description = "With --resume: add the webhooks that --without-webhooks has left out.")
  private boolean withWebhooks;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (withWebhooks && withoutWebhooks) {
      throw new Failure("Give only one of --with-webhooks and --without-webhooks.");
    }
    if (from.startsWith("s3://") || from.startsWith("file://")) {
      return fromStore(from);
    }
    Path path = localPath();
    if (Files.isDirectory(path.resolve("manifests"))) {
      return fromStore("file://" + path.toAbsolutePath().normalize());
    }
    if (backup != null || withTokens) {
      throw new Failure(
          "That folder is one backup, without tokens: leave out --backup and --with-tokens.");
    }
    var folder = new FolderRestore(new BackupFolder(path), remote);
    if (!check) {
      return folder.run(resume, !isTrial());
    }
    Contents contents = folder.verify();
    return showSound(contents, contents.links());
  }

  /** A trial that is resumed stays one, or its alerts would reach the real cluster's receivers. */
  private boolean isTrial() throws IOException {
    if (withoutWebhooks || withWebhooks || !resume || check) {
      return withoutWebhooks;
    }
    try (Ringstream cluster = remote.locate(BackupCommand.TIMEOUT).connect()) {
      boolean wasTrial =
          RestoreTarget.ifFound(cluster.restores()::find)
              .filter(Restore::withoutWebhooks)
              .isPresent();
      if (wasTrial) {
        remote.terminal().note("The webhooks stay off. To turn them on, add --with-webhooks.");
      }
      return wasTrial;
    }
  }

  private Path localPath() {
    try {
      return LocalPath.parse(from);
    } catch (IllegalArgumentException remotePath) {
      throw new Failure(String.valueOf(remotePath.getMessage()));
    }
  }

  private int fromStore(String url) throws IOException, InterruptedException {
    var store =
        new StoreRestore(new Restore.Options(url, backup, withTokens, isTrial(), resume), remote);
    if (!check) {
      return store.run(withWebhooks);
    }
    BackupManifest manifest = store.verify();
    return showSound(manifest, manifest.links());
  }

  private int showSound(Object json, long links) {
    String sentence = "The backup is sound: " + Formatting.count(links, "link") + ".";
    remote.show(json, terminal -> terminal.print(sentence));
    return Exit.OK;
  }
}
