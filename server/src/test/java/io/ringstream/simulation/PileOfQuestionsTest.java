package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ReplyMemory;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A large cluster whose nodes pay for each message and its bytes, as virtual machines do. A program
 * asks a pile of questions at once, and repeats each until it is answered. The times are simulated.
 */
class PileOfQuestionsTest {
  private static final int NODES = ClusterMetadata.LARGE_FROM_WORKERS;
  private static final Shape SHAPE =
      new Shape(NODES, NODES, 30_000, 0, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 20, 0);
  private static final int PILE = 22_000;
  private static final int ANALYSTS = 20;
  private static final long MESSAGE_MICROS = 225;
  private static final int BYTES_PER_MICRO = 10;

  /** Both libraries state a watermark. */
  private static final Freshness FRESHNESS = new Freshness(false, 1);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1_000_019, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private final WormScan scan = new WormScan(world.split());
  private final Set<List<?>> terms = new HashSet<>();
  private int unanswered;
  private long lastAnswerMicros;
  private long longestGapMicros;

  @BeforeEach
  void start() {
    fleet.calm();
    world.runFor(25 * SECOND);
    fleet
        .network()
        .measure(
            (from, to, _, _, bytes) -> {
              charge(from, bytes);
              charge(to, bytes);
            });
    keepSaving();
    world.runFor(SECOND);
    fleet
        .network()
        .listen(
            (_, _, request) -> {
              if (request instanceof RingMessage message) {
                terms.add(List.of(message.ringEpoch(), message.term()));
              }
            });
    lastAnswerMicros = world.nowMicros();
    for (int i = 0; i < ANALYSTS; i++) {
      keepAsking();
    }
    world.runFor(SECOND);
  }

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @Test
  void analystsPassThePileAndNoRoleMoves() {
    pileUp(() -> ask("program", () -> unanswered--));
    awaitTheEnd();
    assertThat(terms).hasSize(1);
  }

  @Test
  void thePileDoesNotToppleTheHeadThatTakesOver() {
    pileUp(() -> ask("program", () -> unanswered--));
    fleet.hosts().get(fleet.network().headAndLeader().getFirst()).kill(false);
    awaitTheEnd();
    assertThat(terms).hasSize(2);
  }

  @Test
  void aPileOfRequestsForTheStatusDoesNotHoldUpTheController() {
    pileUp(this::askForStatus);
    awaitTheEnd();
    assertThat(terms).hasSize(1);
  }

  private void askForStatus() {
    fleet.ask(
        gateway(),
        ClusterApi::status,
        status -> {
          assertThat(status.controlLeader()).isNotNull();
          unanswered--;
        },
        _ -> world.after(SECOND, this::askForStatus));
  }

  private void charge(int node, int bytes) {
    fleet.hosts().get(node).life().charge(MESSAGE_MICROS + bytes / BYTES_PER_MICRO);
  }

  private void pileUp(Runnable request) {
    unanswered = PILE;
    for (int i = 0; i < PILE; i++) {
      world.after(world.between(0, SECOND), request);
    }
    world.runFor(SECOND);
  }

  private void awaitTheEnd() {
    world.runUntil(() -> unanswered == 0, 15 * SECOND);
    noteAnswer();
    assertThat(unanswered).isZero();
    assertThat(longestGapMicros).isLessThan(2 * SECOND);
  }

  private void keepSaving() {
    WormScan.Pending pending = scan.next(2);
    fleet.ask(
        gateway(),
        node -> node.links().save(pending.batch()),
        _ -> pending.onSaved().run(),
        _ -> {});
    world.after(20 * MILLI, this::keepSaving);
  }

  private void keepAsking() {
    ask(
        "analysts",
        () -> {
          noteAnswer();
          world.after(100 * MILLI, this::keepAsking);
        });
  }

  private void noteAnswer() {
    longestGapMicros = Math.max(longestGapMicros, world.nowMicros() - lastAnswerMicros);
    lastAnswerMicros = world.nowMicros();
  }

  private void ask(String token, Runnable onAnswer) {
    int one = savedNetwork();
    int other = savedNetwork();
    String a = WormScan.name(scan.savedHost(one));
    String b = WormScan.name(scan.savedHost(other));
    fleet.ask(
        gateway(),
        node ->
            node.questions()
                .askedBy(new ClientKey(token, ""), ReplyMemory.unlimited())
                .connected(a, b, FRESHNESS),
        answer -> {
          assertThat(answer.connected()).as("%s and %s", a, b).isEqualTo(one == other);
          onAnswer.run();
        },
        refusal -> {
          Analysts.temporary(refusal);
          world.after(SECOND, () -> ask(token, onAnswer));
        });
  }

  private int savedNetwork() {
    int network = world.between(0, WormScan.NETWORKS - 1);
    return scan.hasSaved(network) ? network : savedNetwork();
  }

  /** Clients keep away from the head and the controller, which are reserved. */
  private Host gateway() {
    Host host = world.oneOf(fleet.hosts());
    return host.isUp() && !fleet.network().headAndLeader().contains(host.id()) ? host : gateway();
  }
}
