package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.BackupMessages.AdoptBackups;
import io.ringstream.controller.protocol.BackupMessages.AdvanceBackup;
import io.ringstream.controller.protocol.BackupMessages.BackupsResponse;
import io.ringstream.controller.protocol.BackupMessages.DeleteBackup;
import io.ringstream.controller.protocol.BackupMessages.ListBackups;
import io.ringstream.controller.protocol.BackupMessages.StartBackup;
import io.ringstream.controller.protocol.BackupMessages.StartPolicyBackup;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupLineage;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.service.Author;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Commits and audits the changes to the catalog of backups. */
final class BackupUpdater {
  private static final Author CLUSTER = Author.cluster(AuditEntryBuilder.CLUSTER);

  private final Supplier<ActiveController> controller;

  /**
   * The catalog's last start when this process first read it. Every later backup is this cluster's
   * own, because a copy runs in other processes. It stands in for a lineage before feature level 3.
   */
  private long ownAfterMillis = Long.MAX_VALUE;

  BackupUpdater(Supplier<ActiveController> controller) {
    this.controller = controller;
  }

  void serve(LoopRpc endpoint) {
    endpoint.serve(ListBackups.class, _ -> commit(CLUSTER, ClusterMetadata::backups));
    endpoint.serve(StartBackup.class, ask -> commit(ask.author(), it -> start(it, ask)));
    endpoint.serve(StartPolicyBackup.class, ask -> commit(CLUSTER, it -> startIfDue(it, ask)));
    endpoint.serve(
        DeleteBackup.class, ask -> commit(ask.author(), it -> delete(it, ask, ownAfterMillis)));
    endpoint.serve(AdoptBackups.class, ask -> commit(ask.author(), BackupUpdater::adopt));
    endpoint.serve(
        AdvanceBackup.class,
        ask -> commitAt(CLUSTER, (it, time) -> advance(it, ask, time, ownAfterMillis)));
  }

  static BackupCatalog start(ClusterMetadata metadata, StartBackup ask) {
    BackupCatalog catalog = metadata.backups();
    if (catalog.all().size() >= BackupCatalog.MAX_BACKUPS && catalog.find(ask.id()).isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "There are " + BackupCatalog.MAX_BACKUPS + " backups already: delete one.");
    }
    return add(metadata, ask);
  }

  private static BackupCatalog add(ClusterMetadata metadata, StartBackup ask) {
    BackupCatalog catalog = metadata.backups();
    BackupRecord known = catalog.find(ask.id()).orElse(null);
    if (known != null) {
      if (!known.to().equals(ask.to()) || known.full() != ask.full()) {
        throw new Refusal(Code.CONFLICT, "Another backup has the id " + ask.id() + ".");
      }
      return catalog;
    }
    requireThatOneMayStart(metadata);
    var backup =
        new BackupRecord(
            ask.id(),
            ask.to(),
            ask.full(),
            ask.by(),
            nextStartMillis(catalog, ask.nowMillis()),
            new BackupRecord.Running(metadata.jobs().ended(), null, List.of(), 0, null, List.of()));
    return new BackupCatalog(
        Stream.concat(catalog.all().stream(), Stream.of(backup)).toList(),
        backup.startedMillis(),
        catalog.policyRuns(),
        catalog.lineage());
  }

  static BackupCatalog startIfDue(ClusterMetadata metadata, StartPolicyBackup ask) {
    String name = ask.policy();
    StoredPolicy stored = metadata.retention().policies().get(name);
    if (stored == null
        || !(stored.policy() instanceof Policy.Backup policy)
        || !metadata.backups().isDue(name, stored, ask.nowMillis())) {
      return metadata.backups();
    }
    long startMillis = nextStartMillis(metadata.backups(), ask.nowMillis());
    String id = name + "~" + startMillis / 1_000;
    Author author = Author.cluster(StoredPolicy.author(name));
    BackupCatalog started =
        add(metadata, new StartBackup(id, policy.to(), false, ask.nowMillis(), author));
    var runs = new TreeMap<>(started.policyRuns());
    runs.keySet().retainAll(metadata.retention().policies().keySet());
    runs.put(name, new BackupCatalog.PolicyRun(stored.sinceMillis(), ask.nowMillis()));
    return new BackupCatalog(started.all(), started.lastStartedMillis(), runs, started.lineage());
  }

  static BackupCatalog delete(ClusterMetadata metadata, DeleteBackup ask, long ownAfterMillis) {
    BackupCatalog catalog = metadata.backups();
    BackupRecord backup = catalog.find(ask.id()).orElse(null);
    if (backup == null) {
      return catalog;
    } else if (ask.forget()) {
      return catalog.with(backup, null);
    }
    boolean costsNothing =
        backup.state() instanceof BackupRecord.Deleting
            || (backup.state() instanceof BackupRecord.Failed && !backup.hasFiles());
    if (catalog.isInherited(backup) && !costsNothing) {
      throw new Refusal(
          Code.CONFLICT,
          "The backup %s is not deleted. %s".formatted(ask.id(), BackupCatalog.MAY_BE_A_COPY));
    } else if (metadata.featureLevel() < FeatureLevels.THIRD
        && !isOwn(backup, catalog, ownAfterMillis)
        && !costsNothing) {
      throw new Refusal(
          Code.CONFLICT,
          "The backup %s is not deleted, because this cluster may be a copy of the one that made it. In the original, finalize the upgrade and run \"ringstream backups adopt\". In a copy, add --forget."
              .formatted(ask.id()));
    }
    return deleting(catalog, backup);
  }

  static BackupCatalog adopt(ClusterMetadata metadata) {
    BackupLineage lineage = metadata.backups().lineage();
    return lineage == null ? metadata.backups() : metadata.backups().with(lineage.adopted());
  }

  static BackupCatalog advance(
      ClusterMetadata metadata, AdvanceBackup ask, TimeTrust time, long ownAfterMillis) {
    BackupRecord backup = ask.expected();
    if (!metadata.backups().all().contains(backup)) {
      return metadata.backups();
    }
    BackupCatalog catalog = metadata.backups().with(backup, ask.next());
    List<BackupRecord> earlierFailures =
        metadata.backups().inState(BackupRecord.Failed.class).stream()
            .filter(it -> it.to().equals(backup.to()))
            .filter(it -> !it.hasFiles() || isOwn(it, metadata.backups(), ownAfterMillis))
            .toList();
    if (ask.next() instanceof BackupRecord.Done || ask.next() instanceof BackupRecord.Failed) {
      for (BackupRecord failure : earlierFailures) {
        catalog = deleting(catalog, failure);
      }
    }
    if (ask.next() instanceof BackupRecord.Done && !time.hasDoubt()) {
      for (BackupRecord old :
          expiredBy(
              backup,
              catalog,
              metadata.retention().policies(),
              time.seenMillis(),
              ownAfterMillis)) {
        catalog = deleting(catalog, old);
      }
    }
    return catalog;
  }

  /**
   * Only a policy's success makes its older backups expire. One that a wrong clock has brought
   * about displaces none.
   */
  private static List<BackupRecord> expiredBy(
      BackupRecord newest,
      BackupCatalog catalog,
      Map<String, StoredPolicy> policies,
      long nowMillis,
      long ownAfterMillis) {
    for (var named : policies.entrySet()) {
      if (named.getValue().policy() instanceof Policy.Backup policy
          && newest.belongsTo(named.getKey(), policy)) {
        List<BackupRecord> own =
            catalog.inState(BackupRecord.Done.class).reversed().stream()
                .filter(it -> it.belongsTo(named.getKey(), policy))
                .filter(it -> isOwn(it, catalog, ownAfterMillis))
                .toList();
        return own.stream()
            .filter(it -> !it.isDatedAfter(nowMillis))
            .skip(policy.keep() - 1L)
            .findFirst()
            .map(oldestKept -> own.subList(own.indexOf(oldestKept) + 1, own.size()))
            .orElse(List.of());
      }
    }
    return List.of();
  }

  private static boolean isOwn(BackupRecord backup, BackupCatalog catalog, long ownAfterMillis) {
    return catalog.lineage() == null
        ? backup.startedMillis() > ownAfterMillis
        : !catalog.isInherited(backup);
  }

  private static BackupCatalog deleting(BackupCatalog catalog, BackupRecord backup) {
    boolean isEmpty = backup.state() instanceof BackupRecord.Failed failed && !failed.hasFiles();

    return catalog.with(
        backup,
        isEmpty
            ? null
            : new BackupRecord.Deleting(null, backup.hasFiles(), backup.mayBeFinished()));
  }

  private static void requireThatOneMayStart(ClusterMetadata metadata) {
    metadata.requireNoUnfinishedRestore();
    BackupRecord running = metadata.backups().running().orElse(null);
    if (running != null) {
      throw new Refusal(
          Code.CONFLICT, "The backup " + running.id() + " is running: wait for it, or delete it.");
    } else if (!metadata.inheritance().migration().areLinksFinal()) {
      throw Refusal.unavailable("The upgrade is still comparing the replicas: see the status.");
    }
  }

  /** Starts are a second apart, because the ids of a policy's backups name the second. */
  private static long nextStartMillis(BackupCatalog catalog, long nowMillis) {
    return Math.max(nowMillis, catalog.lastStartedMillis() + 1_000);
  }

  private CompletableFuture<BackupsResponse> commit(
      Author author, Function<ClusterMetadata, BackupCatalog> change) {
    return commitAt(author, (metadata, _) -> change.apply(metadata));
  }

  private CompletableFuture<BackupsResponse> commitAt(
      Author author, BiFunction<ClusterMetadata, TimeTrust, BackupCatalog> change) {
    ActiveController active = controller.get();
    return active.backups(
        author,
        pendingState -> {
          ClusterMetadata before = pendingState.metadata();
          ownAfterMillis = Math.min(ownAfterMillis, before.backups().lastStartedMillis());
          BackupCatalog present =
              new BackupLineageKeeper(active.liveness())
                  .follow(before)
                  .orElseThrow(
                      () -> Refusal.unavailable("The controller has yet to hear its members."));
          BackupCatalog after =
              change.apply(
                  before.withBackups(present),
                  active.timeGuard().present(pendingState.timeTrust()));
          if (after.lastStartedMillis() > 0 && !after.equals(before.backups())) {
            pendingState.revise(before.withBackups(after));
            audit(pendingState.audit(), author.name(), present, after);
          }
        });
  }

  private static void audit(
      AuditEntryBuilder audit, String by, BackupCatalog before, BackupCatalog after) {
    if (after.isAdopted() && !before.isAdopted()) {
      audit.record(by, "backups.adopted", "", "");
    }
    for (BackupRecord backup : after.all()) {
      BackupRecord known = before.find(backup.id()).orElse(null);
      if (known == null) {
        audit.record(backup.by(), "backup.ordered", backup.id(), backup.to());
      } else if (known.describe().state() != backup.describe().state()) {
        String state = backup.describe().state().name().toLowerCase(Locale.ROOT);
        audit.record(by, "backup." + state, backup.id(), backup.to());
      }
    }
    before.all().stream()
        .filter(backup -> after.find(backup.id()).isEmpty())
        .forEach(backup -> audit.record(by, "backup.removed", backup.id(), backup.to()));
  }
}
