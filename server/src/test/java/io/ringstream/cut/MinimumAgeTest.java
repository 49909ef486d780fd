package io.ringstream.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.api.Policy;
import io.ringstream.api.Status;
import io.ringstream.config.Configs;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.link.Chunks;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.Wire;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.StandingPolicy;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.LinkPredicate;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A disk that is too full, under an aging policy that keeps half and has the default minimum age.
 */
class MinimumAgeTest {
  private static final Instant NOW = Instant.parse("2026-05-05T05:05:05Z");

  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private final List<Link> stored = new ArrayList<>();
  @TempDir private Path data;

  @Test
  void aCutSparesLinksThatAreRecentByEitherTime() {
    store(100, "history", 20, 20);
    store(10, "this week", 6, 6);
    store(400, "backdated flood", 30, 0);
    store(10, "postdated", 1, 9);

    run();

    Formula drop = peers.waiting(Place.class).getFirst().terms().formula();
    assertThat(matching(drop)).hasSize(100).allMatch(link -> link.sensor().equals("history"));
  }

  @Test
  void whereAFloodLeavesTooLittleToDropNothingIsDroppedAndItWarns() {
    store(100, "history", 20, 20);
    store(3_000, "flood", 30, 0);

    PolicyRunner runner = run();

    assertThat(peers.waiting(Place.class)).isEmpty();
    assertThat(runner.warnings()).singleElement().asString().contains("100 of 3,100 links");
  }

  @Test
  void aPolicyThatVersion01StoredGetsTheDefault() {
    byte[] old =
        Wire.encode(
            List.of("Aging", Map.of("threshold", 0.8, "keep", 0.5, "exceptTags", List.of())));

    assertThat(Wire.decode(old, Policy.class))
        .isEqualTo(new Policy.Aging(0.8, 0.5, List.of(), 604_800L));
  }

  private void store(int links, String sensor, int daysOld, int daysSinceArrival) {
    for (int i = 0; i < links; i++) {
      Instant time = NOW.minus(Duration.ofDays(daysOld)).minusSeconds(i);
      Instant received = NOW.minus(Duration.ofDays(daysSinceArrival));
      stored.add(new Link("a", "b", time, sensor, List.of(), "", "token", received));
    }
  }

  private List<Link> matching(Formula formula) {
    return LinkPredicate.of(formula).matches(Chunks.of(stored)).stream()
        .mapToObj(stored::get)
        .toList();
  }

  /** Starts the policy, and answers its survey from the stored links. */
  private PolicyRunner run() {
    var policy = new StandingPolicy(new Policy.Aging(0.8, 0.5, List.of()), "desk", 0, 0);
    Plan plan = Plans.founding(1).withPolicies(Map.of("aging", policy));
    Briefing briefing = Plans.briefing(data, plan);
    NodeConfig config = Configs.of("c", 0, Plans.members(1), data, Duration.ZERO, Duration.ZERO);
    var endpoint = new Endpoint(peers, loop);
    InstantSource calendar = InstantSource.fixed(NOW);
    var desk =
        new OrderDesk(
            endpoint, loop, briefing, new ControlClient(config, endpoint, briefing), calendar);
    var runner =
        new PolicyRunner(
            loop, briefing, desk, () -> completedFuture(fullDisk()), calendar, () -> true);
    loop.runFor(0);
    peers.reply(Read.class, _ -> true, new Present(9, new long[] {stored.size()}, 1));
    loop.runFor(0);
    long[] times =
        matching(peers.waiting(Survey.class).getFirst().formula()).stream()
            .mapToLong(link -> link.time().toEpochMilli())
            .toArray();
    peers.reply(
        Survey.class,
        _ -> true,
        new Surveyed(times.length, stored.size() - times.length, true, times));
    loop.runFor(0);
    return runner;
  }

  private Status fullDisk() {
    var node = new Status.Node(0, "url", true, true, true, 0.95, false, null, Status.Delays.NONE);
    return new Status(
        true, 0, 0, 9, stored.size(), 0, false, List.of(), List.of(node), List.of(), List.of());
  }
}
