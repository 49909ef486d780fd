package io.ringstream.cli.admin;

import io.ringstream.admin.restore.RestoreTarget;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Realm;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.client.Ringstream;
import java.util.List;
import java.util.Optional;

/** The cluster, through its HTTP interface. */
record HttpTarget(Ringstream cluster) implements RestoreTarget {
  @Override
  public List<AuditEntry> audit(long after) {
    return cluster.audit(after);
  }

  @Override
  public Holds holds() {
    return cluster.holds();
  }

  @Override
  public void setHold(String id, String keep) {
    cluster.setHold(id, keep);
  }

  @Override
  public List<Job> mutes() {
    return cluster.mutes().list();
  }

  @Override
  public Job mute(Backup.Mute mute) {
    cluster.backups().restore(mute);
    return cluster.mutes().await(mute.id(), _ -> {});
  }

  @Override
  public Optional<String> mapping(String name) {
    return RestoreTarget.ifFound(() -> cluster.mappings().get(name).text());
  }

  @Override
  public void setMapping(String name, String text) {
    cluster.mappings().set(name, text);
  }

  @Override
  public Optional<String> assets() {
    return RestoreTarget.ifFound(() -> cluster.assets().get().csv());
  }

  @Override
  public void setAssets(String csv) {
    cluster.assets().load(csv);
  }

  @Override
  public Realm.Table realms() {
    return cluster.realms().list();
  }

  @Override
  public void setRealm(String realm, String name) {
    cluster.realms().set(realm, name);
  }

  @Override
  public List<View> views() {
    return cluster.views().list();
  }

  @Override
  public void createView(String id, View.Definition view) {
    cluster.views().create(id, view);
  }

  @Override
  public List<String> webhookPrefixes() {
    return cluster.watches().webhookPrefixes();
  }

  @Override
  public void setWebhookPrefixes(List<String> prefixes) {
    cluster.watches().setWebhookPrefixes(prefixes);
  }

  @Override
  public Optional<Watch.Definition> watch(String id) {
    return RestoreTarget.ifFound(() -> cluster.backups().watch(id));
  }

  @Override
  public void setWatch(String id, Watch.Definition watch) {
    cluster.watches().set(id, watch);
  }
}
