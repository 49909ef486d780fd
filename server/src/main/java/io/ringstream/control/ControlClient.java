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
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node's line to control's leader. It sends the heartbeats, and keeps the briefing current. */
public final class ControlClient {
  private static final long HEARTBEAT_PATIENCE_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 50;

  private final NodeConfig config;
  private final Endpoint endpoint;
  private final Briefing briefing;
  private final LeaderSearch search;
  private int outsider;
  private int informant;
  private volatile boolean inTouch;
  private volatile OptionalLong briefedAtMillis = OptionalLong.empty();

  public ControlClient(NodeConfig config, Endpoint endpoint, Briefing briefing) {
    this.config = config;
    this.endpoint = endpoint;
    this.briefing = briefing;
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

  /** When, by the main loop's clock, the briefing was last known to be the leader's own plan. */
  public OptionalLong briefedAtMillis() {
    return briefedAtMillis;
  }

  int leader() {
    return search.likely();
  }

  private void beat(Supplier<Vitals> vitals) {
    Plan plan = briefing.latest();
    var beat = new Heartbeat(config.self(), plan == null ? 0 : plan.settledOrders(), vitals.get());
    long sentMillis = endpoint.loop().nowMillis();

    endpoint
        .loop()
        .when(
            search.call(beat, HEARTBEAT_PATIENCE_MILLIS),
            news -> {
              inTouch = true;
              briefing.noteReady(news.ready());
              Optional.ofNullable(news.revision()).ifPresent(briefing::adopt);
              briefedAtMillis = OptionalLong.of(sentMillis);
              beat(vitals);
            },
            _ -> {
              inTouch = false;
              askAround();
              endpoint.loop().after(RETRY_MILLIS, () -> beat(vitals));
            });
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
      var ask = new AskPlan(plan == null ? 0 : plan.version());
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
