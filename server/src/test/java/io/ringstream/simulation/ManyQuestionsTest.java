package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.ring.protocol.RingMessages.GatheredQuestions;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A large cluster takes a scan and 1,000 questions a second. The times are simulated. */
class ManyQuestionsTest {
  private static final int NODES = ClusterMetadata.LARGE_FROM_WORKERS;
  private static final Shape SHAPE =
      new Shape(NODES, NODES, 30_000, 0, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 20, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1_000_019, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private final WormScan scan = new WormScan(world.split());
  private int asked;
  private int answered;
  private int requestsAtHead;
  private int gatherer;

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @Test
  void rowsGatherThemAndEveryAnswerIsRightAlsoWhenAGathererDies() {
    fleet.calm();
    world.runFor(25 * SECOND);
    fleet
        .network()
        .listen(
            (from, _, request) -> {
              gatherer = request instanceof GatheredQuestions ? from : gatherer;
              boolean isForHead =
                  request instanceof GatheredQuestions || request instanceof LookupRequest;
              requestsAtHead += isForHead ? 1 : 0;
            });
    askFor(2);

    asked = answered = requestsAtHead = 0;
    askFor(2);
    assertThat(asked).isGreaterThan(1_500);
    assertThat(answered).isEqualTo(asked);
    assertThat(requestsAtHead).isLessThan(asked / 3);

    fleet.hosts().get(gatherer).kill(true);
    askFor(5);
    world.runFor(5 * SECOND);
    asked = answered = 0;
    askFor(1);
    assertThat(answered).isEqualTo(asked);
  }

  private void askFor(int seconds) {
    for (int milli = 0; milli < seconds * 1_000; milli++) {
      Host gateway = world.oneOf(fleet.hosts().stream().filter(Host::isUp).toList());
      if (milli % 10 == 0) {
        WormScan.Pending pending = scan.next(2);
        fleet.ask(
            gateway,
            node -> node.links().save(pending.batch()),
            _ -> pending.onSaved().run(),
            _ -> {});
      }
      askConnected(gateway);
      world.runFor(MILLI);
    }
    world.runFor(SECOND / 2);
  }

  private void askConnected(Host gateway) {
    int one = world.between(0, 7);
    int other = world.chance(0.5) ? one : world.between(0, 7);
    if (scan.hasSaved(one)) {
      String a = WormScan.name(scan.savedHost(one));
      String b = WormScan.name(scan.savedHost(other));
      asked++;
      fleet.ask(
          gateway,
          node -> node.questions().connected(a, b, Freshness.FRESH),
          answer -> {
            assertThat(answer.connected()).as("%s and %s", a, b).isEqualTo(one == other);
            answered++;
          },
          Analysts::temporary);
    }
  }
}
