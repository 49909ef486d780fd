package io.ringstream.node;

import io.ringstream.access.TokenDesk;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.backup.BackupDesk;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.AuditService;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.AskStatus;
import io.ringstream.control.ControlSeat;
import io.ringstream.control.HistoryFollower;
import io.ringstream.control.MemberDesk;
import io.ringstream.control.Vitals;
import io.ringstream.control.WatchMessages.Watches;
import io.ringstream.control.WatchService;
import io.ringstream.cut.OrderDesk;
import io.ringstream.cut.PolicyRunner;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.forest.Label;
import io.ringstream.metrics.Metric;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loops;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.query.LinkQueryService;
import io.ringstream.query.QueryContexts;
import io.ringstream.question.Inquiry;
import io.ringstream.ring.Ring;
import io.ringstream.service.Cluster;
import io.ringstream.shard.Dispatch;
import io.ringstream.shard.Shards;
import io.ringstream.watch.WatchEnvironment;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node, behind its gateway. Every node has all the parts; the plan says which are at work. */
public final class Node implements Cluster {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long STATUS_PATIENCE_MILLIS = 2_000;

  private final NodeConfig config;
  private final Surroundings world;
  private final long incarnation;
  private final Briefing briefing;
  private final ControlClient control;
  private final ControlSeat seat;
  private final Shards shards;
  private final DirectoryServer directory;
  private final Ring ring;
  private final Dispatch dispatch;
  private final Inquiry inquiry;
  private final LinkQueryService linkQueries;
  private final OrderDesk desk;
  private final TokenDesk tokens;
  private final AuditService audit;
  private final Probes probes;
  private String lastAdvice = "";

  public Node(NodeConfig config, Surroundings world) {
    Loops loops = world.loops();
    var main = new Endpoint(world.peers(), loops.main());
    RandomGenerator random = world.random();
    this.config = config;
    this.world = world;
    this.incarnation = random.nextLong();
    this.briefing = new Briefing(config.data().resolve("plan"));
    this.control = new ControlClient(config, main, briefing);
    this.seat =
        new ControlSeat(
            config,
            incarnation,
            main,
            loops.upkeep(),
            world.logs(),
            briefing,
            control,
            world.calendar(),
            () -> new Label(random.nextLong(), random.nextLong()),
            new WatchEnvironment(new RingGroupLookup(main, briefing), world.webhooks(), random));
    this.shards =
        new Shards(
            config,
            incarnation,
            world.peers(),
            loops,
            world.logs(),
            briefing,
            control,
            world.forest());
    world.counters().gauge(Metric.INDEX_LAG_LINKS, shards::unindexedLinks);
    this.directory =
        new DirectoryServer(config, world.peers(), loops, briefing, world.forest(), world.disk());
    this.ring =
        new Ring(
            config,
            incarnation,
            world.forest().stageCapacity(),
            world.peers(),
            loops,
            briefing,
            control,
            directory,
            world.counters());
    this.dispatch = new Dispatch(main, briefing, new SplittableRandom(random.nextLong()));
    this.inquiry = new Inquiry(main, briefing);
    this.linkQueries =
        new LinkQueryService(
            new QueryContexts(
                new Endpoint(world.peers(), loops.query()),
                loops.compiler(),
                briefing,
                inquiry,
                world.calendar(),
                config.budget().queryBytes()),
            loops.main());
    this.desk = new OrderDesk(main, loops.compiler(), briefing, control, world.calendar());
    var policies =
        new PolicyRunner(
            loops.main(), briefing, desk, this::status, world.calendar(), seat::reigns);
    seat.reportPolicyWarnings(policies::warnings);
    briefing.watch(loops.main(), this::advise);
    this.tokens = new TokenDesk(config, loops.main(), briefing, control, world.calendar());
    this.probes = new Probes(world.machine(), world.peers(), briefing);
    this.audit = new AuditService(loops.main(), loops.scan(), briefing.history(), control);
    new HistoryFollower(
        new Endpoint(world.peers(), loops.upkeep()), briefing, control, config.scrubEvery());
    control.startHeartbeats(this::vitals);
  }

  @Override
  public Links links() {
    return asMember(dispatch);
  }

  @Override
  public Questions questions() {
    return asMember(inquiry);
  }

  @Override
  public LinkQueries linkQueries() {
    return asMember(linkQueries);
  }

  @Override
  public Orders orders() {
    return asMember(desk);
  }

  @Override
  public Nodes nodes() {
    return asMember(new MemberDesk(control));
  }

  @Override
  public Watches watches() {
    return asMember(new WatchService(control, world.loops().feed()));
  }

  @Override
  public Tokens tokens() {
    return tokens;
  }

  @Override
  public Backups backups() {
    return asMember(
        new BackupDesk(
            new Endpoint(world.peers(), world.loops().scan()),
            briefing,
            control,
            dispatch,
            desk,
            world.calendar()));
  }

  @Override
  public CompletableFuture<List<AuditEntry>> audit(long after, int limit) {
    return audit.read(after, limit);
  }

  @Override
  public void auditForbidden(String token, String request) {
    audit.recordForbidden(token, request);
  }

  @Override
  public CompletableFuture<Status> status() {
    return control
        .call(new AskStatus(config.id(), incarnation), STATUS_PATIENCE_MILLIS)
        .exceptionally(
            _ ->
                new Status(
                    false,
                    config.id(),
                    null,
                    0,
                    0,
                    0,
                    false,
                    List.of(control.whyOutOfTouch()),
                    List.of(),
                    List.of(),
                    List.of()));
  }

  @Override
  public boolean isReady() {
    return control.isInTouch() && briefing.ready().contains(config.id());
  }

  @Override
  public boolean isSlow() {
    Plan plan = briefing.latest();
    return plan != null && plan.isSlow(config.id());
  }

  private <T> T asMember(T service) {
    Plan plan = briefing.latest();
    if (plan != null && plan.member(config.id()).isEmpty()) {
      throw Refusal.unavailable(plan.whyOutside(config.id()));
    }
    return service;
  }

  /** Says once what this node's place in the plan asks of the operator. */
  private void advise(Plan plan) {
    String advice = "";
    if (plan.member(config.id()).isEmpty()) {
      advice = plan.whyOutside(config.id());
    } else if (config.members().size() == 1 && plan.members().size() > 1) {
      advice =
          "Add the other nodes to the members setting: if this node lost its disk, it would found a new cluster.";
    }
    if (!advice.isEmpty() && !advice.equals(lastAdvice)) {
      LOG.warn(advice);
    }
    lastAdvice = advice;
  }

  private Vitals vitals() {
    Plan plan = briefing.latest();
    int purgedThrough =
        plan != null && ring.hasOnlyGenerationsOf(plan) && directory.hasOnlyGenerationsOf(plan)
            ? shards.purgedThrough(plan)
            : 0;
    List<Vitals.Copy> copies =
        Stream.concat(seat.vitals().stream(), shards.vitals().stream()).toList();
    return new Vitals(
        incarnation,
        plan == null ? 0 : plan.version(),
        world.disk().get(),
        world.forest().stageCapacity(),
        purgedThrough,
        copies,
        ring.vitals(),
        directory.report(),
        probes.delays());
  }
}
