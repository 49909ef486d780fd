package io.ringstream.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Policy;
import io.ringstream.api.Status;
import io.ringstream.config.Configs;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.StandingPolicy;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full disk with 100 links, with the times 1 to 100, under a policy that keeps half. */
class PolicyRunnerTest {
  private static final long FAILED_AT_MILLIS = 2_000;

  /** The node that took the policy has a clock that is behind. */
  private static final long SET_AT_MILLIS = 1_000;

  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  @TempDir private Path data;

  @Test
  void afterACutThatLeftTooMuchTheNextKeepsHalfOfThat() {
    run(1, 0);

    assertThat(nextCut()).contains(Instant.ofEpochMilli(75).toString());
  }

  @Test
  void afterFourFailuresItGivesUp() {
    run(4, 0);

    assertThat(peers.waiting(Read.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aPolicyThatIsSetAnewIsNotHeldToTheFailuresOfTheOldOne(int failures) {
    run(failures, failures);

    assertThat(nextCut()).contains(Instant.ofEpochMilli(50).toString());
  }

  @Test
  void linksThatShareOneTimeAreNotAllDroppedForTheSakeOfAFew() {
    long[] mostlyOneTime = LongStream.rangeClosed(1, 100).map(time -> Math.min(time, 6)).toArray();

    assertThat(PolicyRunner.threshold(List.of(new Surveyed(100, 0, true, mostlyOneTime)), 0.1))
        .hasValue(5);
    assertThat(PolicyRunner.threshold(List.of(new Surveyed(100, 0, true, new long[100])), 0.5))
        .isEmpty();
  }

  @Test
  void aPolicyThatIsRefusedRestsForAMinuteBeforeItSurveysAgain() {
    run(0, 0);
    survey(new long[100]);

    loop.runFor(59_000);
    assertThat(peers.waiting(Read.class)).isEmpty();
    loop.runFor(2_000);
    assertThat(peers.waiting(Read.class)).hasSize(1);
  }

  private void run(int failures, int beforeThePolicy) {
    Plan plan = withPolicy(beforeThePolicy);
    for (int number = 1; number <= failures; number++) {
      plan = plan.with(Plans.failedAging(number, FAILED_AT_MILLIS));
    }
    run(plan);
  }

  private static Plan withPolicy(int ordersBefore) {
    var aging = new Policy.Aging(0.8, 0.5, List.of(), 0L);
    var policy = new StandingPolicy(aging, "desk", SET_AT_MILLIS, ordersBefore);
    return Plans.founding(1).withPolicies(Map.of("aging", policy));
  }

  private void run(Plan plan) {
    Briefing briefing = Plans.briefing(data, plan);
    NodeConfig config = Configs.of("c", 0, Plans.members(1), data, Duration.ZERO, Duration.ZERO);
    var endpoint = new Endpoint(peers, loop);
    var control = new ControlClient(config, endpoint, briefing);
    InstantSource calendar = InstantSource.fixed(Instant.ofEpochMilli(2 * FAILED_AT_MILLIS));
    var desk = new OrderDesk(endpoint, loop, briefing, control, calendar);
    new PolicyRunner(loop, briefing, desk, () -> completedFuture(full()), calendar, () -> true);
    loop.runFor(0);
  }

  private String nextCut() {
    survey(LongStream.rangeClosed(1, 100).toArray());
    return peers.waiting(Place.class).getFirst().terms().predicate();
  }

  private void survey(long[] times) {
    peers.reply(Read.class, _ -> true, new Present(9, new long[] {100}, 1));
    loop.runFor(0);
    peers.reply(Survey.class, _ -> true, new Surveyed(100, 0, true, times));
    loop.runFor(0);
  }

  private static Status full() {
    var node = new Status.Node(0, "url", true, true, true, 0.95, false, null, Status.Delays.NONE);
    return new Status(true, 0, 0, 9, 100, 0, false, List.of(), List.of(node), List.of(), List.of());
  }
}
