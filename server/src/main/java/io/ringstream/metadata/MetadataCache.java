package io.ringstream.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.os.PageCache;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caches the newest metadata that this node knows. A version is written to disk before anything
 * acts on it, so the node's files are never ahead of the metadata that it restarts with. The
 * exception is a version that only changes {@linkplain MetadataChange.StagesInMemory what a restart
 * loses anyway}. Any thread may read it, and one thread, its owner, changes it.
 */
public final class MetadataCache {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);
  public static final int MAGIC = 0x5253504c; // RSPL
  private static final long LOOK_AGAIN_MILLIS = 10;

  private final Path file;
  private final MetadataTurns turns;
  private final ClusterId clusterId;
  private final JobAndAuditArchive archive;
  private final AuditMark auditMark;
  private final List<Consumer<ClusterMetadata>> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable ClusterMetadata metadata;
  private volatile Readiness readiness = Readiness.of(Set.of());

  /** The jobs that have ended. Partial updates bring them ahead of the metadata. */
  private volatile List<JobRecord> ended = List.of();

  private boolean doubtsOwnJobs;
  private long source = MetadataNews.NO_SOURCE;

  /** A cache whose owner waits for the disk. */
  public MetadataCache(Path file) {
    this(file, Runnable::run, Runnable::run);
  }

  /** The writer goes first, because a new ring epoch waits for every node to store it. */
  public static MetadataCache onLoops(Path file, EventLoop owner, EventLoop writer) {
    writer.execute(writer::goFirst);
    return new MetadataCache(file, owner, writer);
  }

  private MetadataCache(Path file, Executor owner, Executor writer) {
    this.file = file;
    this.turns = new MetadataTurns(owner, writer);
    this.clusterId = new ClusterId(file.resolveSibling(ClusterId.FILE));
    this.archive = new JobAndAuditArchive(file.resolveSibling("history"));
    this.auditMark = new AuditMark(file.resolveSibling(AuditMark.FILE));
    if (Files.exists(file)) {
      try {
        ClusterMetadata saved = read(file);
        if (!clusterId.bindTo(saved)) {
          throw new CorruptFileException(file, "it is another cluster's");
        }
        ended = endedIn(saved);
        metadata = saved;
      } catch (CorruptFileException damage) {
        LOG.warn("{}; the controller will send the metadata again", damage.getMessage());
      }
    }
  }

  /** Reads a node's stored metadata, and changes nothing. */
  public static ClusterMetadata read(Path file) throws CorruptFileException {
    return CborCodec.decodeStored(ChecksummedFile.readIntact(file, MAGIC), ClusterMetadata.class);
  }

  /** See {@link ClusterId}. */
  public long clusterId() {
    return clusterId.get();
  }

  /** Null until a new or wiped node has heard from the cluster. */
  public @Nullable ClusterMetadata latest() {
    return metadata;
  }

  /** That of {@link #latest}, or 0. */
  public long version() {
    ClusterMetadata known = metadata;
    return known == null ? 0 : known.version();
  }

  /** The metadata, or a refusal if this node has none as new as {@code version} yet. */
  public ClusterMetadata atLeast(long version) {
    ClusterMetadata known = metadata;
    if (known == null || known.version() < version) {
      throw RpcException.declined("this node has yet to hear from the controller");
    }
    return known;
  }

  /** The same, but it first waits until that time of {@code loop} for a heartbeat to bring it. */
  public CompletableFuture<ClusterMetadata> await(
      long version, EventLoop loop, long deadlineMillis) {
    ClusterMetadata known = metadata;
    if (known != null && known.version() >= version) {
      return completedFuture(known);
    }
    return loop.nowMillis() >= deadlineMillis
        ? failedFuture(
            Refusal.unavailable("This node has yet to hear from the controller. Send it again."))
        : loop.pause(LOOK_AGAIN_MILLIS).thenCompose(_ -> await(version, loop, deadlineMillis));
  }

  /** The metadata, or a refusal if this node has yet to hear of that epoch of the shard. */
  public ClusterMetadata inEpoch(int shard, int epoch) {
    ClusterMetadata known = metadata();
    if (known.placements().placement(shard).epoch().number() < epoch) {
      throw RpcException.declined("this node has yet to hear of the shard's new epoch");
    }
    return known;
  }

  public ClusterMetadata metadata() {
    return atLeast(0);
  }

  /** See {@link ClusterMetadata#requireRestoredLinks}. */
  public void requireRestoredLinks() {
    Optional.ofNullable(metadata).ifPresent(ClusterMetadata::requireRestoredLinks);
  }

  /** The settled jobs, among them those that the metadata no longer has, and the audit log. */
  public JobAndAuditArchive archive() {
    return archive;
  }

  public AuditMark auditMark() {
    return auditMark;
  }

  /** How many jobs an update for this node may leave out. */
  public int endedJobs() {
    List<JobRecord> known = ended;
    return known.isEmpty() ? 0 : known.getLast().number();
  }

  /** The members that were up and caught up, when the controller last said. */
  public Set<Integer> ready() {
    return readiness.ready();
  }

  public Readiness readiness() {
    return readiness;
  }

  /**
   * The members of that group that are fit to lead it: those that are ready in it and not slow. A
   * spared node is fit to lead a shard only if no other is.
   */
  public List<Integer> fitToLead(int group) {
    ClusterMetadata known = metadata();
    List<Integer> able =
        known.placements().placement(group).target().stream()
            .filter(node -> readiness.isReadyIn(group, node) && !known.membership().isSlow(node))
            .toList();
    return group == ClusterMetadata.CONTROLLER_GROUP ? able : known.unsparedIfAny(able);
  }

  /**
   * Gives {@code listener} the metadata, on {@code loop}: now if there is one, and after each
   * change.
   */
  public void watch(EventLoop loop, Consumer<ClusterMetadata> listener) {
    watchInline(_ -> loop.execute(() -> listener.accept(metadata())));
  }

  /** The same on the caller's thread, and then on the owner. It must return at once. */
  public void watchInline(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
    ClusterMetadata known = metadata;
    if (known != null) {
      listener.accept(known);
    }
  }

  /**
   * Like {@link #adopt}, for what another node passes on. The controller may have lost that
   * history, and a folder that knows a lost job's end can never join. So such news waits for the
   * controller, unless this node may need it to reach the controller.
   *
   * @param acceptsLoss all news then waits, or the node would copy the lost history's forest. News
   *     of other nodes waits only if it has a later job.
   */
  public void adoptFromPeer(MetadataUpdate revision, boolean acceptsLoss) {
    ClusterMetadata known = metadata;
    ClusterMetadata offered = revision.metadata();
    boolean hasNoLaterJob = known != null && offered.jobs().ended() <= known.jobs().ended();
    boolean isNeeded =
        known == null || (!hasSameNodes(known, offered) && (hasNoLaterJob || !acceptsLoss));
    // A node without a controller keeps asking, so offers would pile up behind a slow disk.
    if (!turns.isWriting() && (isNeeded || (hasNoLaterJob && !acceptsLoss))) {
      adopt(revision);
    }
  }

  /** See {@link MetadataNews#source}. Only the owner may call this. */
  public long source() {
    return source;
  }

  /** Only the owner may call this. The result completes there, once the update has had its turn. */
  public CompletableFuture<Done> adopt(MetadataUpdate revision) {
    return adopt(revision, MetadataNews.NO_SOURCE);
  }

  /** The same for what the controller sends from feature level 3 on. */
  public CompletableFuture<Done> adopt(MetadataNews news) {
    if (news.isWhole()) {
      return adopt(news.update(), news.source());
    }
    turns.add(() -> takeChanges(news));
    return turns.end();
  }

  private CompletableFuture<Done> adopt(MetadataUpdate revision, long itsSource) {
    turns.add(
        () -> {
          if (clusterId.get() == Rpc.NO_CLUSTER) {
            turns.write(() -> clusterId.bindTo(revision.metadata()), () -> {});
          }
        });
    turns.add(() -> takeWhole(revision, itsSource));
    return turns.end();
  }

  private void takeChanges(MetadataNews news) {
    ClusterMetadata known = metadata();
    if (news.source() != source || news.from() != known.version()) {
      return;
    }
    List<MetadataChange> changes = news.changes();
    ClusterMetadata next = MetadataChanges.apply(changes, known).withVersion(news.version());
    if (changes.stream().allMatch(MetadataChange.StagesInMemory.class::isInstance)) {
      publish(next, source);
    } else if (mayFollow(next, known)) {
      store(next, source);
    } else {
      source = MetadataNews.NO_SOURCE;
    }
  }

  private void takeWhole(MetadataUpdate revision, long itsSource) {
    ClusterMetadata known = metadata;
    if ((known != null && !mayFollow(revision.metadata(), known))
        || !clusterId.bindTo(revision.metadata())) {
      return;
    }
    boolean followsALoss =
        known != null && AcceptedLosses.lieBetween(known.version(), revision.metadata().version());
    if (followsALoss && !doubtsOwnJobs) {
      // The cluster may have other jobs under the numbers that an update leaves out.
      doubtsOwnJobs = true;
      ended = List.of();
      source = MetadataNews.NO_SOURCE;
    } else if (!followsALoss && doubtsOwnJobs) {
      return;
    }
    ClusterMetadata next = revision.applyTo(ended).orElse(null);
    if (next == null) {
      // Partial updates for a newer metadata version have arrived in between. The next request
      // starts from this node's own version.
      ended = known == null || followsALoss ? List.of() : endedIn(known);
    } else if (revision.partial()) {
      ended = next.jobs().all().getLast().number() > endedJobs() ? next.jobs().all() : ended;
    } else {
      if (known != null && followsALoss) {
        requireNoForgottenJob(known, next);
      }
      doubtsOwnJobs = false;
      store(next, itsSource);
    }
  }

  private void store(ClusterMetadata next, long itsSource) {
    turns.write(
        () -> write(next),
        () -> {
          ended = endedIn(next);
          publish(next, itsSource);
        });
  }

  private void publish(ClusterMetadata next, long itsSource) {
    source = itsSource;
    metadata = next;
    listeners.forEach(listener -> listener.accept(next));
  }

  private void write(ClusterMetadata version) {
    ChecksummedFile.write(file, MAGIC, CborCodec.encode(version));
  }

  /** Writes the metadata's file again if it is damaged. Only the owner may call this. */
  public void scrub() {
    if (metadata != null && !turns.isWriting()) {
      turns.add(() -> turns.write(this::repairFile, () -> {}));
    }
  }

  private void repairFile() {
    try {
      PageCache.evict(file);
      ChecksummedFile.read(file, MAGIC);
    } catch (CorruptFileException | UncheckedIOException damage) {
      LOG.warn("{}; it is written again", damage.getMessage());
      write(metadata());
    }
  }

  public void noteReady(Readiness members) {
    readiness = members;
  }

  /**
   * The controller never goes back to one member. Such metadata comes from a disk from before the
   * cluster grew, however high its version is.
   */
  private static boolean mayFollow(ClusterMetadata next, ClusterMetadata known) {
    boolean hasGrown =
        known.placements().control().isAtRest()
            && known.placements().control().members().size() > 1;
    return next.version() > known.version()
        && !(hasGrown && next.placements().control().holders().size() == 1);
  }

  private static boolean hasSameNodes(ClusterMetadata one, ClusterMetadata other) {
    return one.membership().members().equals(other.membership().members())
        && one.placements().control().equals(other.placements().control())
        && Objects.equals(one.membership().certificates(), other.membership().certificates());
  }

  /** The replicas have purged that job, and would skip the next one that gets its number. */
  private void requireNoForgottenJob(ClusterMetadata known, ClusterMetadata next) {
    Optional<JobRecord> forgotten = AcceptedLosses.forgottenJob(known, next);
    if (forgotten.isPresent()) {
      throw new StartupException(
          "The folder %s has the outcome of the job %s, which the cluster forgot when it went on from older disks, so it would give wrong answers. Keep the folder, and give this node an empty one. If no other node has its shards, restore a backup."
              .formatted(file.getParent(), forgotten.get().spec().id()));
    }
  }

  private static List<JobRecord> endedIn(ClusterMetadata metadata) {
    return metadata.jobs().between(0, metadata.jobs().ended());
  }
}
