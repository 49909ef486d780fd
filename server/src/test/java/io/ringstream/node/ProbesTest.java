package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Revision;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbesTest {
  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private Probes probes;

  @BeforeEach
  void start(@TempDir Path folder) {
    var briefing = new Briefing(folder.resolve("plan"));
    briefing.adopt(Revision.of(Plans.founding(2), 0));
    probes =
        new Probes(new Probes.Machine(loop, () -> 0, () -> completedFuture(0)), peers, briefing);
    loop.runFor(1_000);
  }

  @Test
  void aNetworkIsSlowOnlyIfEveryRecentPingWas() {
    answerAfter(150, 180, 5, 190, 160);
    assertThat(probes.delays().networkMs()).isEqualTo(5);

    answerAfter(310, 300, 320, 330, 340);
    assertThat(probes.delays().networkMs()).isEqualTo(300);
  }

  private void answerAfter(int... millis) {
    for (int delay : millis) {
      loop.runFor(delay);
      peers.reply(Probes.Ping.class, _ -> true, Request.Done.DONE);
      loop.runFor(1_000 - delay);
    }
  }
}
