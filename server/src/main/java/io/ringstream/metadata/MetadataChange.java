package io.ringstream.metadata;

import io.ringstream.platform.config.NodeAddress;
import io.ringstream.predicate.ZoneOffsets;
import io.ringstream.service.SignOnApi.Registration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One change to the metadata, as the controller logs it. {@link MetadataChanges} derives and
 * applies them. A record with an id and a null value removes what had that id.
 */
public sealed interface MetadataChange {
  record FeatureLevel(int level) implements MetadataChange {}

  record Members(List<NodeAddress> members, List<Integer> draining, List<Integer> removed)
      implements MetadataChange {}

  record SlowNodes(List<SlowNode> nodes) implements MetadataChange {}

  record BusyNodes(List<BusyNode> nodes) implements MetadataChange {}

  record StoppingNodes(List<Integer> nodes) implements MetadataChange {}

  record TimeJumps(List<ClockJump> jumps) implements MetadataChange {}

  record Certificates(@Nullable NodeCertificates certificates) implements MetadataChange {}

  record NodeZones(Zones zones) implements MetadataChange {}

  record Routing(ShardRouting routing) implements MetadataChange {}

  /** The number after the last shard's adds a shard. */
  record Placement(int group, ReplicaPlacement placement) implements MetadataChange {}

  record ForestOfView(String view, @Nullable Forest forest) implements MetadataChange {}

  /**
   * A stage has been opened, sealed or freed. No file that counts depends on that, and a node that
   * restarts has lost its stages and homes, so nodes need not store it.
   */
  record StagesInMemory(long generation, int first, List<StageAssignment> stages, int sealed)
      implements MetadataChange {}

  record RetiredStages(long generation, int count) implements MetadataChange {}

  record ViewDefinition(String id, @Nullable StoredView view) implements MetadataChange {}

  record LastGeneration(long id) implements MetadataChange {}

  /** Adds a job, or replaces the one with its number. */
  record Job(JobRecord job) implements MetadataChange {}

  record JobState(int number, JobRecord.State state) implements MetadataChange {}

  record RetiredJobs(int count, List<Integer> forgotten) implements MetadataChange {}

  record FailedTaggings(List<Integer> numbers, List<JobRecord> retired) implements MetadataChange {}

  record Hold(String id, @Nullable StoredHold hold) implements MetadataChange {}

  record KnownTags(List<String> tags) implements MetadataChange {}

  record Policy(String id, @Nullable StoredPolicy policy) implements MetadataChange {}

  record RealmName(String realm, @Nullable StoredRealm entry) implements MetadataChange {}

  record IngestFileOfKey(String key, @Nullable IngestFile file) implements MetadataChange {}

  record Exports(List<StoredExport> all) implements MetadataChange {}

  record Backups(BackupCatalog catalog) implements MetadataChange {}

  record Tokens(AccessTokens tokens) implements MetadataChange {}

  record SignOnRegistration(@Nullable Registration registration) implements MetadataChange {}

  record SessionOfSecret(String sha256, SignOnState.@Nullable Session session)
      implements MetadataChange {}

  record ShutOutPeople(Map<String, List<String>> people) implements MetadataChange {}

  record PastName(String key, @Nullable Instant usedAt) implements MetadataChange {}

  record UpgradeTime(long millis) implements MetadataChange {}

  record RestoreState(@Nullable StoredRestore restore) implements MetadataChange {}

  record MigrationState(Migration migration) implements MetadataChange {}

  record InheritedJobs(@Nullable Map<String, ZoneOffsets> zones, int count)
      implements MetadataChange {}
}
