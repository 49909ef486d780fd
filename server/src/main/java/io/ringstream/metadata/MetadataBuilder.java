package io.ringstream.metadata;

import io.ringstream.model.Label;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.predicate.ZoneOffsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mutable copy of a {@link ClusterMetadata}, so that a change names only the fields it sets. */
final class MetadataBuilder {
  long version;
  int featureLevel;
  private final Label key;
  List<NodeAddress> members;
  List<Integer> draining;
  List<Integer> removed;
  ReplicaPlacement control;
  List<ReplicaPlacement> shards;
  ShardRouting routing;
  Map<String, Forest> forests;
  Map<String, StoredView> views;
  long lastGenerationId;
  List<StoredExport> exports;
  List<JobRecord> jobs;
  int retiredJobs;
  Map<String, StoredHold> holds;
  Map<String, StoredPolicy> policies;
  Map<String, StoredRealm> realms;
  Map<String, IngestFile> ingestFiles;
  BackupCatalog backups;
  AccessTokens accessTokens;
  SignOnState signOn;
  List<SlowNode> slow;
  List<BusyNode> busy;
  List<Integer> stopping;
  Zones zones;
  long upgradedMillis;
  List<Integer> failedTaggings;
  List<JobRecord> retiredFailures;
  @Nullable Map<String, ZoneOffsets> inheritedZones;
  int inheritedJobs;
  Migration migration;
  @Nullable StoredRestore restore;
  List<ClockJump> clockJumps;
  @Nullable NodeCertificates certificates;
  List<String> knownTags;

  MetadataBuilder(ClusterMetadata from) {
    version = from.version();
    featureLevel = from.featureLevel();
    key = from.key();
    members = from.membership().members();
    draining = from.membership().draining();
    removed = from.membership().removed();
    control = from.placements().control();
    shards = from.placements().shards();
    routing = from.placements().routing();
    forests = from.forests().byView();
    views = from.forests().views();
    lastGenerationId = from.forests().lastGenerationId();
    exports = from.forests().exports();
    jobs = from.jobs().all();
    retiredJobs = from.jobs().retired();
    holds = from.retention().holds();
    policies = from.retention().policies();
    realms = from.naming().realms();
    ingestFiles = from.naming().ingestFiles();
    backups = from.backups();
    accessTokens = from.access().tokens();
    signOn = from.access().signOn();
    slow = from.membership().slow();
    busy = from.membership().busy();
    stopping = from.membership().stopping();
    zones = from.membership().zones();
    upgradedMillis = from.inheritance().upgradedMillis();
    failedTaggings = from.jobs().failedTaggings();
    retiredFailures = from.jobs().retiredFailures();
    inheritedZones = from.inheritance().inheritedZones();
    inheritedJobs = from.inheritance().inheritedJobs();
    migration = from.inheritance().migration();
    restore = from.restore();
    clockJumps = from.clockJumps();
    certificates = from.membership().certificates();
    knownTags = from.retention().knownTags();
  }

  void place(int group, ReplicaPlacement placement) {
    if (group == ClusterMetadata.CONTROLLER_GROUP) {
      control = placement;
    } else {
      var changed = new ArrayList<>(shards);
      if (group == changed.size()) {
        changed.add(placement);
      } else {
        changed.set(group, placement);
      }
      shards = List.copyOf(changed);
    }
  }

  /** Nulls remove the view. */
  void putView(String id, @Nullable StoredView view, @Nullable Forest forest) {
    views = new TreeMap<>(views);
    views.compute(id, (_, _) -> view);
    forests = new TreeMap<>(forests);
    forests.compute(id, (_, _) -> forest);
  }

  ClusterMetadata build() {
    return new ClusterMetadata(
        version,
        featureLevel,
        key,
        new Membership(members, draining, removed, slow, busy, stopping, zones, certificates),
        new Placements(control, shards, routing),
        new Forests(forests, views, lastGenerationId, exports),
        new JobList(jobs, retiredJobs, failedTaggings, retiredFailures),
        new Retention(holds, policies, knownTags),
        new Naming(realms, ingestFiles),
        new Access(accessTokens, signOn),
        new Inheritance(upgradedMillis, inheritedZones, inheritedJobs, migration),
        backups,
        restore,
        clockJumps);
  }
}
