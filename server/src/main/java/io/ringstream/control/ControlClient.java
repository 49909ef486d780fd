package io.ringstream.control;

import io.ringstream.config.Member;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlMessages.AskPlan;
import io.ringstream.control.ControlMessages.Heartbeat;
import io.ringstream.net.Endpoint;
import io.ringstream.net.LeaderSearch;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Placement;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Revision;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's line to control's leader. It sends the heartbeats, and keeps the briefing current. */
public final class ControlClient {
  private static final Logger LOG = LoggerFactory.getLogger(ControlClient.class);
  private static final long HEARTBEAT_PATIENCE_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 50;
  private static final long USUAL_SEARCH_MILLIS = 30_000;
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  private final NodeConfig config;
  private final Endpoint endpoint;
  private final Briefing briefing;
  private final LeaderSearch search;
  private final long sinceMillis;
  private long confirmedVersion = UNCONFIRMED;
  private boolean confirming;
  private boolean toldOfSearch;
  private int outsider;
  private int informant;
  private volatile boolean inTouch;
  private volatile OptionalLong briefedAtMillis = OptionalLong.empty();

  public ControlClient(NodeConfig config, Endpoint endpoint, Briefing briefing) {
    this.config = config;
    this.endpoint = endpoint;
    this.briefing = briefing;
    this.sinceMillis = endpoint.loop().nowMillis();
    this.search = new LeaderSearch(endpoint, this::candidates);
    briefing.watch(endpoint.loop(), plan -> endpoint.peers().meet(plan.members()));
  }

  /** Any thread may call. The future completes on the main loop. */
  public <R> CompletableFuture<R> call(Request<R> request, long patienceMillis) {
    return endpoint.loop().submit(() -> search.call(request, patienceMillis));
  }

  public void startHeartbeats(Supplier<Vitals> vitals) {
    endpoint.loop().execute(() -> beat(vitals));
  }

  /** Whether the last heartbeat was answered. Any thread may call. */
  public boolean isInTouch() {
    return inTouch;
  }

  /** What an operator should do for a node that is not in touch. Any thread may call. */
  public String whyOutOfTouch() {
    return briefing.latest() == null
        ? "This node knows of no cluster yet: start all the nodes in its members setting, or, if the cluster exists, list a living member there and restart this one."
        : "This node is out of touch with control, which needs most of its members up. After a restart it needs one more: four of five, three of four, or all three of three. If one too many is gone for good, see the trust-disk setting.";
  }

  /** When, by the main loop's clock, the briefing was last known to be the leader's own plan. */
  public OptionalLong briefedAtMillis() {
    return briefedAtMillis;
  }

  /**
   * Whether that plan is recent enough to delete a replica by. A node that has lost its plan file
   * may be given an old plan by a peer or a deposed leader, in which a replica that it has since
   * received is not its own. So once in each run it asks a quorum for the current version; until
   * the reply has come, the answer is false. Only the main loop may call.
   */
  public boolean isConfirmed(Plan plan) {
    if (confirmedVersion == UNCONFIRMED && !confirming) {
      confirming = true;
      endpoint
          .loop()
          .when(
              call(new ControlMessages.Read(), HEARTBEAT_PATIENCE_MILLIS),
              present -> confirmedVersion = present.planVersion(),
              _ -> confirming = false);
    }
    return plan.version() >= confirmedVersion;
  }

  int leader() {
    return search.likely();
  }

  private void beat(Supplier<Vitals> vitals) {
    var beat = new Heartbeat(config.self(), briefing.settledOrders(), vitals.get());
    long sentMillis = endpoint.loop().nowMillis();

    endpoint
        .loop()
        .when(
            search.call(beat, HEARTBEAT_PATIENCE_MILLIS),
            news -> {
              Revision revision = news.revision();
              briefing.noteReady(news.ready());
              Optional.ofNullable(revision).ifPresent(briefing::adopt);
              if (revision == null || !revision.partial()) {
                inTouch = true;
                briefedAtMillis = OptionalLong.of(sentMillis);
              }
              // The next report is made after this loop has taken up the new plan.
              endpoint.loop().execute(() -> beat(vitals));
            },
            _ -> {
              inTouch = false;
              askAround();
              tellOfLongSearch();
              endpoint.loop().after(RETRY_MILLIS, () -> beat(vitals));
            });
  }

  /** Founders wait for each other, so this need not be trouble; but it may never end by itself. */
  private void tellOfLongSearch() {
    if (!toldOfSearch
        && briefing.latest() == null
        && endpoint.loop().nowMillis() - sinceMillis > USUAL_SEARCH_MILLIS) {
      toldOfSearch = true;
      LOG.info(whyOutOfTouch());
    }
  }

  /** Control may be on nodes that this one has never heard of. Any member's plan says where. */
  private void askAround() {
    Plan plan = briefing.latest();
    List<Member> known =
        Stream.concat(
                config.members().stream(), plan == null ? Stream.empty() : plan.members().stream())
            .filter(member -> member.id() != config.id())
            .toList();
    if (!known.isEmpty()) {
      int member = known.get(Math.floorMod(informant++, known.size())).id();
      var ask = new AskPlan(plan == null ? 0 : plan.version(), briefing.settledOrders());
      endpoint
          .loop()
          .when(
              endpoint.call(member, ask, HEARTBEAT_PATIENCE_MILLIS),
              hearsay -> Optional.ofNullable(hearsay.revision()).ifPresent(briefing::adopt),
              _ -> {});
    }
  }

  /**
   * Control may have moved while this node was away, so one other member is always worth asking.
   */
  private List<Integer> candidates() {
    Plan plan = briefing.latest();
    List<Member> members = plan == null ? config.members() : plan.members();
    Placement control = plan == null ? Plan.foundingPlacement(members, 0) : plan.control();
    int other =
        members
            .get(Math.floorMod(outsider++ / (control.holders().size() + 1), members.size()))
            .id();
    return Stream.concat(control.holders().stream(), Stream.of(other)).toList();
  }
}
