package io.ringstream.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.predicate.ZoneOffsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's metadata, with one part for each subject. It makes the
 * next version, and answers the questions that need several parts.
 *
 * @param featureLevel which messages and stored formats the nodes may use; see {@link
 *     FeatureLevels}
 * @param key the secret under which names are fingerprinted
 * @param restore null unless the cluster was, or is being, restored from a store
 * @param clockJumps oldest first; see {@link ClockJumps}
 */
@StoredFormat
public record ClusterMetadata(
    long version,
    int featureLevel,
    Label key,
    Membership membership,
    Placements placements,
    Forests forests,
    JobList jobs,
    Retention retention,
    Naming naming,
    Access access,
    Inheritance inheritance,
    BackupCatalog backups,
    @Nullable StoredRestore restore,
    List<ClockJump> clockJumps) {

  /** The number of the controller's group; each shard's group has the shard's number. */
  public static final int CONTROLLER_GROUP = -1;

  public static final int REPLICAS = 3;

  /** From this many workers on, a cluster {@linkplain #isLarge is large}. */
  public static final int LARGE_FROM_WORKERS = 32;

  private static final int MAX_STAGES_IN_MEMORY = 16;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ClusterMetadata of(StoredMetadata stored) {
    return stored.inParts();
  }

  @JsonValue
  StoredMetadata stored() {
    return StoredMetadata.of(this);
  }

  /** A new cluster without zones. */
  public static ClusterMetadata founding(List<NodeAddress> founders, Label key) {
    return founding(founders, Zones.NONE, key);
  }

  /**
   * A new cluster: one shard for each founder, led by it and replicated to the next two, unless
   * others spread it better.
   */
  public static ClusterMetadata founding(List<NodeAddress> founders, Zones zones, Label key) {
    List<List<Integer>> neighbours =
        IntStream.range(0, founders.size())
            .mapToObj(first -> foundingPlacement(founders, first).members())
            .toList();
    List<ReplicaPlacement> shards =
        zones
            .spread(
                neighbours,
                founders.stream().map(NodeAddress::id).toList(),
                ReplicaRoom::isBelowLimit)
            .stream()
            .map(ReplicaPlacement::at)
            .toList();
    return new ClusterMetadata(
        1,
        FeatureLevels.SUPPORTED.newest(),
        key,
        new Membership(
            founders, List.of(), List.of(), List.of(), List.of(), List.of(), zones, null),
        new Placements(
            foundingPlacement(founders, 0), shards, ShardRouting.founding(shards.size())),
        new Forests(
            Map.of(Forest.MAIN_VIEW, new Forest(ForestGeneration.empty(1, 0, shards.size()), null)),
            Map.of(),
            1,
            List.of()),
        new JobList(List.of(), 0, List.of(), List.of()),
        new Retention(Map.of(), Map.of(), List.of()),
        new Naming(Map.of(), Map.of()),
        new Access(AccessTokens.EMPTY, SignOnState.OFF),
        new Inheritance(0, Map.of(), 0, Migration.NONE),
        BackupCatalog.EMPTY,
        /* restore= */ null,
        List.of());
  }

  public static ReplicaPlacement foundingPlacement(List<NodeAddress> founders, int first) {
    List<Integer> ids = founders.stream().map(NodeAddress::id).sorted().toList();
    return ReplicaPlacement.at(
        IntStream.range(0, Math.min(REPLICAS, ids.size()))
            .mapToObj(i -> ids.get((first + i) % ids.size()))
            .toList());
  }

  /**
   * Whether shards were added, and a new generation would now have at least half as many partitions
   * again as that one. It gets two for each node.
   */
  public boolean hasOutgrown(ForestGeneration generation) {
    int partitions = generation.directory().partitions().size();
    return placements.hasAddedShards()
        && partitions > 0
        && 4 * Math.min(membership.workers().size(), placements.shards().size()) >= 3 * partitions;
  }

  /** Whether a replacement is to be built beside the serving generation, while that answers. */
  public boolean wantsNewForest() {
    return hasOutgrown(forests.serving()) || forests.serving().isOfEarlierRelease();
  }

  /** Whether the controller, the head and the builder each need a core to themselves. */
  public boolean isLarge() {
    return featureLevel >= FeatureLevels.THIRD
        && membership.members().size() - membership.draining().size() >= LARGE_FROM_WORKERS;
  }

  /**
   * Whether that node is kept for the work that all others wait for. A large cluster reserves the
   * controller's members: one leads, and the main forest's heads and stages run on the others.
   */
  public boolean isReserved(int node) {
    return isLarge() && placements.control().target().contains(node);
  }

  /**
   * Whether that node should get no work that another replica can do: no shard to lead, no window,
   * read or task of a build, and no client. Unlike a slow node, it is waited for.
   */
  public boolean isSpared(int node) {
    return isReserved(node) || membership.busyMark(node).isPresent();
  }

  /** Whether that node should have no homes either. */
  public boolean isSparedHomes(int node) {
    return isReserved(node) || membership.busyMark(node).filter(it -> !it.keepsHomes()).isPresent();
  }

  /** Those of the nodes that are not spared, or all if each is. */
  public List<Integer> unsparedIfAny(List<Integer> nodes) {
    List<Integer> unspared = nodes.stream().filter(node -> !isSpared(node)).toList();
    return unspared.isEmpty() ? nodes : unspared;
  }

  /** The same nodes in the same order, except that the spared come later, and the slow last. */
  public List<Integer> fittestFirst(List<Integer> nodes) {
    return membership.slowLast(
        isLarge() ? nodes.stream().sorted(Comparator.comparing(this::isSpared)).toList() : nodes);
  }

  /** A shard's replicas in the order in which to read them: ready ones first, slow ones last. */
  public List<Integer> readersOf(int shard, Readiness readiness) {
    return fittestFirst(placements.placement(shard).holders()).stream()
        .sorted(readiness.bestFirstIn(shard))
        .toList();
  }

  /**
   * The most stages that one generation may have in memory. Both generations fit even when a node
   * or a zone is lost. A ring gets this long only while stages seal faster than they retire.
   */
  public int maxStages() {
    int each = MemoryBudget.STAGES_PER_NODE / 2;
    List<Integer> workers = membership.workers();
    int lost = membership.zones().isSpread(workers) ? membership.zones().mostInOneZone(workers) : 1;
    double both = new ViewMemory(this).mainStagesPerNode() * (workers.size() - lost);
    return Math.clamp((long) both / 2, each, MAX_STAGES_IN_MEMORY);
  }

  /** Whether the main forest's next generation is for no job: a replacement, or a fold. */
  public boolean isReplacingForest() {
    ForestGeneration building = forests.building();
    return building != null && GenerationPurpose.of(building, this) != GenerationPurpose.FOR_JOBS;
  }

  /** Whether that is a {@link GenerationPurpose#FOLD}. */
  public boolean isFolding() {
    ForestGeneration building = forests.building();
    return building != null && GenerationPurpose.of(building, this) == GenerationPurpose.FOLD;
  }

  /** Starts a new generation in place of any that is being built. No id is ever used twice. */
  public ClusterMetadata building(int jobsThrough) {
    long id = withGenerations(forests.serving(), forests.building()).forests.lastGenerationId() + 1;
    return withGenerations(
        forests.serving(), ForestGeneration.empty(id, jobsThrough, placements.shards().size()));
  }

  /**
   * How many of the ended jobs the replicas may purge. A running backup holds it back. It never
   * falls.
   */
  public int purgeableJobs() {
    return Math.min(jobs.ended(), backups.pinnedJobs());
  }

  /** The mutes in force in a generation that is built for the first {@code jobsThrough} jobs. */
  public List<JobRecord> mutes(int jobsThrough) {
    var inForce = new LinkedHashMap<String, JobRecord>();
    for (JobRecord job : jobs.between(0, jobsThrough)) {
      if (job.counts() && job.kind() == Job.Kind.MUTE) {
        inForce.put(job.spec().id(), inheritance.migration().muteAfter(jobsThrough, job));
      } else if (job.counts() && job.kind() == Job.Kind.UNMUTE) {
        inForce.remove(job.spec().id());
      }
    }
    return List.copyOf(inForce.values());
  }

  /**
   * Returns this metadata without the first {@code through} jobs, except those that are still
   * needed: the mutes in force, the failed taggings, the last job that took effect (by number, and
   * by watermark, and of those that are no taggings), the last purged cut, and each policy's latest
   * cuts.
   */
  public ClusterMetadata retiring(int through) {
    var needed = new HashSet<Integer>(Set.of(jobs.lastPurgedCut()));
    needed.addAll(jobs.failedTaggings());
    mutes(through).forEach(mute -> needed.add(mute.number()));
    jobs.lastDone(through).ifPresent(job -> needed.add(job.number()));
    jobs.between(0, through).stream()
        .filter(JobRecord::counts)
        .max(
            Comparator.comparingLong(
                job -> job.state() instanceof JobRecord.Done done ? done.watermark() : 0))
        .ifPresent(job -> needed.add(job.number()));
    jobs.between(0, through).reversed().stream()
        .filter(job -> job.counts() && job.kind() != Job.Kind.TAGGING)
        .findFirst()
        .ifPresent(job -> needed.add(job.number()));
    for (String name : retention.policies().keySet()) {
      jobs.cutsOfPolicy(name).reversed().stream()
          .limit(StoredPolicy.REMEMBERED_CUTS)
          .forEach(cut -> needed.add(cut.number()));
    }
    return withJobs(
        jobs.all().stream()
            .filter(job -> job.number() > through || needed.contains(job.number()))
            .toList(),
        through);
  }

  /**
   * What a node that is no member is told: no token, and no predicate of a job, hold or policy. It
   * must neither pass that on, nor read links by it.
   */
  ClusterMetadata withoutSecrets() {
    return edit(
        copy -> {
          copy.accessTokens = AccessTokens.EMPTY;
          copy.signOn = SignOnState.OFF;
          copy.jobs = List.of();
          copy.failedTaggings = List.of();
          copy.retiredFailures = List.of();
          copy.migration = inheritance.migration().withoutPredicates();
          copy.holds = Map.of();
          copy.knownTags = List.of();
          copy.views = Map.of();
          copy.forests = Map.of(Forest.MAIN_VIEW, forests.forest(Forest.MAIN_VIEW));
          copy.policies = Map.of();
          copy.realms = Map.of();
          copy.ingestFiles = Map.of();
          copy.backups = BackupCatalog.EMPTY;
          copy.exports = List.of();
        });
  }

  public ClusterMetadata withVersion(long next) {
    return edit(copy -> copy.version = next);
  }

  public ClusterMetadata withFeatureLevel(int level) {
    return edit(copy -> copy.featureLevel = level);
  }

  public ClusterMetadata withMembers(List<NodeAddress> all, List<Integer> leaving) {
    Stream<Integer> leftOut =
        membership.memberIds().stream()
            .filter(id -> all.stream().noneMatch(member -> member.id() == id));
    List<Integer> gone = Stream.concat(membership.removed().stream(), leftOut).toList();
    return edit(
        copy -> {
          copy.members = all;
          copy.draining = leaving;
          copy.removed = gone;
        });
  }

  public ClusterMetadata withRouting(ShardRouting next) {
    return edit(copy -> copy.routing = next);
  }

  /** The number after the last shard's adds a shard. */
  public ClusterMetadata withPlacement(int group, ReplicaPlacement placement) {
    return edit(copy -> copy.place(group, placement));
  }

  /** Replaces both generations of the main forest. */
  public ClusterMetadata withGenerations(
      ForestGeneration answering, @Nullable ForestGeneration next) {
    long lastId = Math.max(forests.lastGenerationId(), next == null ? answering.id() : next.id());
    return edit(
        copy -> {
          copy.forests = new TreeMap<>(forests.byView());
          copy.forests.put(Forest.MAIN_VIEW, new Forest(answering, next));
          copy.lastGenerationId = lastId;
        });
  }

  /** Adds a view, or replaces its definition and its generations. */
  public ClusterMetadata withView(String id, StoredView view, Forest forest) {
    return edit(copy -> copy.putView(id, view, forest));
  }

  public ClusterMetadata withForest(String view, Forest forest) {
    return withView(view, forests.view(view), forest);
  }

  public ClusterMetadata withoutView(String id) {
    return edit(copy -> copy.putView(id, null, null));
  }

  /** Starts a new generation of a view, in place of any that is being built. */
  public ClusterMetadata buildingView(int jobsThrough, ViewScope scope) {
    long number = forests.lastGenerationId() + 1;
    ForestGeneration next =
        ForestGeneration.emptyOfView(number, jobsThrough, placements.shards().size(), scope);
    return withForest(scope.id(), forests.forest(scope.id()).withBuilding(next))
        .edit(copy -> copy.lastGenerationId = number);
  }

  /** Replaces the generation that has the same id. */
  public ClusterMetadata with(ForestGeneration changed) {
    checkArgument(
        forests.generation(changed.id()).isPresent(), "no forest has generation %s", changed.id());
    var all = new TreeMap<>(forests.byView());
    all.replaceAll((_, forest) -> forest.with(changed));
    return edit(copy -> copy.forests = all);
  }

  public ClusterMetadata withJobs(List<JobRecord> all) {
    return withJobs(all, jobs.retired());
  }

  private ClusterMetadata withJobs(List<JobRecord> all, int retired) {
    return edit(
        copy -> {
          copy.jobs = List.copyOf(all);
          copy.retiredJobs = retired;
        });
  }

  /** Replaces the job that has the same number, or adds the next one. */
  public ClusterMetadata with(JobRecord job) {
    var all = new ArrayList<>(jobs.all());
    if (job.number() > jobs.placed()) {
      all.add(job);
    } else {
      all.replaceAll(known -> known.number() == job.number() ? job : known);
    }
    return withJobs(all);
  }

  public ClusterMetadata withPolicies(Map<String, StoredPolicy> all) {
    return edit(copy -> copy.policies = all);
  }

  public ClusterMetadata withFailedTaggings(List<Integer> numbers) {
    return withFailedTaggings(numbers, jobs.retiredFailures());
  }

  public ClusterMetadata withFailedTaggings(List<Integer> numbers, List<JobRecord> retired) {
    return edit(
        copy -> {
          copy.failedTaggings = List.copyOf(numbers);
          copy.retiredFailures =
              retired.stream().filter(job -> numbers.contains(job.number())).toList();
        });
  }

  public ClusterMetadata withInheritedZones(@Nullable Map<String, ZoneOffsets> zones) {
    return edit(copy -> copy.inheritedZones = zones);
  }

  public ClusterMetadata withInheritedJobs(int jobs) {
    return edit(copy -> copy.inheritedJobs = jobs);
  }

  public ClusterMetadata withRestore(StoredRestore next) {
    return edit(copy -> copy.restore = next);
  }

  /** Refuses questions and jobs while they would see only part of a backup's links. */
  public void requireRestoredLinks() {
    if (restore != null && restore.lacksLinks()) {
      throw Refusal.unavailable(restore.warning());
    }
  }

  /** A backup may have fields with which a node of the earlier release would not start. */
  public void requireFinalizedForRestore() {
    if (featureLevel < FeatureLevels.FOURTH) {
      throw new Refusal(
          Code.CONFLICT,
          "A restore can begin once the upgrade is finalized: run \"ringstream upgrade finalize\".");
    }
  }

  /** A backup of a half-restored cluster would pass for a whole one. */
  public void requireNoUnfinishedRestore() {
    if (restore != null && restore.state() != Restore.State.DONE) {
      throw Refusal.unavailable(restore.warning());
    }
  }

  /** Gives up the main forest. Its id changes, so that the nodes delete its files. */
  public ClusterMetadata withDiscardedForest() {
    ClusterMetadata next = building(forests.serving().jobsThrough());
    ForestGeneration empty = Objects.requireNonNull(next.forests().building());
    return next.withGenerations(empty.restartedFrom(empty.base()), null);
  }

  public ClusterMetadata withMigration(Migration next) {
    return edit(copy -> copy.migration = next);
  }

  /** How many of the first jobs only the migration applies to stored links. */
  public int migratedJobs() {
    return inheritance.migration().hasBegun() ? inheritance.migration().jobs() : jobs.ended();
  }

  /** The position before which those jobs could touch that shard's links. */
  public long migratedEnd(int shard) {
    if (!inheritance.migration().hasBegun()) {
      return jobs.lastDone(jobs.ended()).map(job -> job.end(shard)).orElse(0L);
    }
    return shard < inheritance.migration().ends().size()
        ? inheritance.migration().ends().get(shard)
        : 0;
  }

  public ClusterMetadata withCertificates(NodeCertificates known) {
    return edit(copy -> copy.certificates = known);
  }

  public ClusterMetadata withClockJumps(List<ClockJump> jumps) {
    return edit(copy -> copy.clockJumps = jumps);
  }

  public ClusterMetadata withUpgradedMillis(long millis) {
    return edit(copy -> copy.upgradedMillis = millis);
  }

  public ClusterMetadata withAccessTokens(AccessTokens tokens) {
    return edit(copy -> copy.accessTokens = tokens);
  }

  public ClusterMetadata withSignOn(SignOnState next) {
    return edit(copy -> copy.signOn = next);
  }

  public ClusterMetadata withKnownTags(List<String> all) {
    return edit(copy -> copy.knownTags = all);
  }

  public ClusterMetadata withHolds(Map<String, StoredHold> all) {
    return edit(copy -> copy.holds = all);
  }

  public ClusterMetadata withIngestFiles(Map<String, IngestFile> all) {
    return edit(copy -> copy.ingestFiles = all);
  }

  public ClusterMetadata withBackups(BackupCatalog catalog) {
    return edit(copy -> copy.backups = catalog);
  }

  public ClusterMetadata withExports(List<StoredExport> all) {
    return edit(copy -> copy.exports = List.copyOf(all));
  }

  /** Replaces the export that has the same id. */
  public ClusterMetadata with(StoredExport changed) {
    long build = changed.attempt() == null ? 0 : changed.begun().build();
    return withExports(
            forests.exports().stream()
                .map(it -> it.id().equals(changed.id()) ? changed : it)
                .toList())
        .edit(copy -> copy.lastGenerationId = Math.max(copy.lastGenerationId, build));
  }

  public ClusterMetadata withRealms(Map<String, StoredRealm> all) {
    return edit(copy -> copy.realms = all);
  }

  public ClusterMetadata withSlow(List<SlowNode> lagging) {
    return edit(copy -> copy.slow = List.copyOf(lagging));
  }

  public ClusterMetadata withBusy(List<BusyNode> marked) {
    return edit(copy -> copy.busy = List.copyOf(marked));
  }

  public ClusterMetadata withStopping(List<Integer> nodes) {
    return edit(copy -> copy.stopping = nodes);
  }

  public ClusterMetadata withZones(Zones stated) {
    return edit(copy -> copy.zones = stated);
  }

  private ClusterMetadata edit(Consumer<MetadataBuilder> change) {
    var copy = new MetadataBuilder(this);
    change.accept(copy);
    return copy.build();
  }
}
