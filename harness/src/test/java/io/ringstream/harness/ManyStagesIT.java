package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Naming;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class ManyStagesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @ParameterizedTest
  @CsvSource({
    "OFFICE, 3000000,    0",
    "SCAN,    300000,    0",
    "TANGLE,  370000,    0",
    "HOT,    3000000,    0",
    "SWARM,  2800000, 2000"
  })
  void answersAreExactOverManyStagesAndThroughCutsBackToBack(
      Traffic traffic, long links, int connections) {
    Client client = clusters.start(Ring.withTinyStages(6)).client();
    Workload workload = traffic.of(21, links);
    Rule window = Rule.before(Workload.day(20)).and(Rule.before(Workload.day(15)).negate());
    List<Instruction> cuts =
        List.of(
            Instruction.cut("week", Rule.oldAndInnocent(7)),
            Instruction.cut("window", window.or(Rule.seenBy(2))),
            Instruction.cut(
                "names", Rule.endsAt(workload, Naming.STRANGER).and(Rule.oldAndInnocent(9))));
    Pace pace = Pace.of(links / 20).onConnections(connections);

    try (var recorder = new Recorder(client, workload)) {
      recorder.hireAnalysts(20);
      recorder.sendUpTo(0.75, pace);
      recorder.awaitSent(0.75);
      recorder.audit(Freshness.FRESH);
      Await.until("two retired stages", client::status, status -> Ring.retiredStages(status) >= 2);

      recorder.sendUpTo(1, pace);
      recorder.awaitSent(0.77);
      cuts.forEach(recorder::job);

      assertThat(cuts.stream().mapToLong(cut -> assertDone(recorder, cut).dropped()).sum())
          .isGreaterThan(links / 5);
      assertKept(recorder);
    }
  }
}
