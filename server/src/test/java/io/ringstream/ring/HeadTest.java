package io.ringstream.ring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.config.Configs;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.control.ControlMessages.Poll;
import io.ringstream.control.ControlMessages.Role;
import io.ringstream.directory.ForestFolders;
import io.ringstream.metrics.Counters;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.Parcel;
import io.ringstream.ring.RingMessages.Returned;
import io.ringstream.ring.RingMessages.Sighted;
import io.ringstream.ring.RingMessages.Vantage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The head of an empty ring, whose node hears of no plan after the first. */
class HeadTest {
  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private Head head;

  @BeforeEach
  void start(@TempDir Path data) {
    NodeConfig config = Configs.of("c", 0, Plans.members(1), data, Duration.ZERO, Duration.ZERO);
    Plan plan = Plans.laidOut(1, 0);
    Briefing briefing = Plans.briefing(data, plan);
    var endpoint = new Endpoint(peers, loop);
    var control = new ControlClient(config, endpoint, briefing);
    var site =
        new Site(endpoint, loop, briefing, control, new Counters(), new ForestFolders(data), 4);
    head = new Head(site, plan, plan.serving());
  }

  /** A path's links are tagged by that plan, so an older one would leave a tagging out. */
  @Test
  void anAnswerNamesThePlanOfItsOwnWatermarkThoughItsQuestionWasReadBefore() {
    CompletableFuture<Sighted> answer = head.ask(new Ask(List.of(), false, Freshness.FRESH, 1_000));
    loop.runFor(0);

    peers.reply(Poll.class, poll -> !poll.fresh(), horizon(7, 2));
    loop.runFor(0);
    peers.reply(Poll.class, Poll::fresh, horizon(6, 1));
    loop.runFor(0);
    peers.waiting(Parcel.class).forEach(this::comeBack);

    assertThat(answer).isCompleted();
    Vantage vantage = answer.join().vantage();
    assertThat(vantage.watermark()).isEqualTo(7);
    assertThat(vantage.planVersion()).isEqualTo(2);
  }

  /** A cut may have taken effect elsewhere. Its stages answer here, so only the head can refuse. */
  @Test
  void aRingThatIsCutOffFromControlGivesNoStaleAnswer() {
    loop.runFor(0);
    peers.reply(Poll.class, _ -> true, horizon(7, 1));
    loop.runFor(0);

    CompletableFuture<Sighted> answer =
        head.ask(new Ask(List.of(), false, new Freshness(true, 0), 1_000));
    for (int tick = 0; tick < 20; tick++) {
      loop.runFor(100);
      peers.waiting(Parcel.class).forEach(this::comeBack);
    }

    assertThat(answer).isCompletedExceptionally();
  }

  @Test
  void aRingThatACutHasSupersededGivesNoStaleAnswer() {
    loop.runFor(0);
    peers.reply(Poll.class, _ -> true, horizon(7, 1));
    loop.runFor(0);

    CompletableFuture<Sighted> answer =
        head.ask(new Ask(List.of(), false, new Freshness(true, 0), 1_000));
    loop.runFor(0);
    peers.reply(
        Poll.class,
        Poll::fresh,
        new Horizon(9, new long[1], new int[1], new int[1], Role.SUPERSEDED, 0, 2));
    for (int tick = 0; tick < 20; tick++) {
      loop.runFor(100);
      peers.waiting(Parcel.class).forEach(this::comeBack);
    }

    assertThat(answer).isCompletedExceptionally();
  }

  /** A stage that took over 20 s to load was once taken for a stall, and loaded again for ever. */
  @Test
  void aStageMayTakeAnyTimeToLoad() {
    peers.reply(Parcel.class, _ -> true, Request.Done.DONE);

    for (int second = 0; second < 600; second++) {
      loop.runFor(1_000);
      peers.waiting(Poll.class).forEach(_ -> peers.reply(Poll.class, _ -> true, horizon(0, 1)));
    }

    assertThat(peers.waiting(Broken.class)).isEmpty();
  }

  @Test
  void aParcelThatMayHaveBeenLostIsReported() {
    peers.fail(Parcel.class, PeerFailure.unknown("no reply in time"));
    loop.runFor(0);

    assertThat(peers.waiting(Broken.class)).hasSize(1);
  }

  private void comeBack(Parcel parcel) {
    head.returned(
        new Returned(parcel.layout(), parcel.sequence(), parcel.sightings(), null, List.of()));
  }

  private static Horizon horizon(long watermark, long planVersion) {
    return new Horizon(
        watermark, new long[1], new int[1], new int[1], Role.SERVING, 0, planVersion);
  }
}
