package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.home.Attempt;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.HomeAssignment.Host;
import io.ringstream.metadata.HomeLineup;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One partition, whose home is on node 0 and whose standby is on node 1. */
class HomeCopiesTest {
  private final HomeAssignment homes =
      new HomeAssignment(hosts(0), List.of(), 100, 50)
          .with(HomeLineup.first(List.of(hosts(0, 1)), 0))
          .wanting(List.of(hosts(0, 1)));
  private final HomeCopies copies = new HomeCopies(homes, 0);

  @Test
  void aWholeStandbyServesInTheMiddleOfAnEra() {
    want(1, 0);

    assertThat(advance(0, false, 0)).containsExactly(1, 0);
    assertThat(copies.awaitsEra()).isFalse();
  }

  @Test
  void aNewCopyJoinsAtTheStartOfAnEraAndServesOnceTheEarlierOnesHaveRetired() {
    want(2, 0);
    assertThat(advance(0, false, 0)).containsExactly(0);
    assertThat(copies.unopened()).isEqualTo(hosts(2));

    copies.opened(host(2));
    assertThat(advance(0, false, 0)).containsExactly(0);
    assertThat(copies.awaitsEra()).isTrue();

    assertThat(advance(1, true, 0)).containsExactly(0, 2);
    assertThat(advance(1, false, 0)).containsExactly(0, 2);
    assertThat(copies.canDoWithout(Set.of(0))).isFalse();

    assertThat(advance(1, false, 1)).containsExactly(2, 0);
    assertThat(copies.named(new Attempt(1, 0, List.of())).wholeFrom()).isEqualTo(1);
  }

  @Test
  void aNodeThatWasLeftOutMustBeOpenedAgain() {
    copies.leaveOut(0);
    assertThat(advance(1, true, 1)).containsExactly(1);
    assertThat(copies.unopened()).isEmpty();
    assertThat(copies.canDoWithout(Set.of(1))).isFalse();

    copies.mayReturn(0);
    assertThat(advance(1, true, 1)).containsExactly(1);

    copies.opened(host(0));
    assertThat(advance(1, true, 1)).containsExactly(0, 1);
  }

  @Test
  void aRestartedNodeIsAnotherHost() {
    var restarted = new Host(0, 2);
    copies.update(homes.wanting(List.of(List.of(restarted, host(1)))));

    assertThat(advance(0, true, 0)).containsExactly(1);
    assertThat(copies.unopened()).containsExactly(restarted);
  }

  @Test
  void itIsNotOpenedWhileLettersForTheLostOneWouldReachIt() {
    copies.leaveOut(1);
    copies.update(homes.wanting(List.of(List.of(new Host(0, 2)))));

    assertThat(advance(0, false, 0)).containsExactly(0);
    assertThat(copies.unopened()).isEmpty();
  }

  private void want(int... nodes) {
    copies.update(homes.wanting(List.of(hosts(nodes))));
  }

  private List<Integer> advance(int era, boolean isEmpty, int retired) {
    for (int step = 0; step < 3; step++) {
      copies.advance(era, isEmpty, retired);
      copies.builderHas(copies.lineup());
    }
    return copies.lineup().partitions().getFirst().stream().map(HomeLineup.Copy::node).toList();
  }

  private static List<Host> hosts(int... nodes) {
    return IntStream.of(nodes).mapToObj(HomeCopiesTest::host).toList();
  }

  private static Host host(int node) {
    return new Host(node, 1);
  }
}
