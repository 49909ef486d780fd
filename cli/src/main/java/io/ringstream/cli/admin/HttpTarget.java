package io.ringstream.cli.admin;

import io.ringstream.admin.restore.RestoreTarget;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Realm;
import io.ringstream.api.Restore;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.client.Ringstream;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The cluster, through its HTTP interface. The command may be paused at any point, so it changes
 * only what is still as it last saw it, and only while the restore is at the same step.
 */
final class HttpTarget implements RestoreTarget {
  private final Ringstream cluster;
  private Optional<Restore.Step> seenStep = Optional.empty();
  private List<String> seenPrefixes = List.of();
  private Optional<Watch.Definition> seenWatch = Optional.empty();

  HttpTarget(Ringstream cluster) {
    this.cluster = cluster;
  }

  /** Each step begins by reading the whole log. */
  @Override
  public List<AuditEntry> audit(long after) {
    if (after == 0) {
      seenStep = step();
    }
    return cluster.audit(after);
  }

  @Override
  public Holds holds() {
    return cluster.holds();
  }

  @Override
  public void setHold(String id, String keep) {
    changeIf(() -> !holds().holds().containsKey(id), () -> cluster.setHold(id, keep));
  }

  @Override
  public List<Job> mutes() {
    return cluster.mutes().list();
  }

  @Override
  public Job mute(Backup.Mute mute) {
    changeIf(() -> true, () -> cluster.backups().restore(mute));
    return cluster.mutes().await(mute.id(), _ -> {});
  }

  @Override
  public Optional<String> mapping(String name) {
    return RestoreTarget.ifFound(() -> cluster.mappings().get(name).text());
  }

  @Override
  public void setMapping(String name, String text) {
    changeIf(() -> mapping(name).isEmpty(), () -> cluster.mappings().set(name, text));
  }

  @Override
  public Optional<String> assets() {
    return RestoreTarget.ifFound(() -> cluster.assets().get().csv());
  }

  @Override
  public void setAssets(String csv) {
    changeIf(() -> assets().isEmpty(), () -> cluster.assets().load(csv));
  }

  @Override
  public Realm.Table realms() {
    return cluster.realms().list();
  }

  @Override
  public void setRealm(String realm, String name) {
    changeIf(() -> !realms().realms().containsKey(realm), () -> cluster.realms().set(realm, name));
  }

  @Override
  public List<View> views() {
    return cluster.views().list();
  }

  @Override
  public void createView(String id, View.Definition view) {
    changeIf(
        () -> view.owner() == null || views().stream().map(View::id).noneMatch(id::equals),
        () -> cluster.views().create(id, view));
  }

  @Override
  public List<String> webhookPrefixes() {
    seenPrefixes = cluster.watches().webhookPrefixes();
    return seenPrefixes;
  }

  @Override
  public void setWebhookPrefixes(List<String> prefixes) {
    changeIf(
        () -> cluster.watches().webhookPrefixes().equals(seenPrefixes),
        () -> cluster.watches().setWebhookPrefixes(prefixes));
  }

  @Override
  public Optional<Watch.Definition> watch(String id) {
    seenWatch = readWatch(id);
    return seenWatch;
  }

  @Override
  public void setWatch(String id, Watch.Definition watch) {
    changeIf(() -> readWatch(id).equals(seenWatch), () -> cluster.watches().setVerbatim(id, watch));
  }

  private Optional<Watch.Definition> readWatch(String id) {
    return RestoreTarget.ifFound(() -> cluster.backups().watch(id));
  }

  private Optional<Restore.Step> step() {
    return RestoreTarget.ifFound(cluster.restores()::find).map(Restore::step);
  }

  private void changeIf(BooleanSupplier isAsSeen, Runnable change) {
    Ringstream.changeIf(() -> isAsSeen.getAsBoolean() && step().equals(seenStep), change);
  }
}
