package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.MovedFields;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.predicate.ZoneOffsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ClusterMetadata} as it is stored and sent. Every release has had all fields in one
 * record.
 */
@MovedFields(
    names = {"serving", "building"},
    into = "/forests/" + Forest.MAIN_VIEW)
record StoredMetadata(
    long version,
    int featureLevel,
    Label key,
    List<NodeAddress> members,
    List<Integer> draining,
    List<Integer> removed,
    ReplicaPlacement control,
    List<ReplicaPlacement> shards,
    ShardRouting routing,
    Map<String, Forest> forests,
    Map<String, StoredView> views,
    long lastGenerationId,
    @JsonProperty("orders") List<JobRecord> jobs,
    @JsonProperty("retiredOrders") int retiredJobs,
    Map<String, StoredHold> holds,
    Map<String, StoredPolicy> policies,
    Map<String, StoredRealm> realms,
    Map<String, IngestFile> ingestFiles,
    BackupCatalog backups,
    @JsonProperty("keyring") AccessTokens accessTokens,
    SignOnState signOn,
    List<SlowNode> slow,
    List<Integer> stopping,
    Zones zones,
    long upgradedMillis,
    List<Integer> failedTaggings,
    List<JobRecord> retiredFailures,
    @Nullable Map<String, ZoneOffsets> inheritedZones,
    int inheritedJobs,
    Migration migration,
    @Nullable StoredRestore restore,
    @Since(FeatureLevels.SECOND) List<ClockJump> clockJumps,
    @Since(FeatureLevels.SECOND) @Nullable NodeCertificates certificates,
    @Since(FeatureLevels.THIRD) List<BusyNode> busy,
    @Since(FeatureLevels.THIRD) List<String> knownTags,
    @Since(FeatureLevels.THIRD) List<StoredExport> exports) {

  StoredMetadata {
    // Metadata versions saved by version 0.1 lack this field.
    slow = slow == null ? List.of() : slow;
    zones = Objects.requireNonNullElse(zones, Zones.NONE);
    clockJumps = Objects.requireNonNullElse(clockJumps, List.of());
    busy = Objects.requireNonNullElse(busy, List.of());
    knownTags = Objects.requireNonNullElse(knownTags, List.of());
    exports = Objects.requireNonNullElse(exports, List.of());
    signOn = Objects.requireNonNullElse(signOn, SignOnState.OFF);
    backups = Objects.requireNonNullElse(backups, BackupCatalog.EMPTY);
    featureLevel = Math.max(featureLevel, FeatureLevels.FIRST);
    FeatureLevels.SUPPORTED.requireReadable(featureLevel);
    migration = Objects.requireNonNullElse(migration, Migration.NOT_BEGUN);
    routing = routing == null ? ShardRouting.founding(shards.size()) : routing;
  }

  static StoredMetadata of(ClusterMetadata from) {
    return new StoredMetadata(
        from.version(),
        from.featureLevel(),
        from.key(),
        from.membership().members(),
        from.membership().draining(),
        from.membership().removed(),
        from.placements().control(),
        from.placements().shards(),
        from.placements().routing(),
        from.forests().byView(),
        from.forests().views(),
        from.forests().lastGenerationId(),
        from.jobs().all(),
        from.jobs().retired(),
        from.retention().holds(),
        from.retention().policies(),
        from.naming().realms(),
        from.naming().ingestFiles(),
        from.backups(),
        from.access().tokens(),
        from.access().signOn(),
        from.membership().slow(),
        from.membership().stopping(),
        from.membership().zones(),
        from.inheritance().upgradedMillis(),
        from.jobs().failedTaggings(),
        from.jobs().retiredFailures(),
        from.inheritance().inheritedZones(),
        from.inheritance().inheritedJobs(),
        from.inheritance().migration(),
        from.restore(),
        from.clockJumps(),
        from.membership().certificates(),
        from.membership().busy(),
        from.retention().knownTags(),
        from.forests().exports());
  }

  ClusterMetadata inParts() {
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
