package io.ringstream.controller.client;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataNews;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.loop.LeaderClient;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's client of the active controller. It sends the heartbeats, and keeps the metadata cache
 * current.
 */
public final class ControllerClient {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerClient.class);
  private static final long HEARTBEAT_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 50;
  private static final long USUAL_SEARCH_MILLIS = 30_000;
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  private final NodeConfig config;
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final LeaderClient search;
  private final GatheredCalls gathered;
  private final PeerAddresses addresses;
  private final MetadataOffers offers;
  private final Witness witness;
  private final OlderDisksWarning olderDisks;
  private final long sinceMillis;

  /** The members that have failed to answer since the controller last did. */
  private final Set<Integer> silentMembers = new ConcurrentSkipListSet<>();

  private long confirmedVersion = UNCONFIRMED;
  private boolean confirming;
  private boolean toldOfSearch;
  private boolean invited;
  private int outsider;
  private int nextMetadataSource;
  private volatile boolean controllerReachable;
  private volatile boolean stopping;
  private volatile OptionalLong lastMetadataAtMillis = OptionalLong.empty();

  public ControllerClient(NodeConfig config, LoopRpc endpoint, MetadataCache metadataCache) {
    this.config = config;
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.offers = new MetadataOffers(config.members().size() - 1);
    this.witness = new Witness(config, metadataCache);
    this.olderDisks = new OlderDisksWarning(endpoint);
    this.sinceMillis = endpoint.loop().nowMillis();
    this.search = new LeaderClient(endpoint, this::candidates);
    this.gathered = new GatheredCalls(endpoint, metadataCache, search);
    this.addresses = new PeerAddresses(endpoint, config.self(), config.members());
    metadataCache.watch(endpoint.loop(), addresses::adopt);
  }

  /** Any thread may call. The future completes on the main loop. */
  public <R> CompletableFuture<R> call(RpcRequest<R> request, long timeoutMillis) {
    return endpoint.loop().submit(() -> search.call(request, timeoutMillis));
  }

  /** Like {@link #call}, but through a gatherer in a large cluster. */
  public CompletableFuture<ShardProgressResponse> report(
      ReportShardProgress report, long timeoutMillis) {
    return endpoint.loop().submit(() -> gathered.report(report, timeoutMillis));
  }

  public void startHeartbeats(Supplier<NodeReport> nodeReport, ClusterClock clock) {
    endpoint.loop().execute(() -> beat(nodeReport, clock));
  }

  /** From now on, heartbeats say that this node is about to stop. Any thread may call. */
  public void announceStop() {
    stopping = true;
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Whether the last heartbeat was answered. Any thread may call. */
  public boolean isControllerReachable() {
    return controllerReachable;
  }

  /** The cluster's, as far as this node knows, or 0. Any thread may call. */
  public int featureLevel() {
    ClusterMetadata metadata = metadataCache.latest();
    return metadata == null ? 0 : metadata.featureLevel();
  }

  /**
   * Whether this node knows that it has been removed. That is final, so it copies no later
   * metadata. Any thread may call.
   */
  public boolean isRemoved() {
    ClusterMetadata metadata = metadataCache.latest();
    return metadata != null && metadata.membership().removed().contains(config.id());
  }

  /**
   * Tells an operator why this node cannot reach the controller, and what to do. Any thread may
   * call.
   */
  private String whyControllerUnreachable() {
    ClusterMetadata metadata = metadataCache.latest();
    if (isRemoved()) {
      return metadataCache.metadata().membership().whyOutside(config.id());
    }
    Optional<String> objection = olderDisks.sentence();
    if (objection.isPresent()) {
      return objection.get();
    }
    if (metadata != null && metadata.membership().hasMoved(config.self())) {
      return "This node has a new address, and cannot reach the controller: start the other nodes, and if they have moved too, correct their entries in its members setting and restart it.";
    }
    if (metadata != null
        && metadata.placements().control().members().equals(List.of(config.id()))
        && config.members().size() > 1) {
      return "This node cannot reach the controller. It was its only member, and after a restart it waits for the other nodes in its members setting, in case they have joined since: start them, or see the trust-disk setting if they never joined.";
    }
    return metadata == null
        ? "This node knows of no cluster yet: start all the nodes in its members setting, or, if the cluster exists, list a living member there and restart this one. A new cluster also needs the file new-cluster in each data folder."
        : "This node cannot reach the controller, which needs most of its members up. After a restart it needs one more: four of five, three of four, or all three of three. If one too many is gone for good, or folders were copied, see the trust-disk setting.";
  }

  /** The status's warnings while the controller cannot be reached. Any thread may call. */
  public List<String> unreachableWarnings() {
    Stream<String> silent =
        silentMembers.stream()
            .filter(member -> member != config.id())
            .map(
                "Node %d does not answer this node: start it again, or repair the network."
                    ::formatted);
    return Stream.concat(
            Stream.of(whyControllerUnreachable()), isRemoved() ? Stream.empty() : silent)
        .toList();
  }

  /**
   * When, by the main loop's clock, the metadata cache was last known to be the leader's own
   * metadata.
   */
  public OptionalLong lastMetadataAtMillis() {
    return lastMetadataAtMillis;
  }

  /**
   * Whether that metadata is recent enough to justify deleting a replica. A node that has lost its
   * metadata file may be given an old metadata version by a peer or a deposed leader, in which a
   * replica that it has since received is not its own. So once in each run it asks a quorum for the
   * current version; until the reply has come, the answer is false. Only the main loop may call.
   */
  public boolean isConfirmed(ClusterMetadata metadata) {
    if (confirmedVersion == UNCONFIRMED && !confirming) {
      confirming = true;
      endpoint
          .loop()
          .when(
              call(new ControllerMessages.ReadWatermark(), HEARTBEAT_TIMEOUT_MILLIS),
              present -> confirmedVersion = present.metadataVersion(),
              _ -> confirming = false);
    }
    return metadata.version() >= confirmedVersion
        || metadata.membership().removed().contains(config.id());
  }

  /** Notes a peer that calls this node, and that this node cannot call. Any thread may call. */
  public void cannotCall(NodeAddress caller) {
    endpoint.loop().execute(() -> addresses.cannotCall(caller, controllerReachable));
  }

  /** Asks a member for newer metadata, and adopts that. Only the main loop may call. */
  public CompletableFuture<MetadataResponse> askForMetadata(int member, long timeoutMillis) {
    ClusterMetadata known = metadataCache.latest();
    var ask =
        new GetMetadata(
            config.id(), known == null ? 0 : known.version(), metadataCache.endedJobs());
    CompletableFuture<MetadataResponse> reply = endpoint.call(member, ask, timeoutMillis);
    endpoint
        .loop()
        .when(
            reply,
            response -> {
              silentMembers.remove(member);
              if (metadataCache.clusterId() != Rpc.NO_CLUSTER
                  || (member != config.id()
                      && offers.accepts(member, response, endpoint.loop().nowMillis()))) {
                Optional.ofNullable(response.revision())
                    .ifPresent(
                        offered -> metadataCache.adoptFromPeer(offered, config.acceptsLoss()));
              }
            },
            failure -> {
              if (failure instanceof Refusal) {
                silentMembers.remove(member);
              } else {
                silentMembers.add(member);
              }
            });
    return reply;
  }

  /**
   * A node without metadata asks a member that has called it, and one without a controller learns
   * whether that member has moved. Only the main loop may call.
   */
  public void invitedBy(NodeAddress caller) {
    // The members in the settings are asked anyway.
    if (metadataCache.latest() == null
        && config.members().stream().noneMatch(listed -> listed.id() == caller.id())) {
      invited = true;
      endpoint.peers().meet(List.of(caller));
      askForMetadata(caller.id(), HEARTBEAT_TIMEOUT_MILLIS);
    } else if (!controllerReachable) {
      addresses.calledBy(caller, () -> cannotCall(caller));
    }
  }

  /** Whether a cluster of this name lives on in a node that the settings do not list. */
  public boolean wasInvited() {
    return invited;
  }

  public Witness witness() {
    return witness;
  }

  /** See {@link LeaderClient#turnTo}. Only the main loop may call. */
  public void turnTo(int leader) {
    search.turnTo(leader);
  }

  public int leader() {
    return search.likely();
  }

  private void beat(Supplier<NodeReport> nodeReport, ClusterClock clock) {
    var beat =
        new Heartbeat(
            config.self(),
            metadataCache.endedJobs(),
            nodeReport.get(),
            clock.reading(),
            isRemoved(),
            witness.testimony(),
            config.zone(),
            stopping,
            metadataCache.source());
    long sentMillis = endpoint.loop().nowMillis();

    endpoint
        .loop()
        .when(
            gathered.heartbeat(beat, HEARTBEAT_TIMEOUT_MILLIS).thenCompose(this::adoptMetadataOf),
            heartbeatResponse -> {
              // A reply that this node reads after a pause has the time at which the pause began.
              if (endpoint.loop().nowMillis() - sentMillis <= 2 * HEARTBEAT_TIMEOUT_MILLIS
                  && ClusterClock.areClose(clock.reading().millis(), beat.clock().millis())) {
                Optional.ofNullable(heartbeatResponse.time()).ifPresent(clock::adopt);
              }
              witness.saw(heartbeatResponse.mark());
              olderDisks.clear();
              silentMembers.clear();
              metadataCache.noteReady(heartbeatResponse.readiness());
              if (metadataCache.version() >= heartbeatResponse.offeredVersion()) {
                controllerReachable = true;
                // Tokens are trusted from here on, and a batch must not come before the time.
                lastMetadataAtMillis =
                    clock.isSet() ? OptionalLong.of(sentMillis) : OptionalLong.empty();
              }
              // The next report is made after this loop has taken up the new metadata.
              endpoint.loop().execute(() -> beat(nodeReport, clock));
            },
            failure -> {
              if (failure instanceof Refusal twin && twin.code() == Code.CONFLICT) {
                throw FatalExit.refusing(String.valueOf(twin.getMessage()));
              }
              controllerReachable = false;
              if (failure instanceof Refusal goneBack) {
                // The other nodes may have metadata of the wrong history, so they are not asked.
                olderDisks.raise(String.valueOf(goneBack.getMessage()));
              } else {
                searchFurther();
              }
              endpoint.loop().after(RETRY_MILLIS, () -> beat(nodeReport, clock));
            });
  }

  private CompletableFuture<HeartbeatResponse> adoptMetadataOf(HeartbeatResponse response) {
    MetadataNews news = response.news();
    MetadataUpdate revision = response.revision();
    if (news == null && revision == null) {
      return CompletableFuture.completedFuture(response);
    }
    return endpoint
        .loop()
        .submit(
            () ->
                news != null
                    ? metadataCache.adopt(news)
                    : metadataCache.adopt(requireNonNull(revision)))
        .thenApply(_ -> response);
  }

  private void searchFurther() {
    addresses.trySettings();
    askAround();
    tellOfLongSearch();
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata != null) {
      olderDisks.ask(metadata.placements().control().members());
    }
  }

  /**
   * Founders wait for each other, so a long search need not be a fault; but it may never end
   * without an operator.
   */
  private void tellOfLongSearch() {
    if (!toldOfSearch
        && metadataCache.latest() == null
        && endpoint.loop().nowMillis() - sinceMillis > USUAL_SEARCH_MILLIS) {
      toldOfSearch = true;
      LOG.info(whyControllerUnreachable());
    }
  }

  /**
   * The controller may be on nodes that this one has never heard of. Any member's metadata says
   * where.
   */
  private void askAround() {
    ClusterMetadata metadata = metadataCache.latest();
    List<NodeAddress> known =
        Stream.concat(
                config.members().stream(),
                metadata == null ? Stream.empty() : metadata.membership().members().stream())
            .filter(member -> member.id() != config.id())
            .toList();
    if (!known.isEmpty() && !isRemoved()) {
      int member = known.get(Math.floorMod(nextMetadataSource++, known.size())).id();
      askForMetadata(member, HEARTBEAT_TIMEOUT_MILLIS);
    }
  }

  /**
   * The controller may have moved while this node was away, so one other member is always worth
   * asking.
   */
  private List<Integer> candidates() {
    ClusterMetadata metadata = metadataCache.latest();
    List<NodeAddress> members =
        metadata == null ? config.members() : metadata.membership().members();
    ReplicaPlacement controllerGroup =
        metadata == null
            ? ClusterMetadata.foundingPlacement(members, 0)
            : metadata.placements().control();
    int other =
        members
            .get(Math.floorMod(outsider++ / (controllerGroup.holders().size() + 1), members.size()))
            .id();
    return Stream.concat(controllerGroup.holders().stream(), Stream.of(other)).toList();
  }
}
