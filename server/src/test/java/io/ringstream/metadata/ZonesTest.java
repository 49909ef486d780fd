package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZonesTest {
  private static final Comparator<Integer> LOWEST_ID = Comparator.naturalOrder();
  private static final Zones IN_TURN = zones(9, node -> node % 3);

  @Test
  void theZoneCountsBeforeThePreferenceButACrowdedZoneIsBetterThanNoReplica() {
    assertThat(IN_TURN.place(List.of(0, 1), Stream.of(3, 4, 8, 5), LOWEST_ID)).contains(5);
    assertThat(IN_TURN.place(List.of(0, 1), Stream.of(0, 4, 3), LOWEST_ID)).contains(3);
    assertThat(Zones.NONE.place(List.of(0, 1), Stream.of(3, 4, 5), LOWEST_ID)).contains(3);
  }

  @Test
  void aBalancedLoadIsEvenUnlessALargeZoneMayTakeNoMore() {
    assertThat(balancedLoads(Zones.NONE, 5)).containsExactly(8, 8, 8, 8, 8);
    assertThat(balancedLoads(zones(4, _ -> 0), 4)).containsExactly(9, 9, 9, 9);
    assertThat(balancedLoads(IN_TURN, 5)).containsExactly(6, 6, 12, 6, 6);
    assertThat(balancedLoads(zones(4, node -> node / 3), 4)).containsExactly(8, 8, 8, 12);
    assertThat(balancedLoads(zones(6, node -> Math.min(3, node)), 6))
        .containsExactly(8, 8, 8, 4, 4, 4);
  }

  private static List<Integer> balancedLoads(Zones zones, int nodes) {
    List<Integer> all = IntStream.range(0, nodes).boxed().toList();
    return all.stream().map(node -> zones.balancedLoad(node, all, 12, 3)).toList();
  }

  @Test
  void aGroupIsSpreadIfAMajorityOutlastsEveryZone() {
    assertThat(List.of(List.of(0, 1, 2), List.of(0, 1, 2, 3, 4))).allMatch(IN_TURN::isSpread);
    assertThat(
            List.of(List.of(0, 1), List.of(0, 1, 3), List.of(0, 1, 2, 3), List.of(0, 1, 2, 3, 6)))
        .noneMatch(IN_TURN::isSpread);
  }

  @Test
  void onlyAMoveThatSpreadsAGroupBetterIsProposed() {
    List<Integer> crowded = List.of(0, 1, 3);
    assertThat(IN_TURN.spreadingMove(crowded, Stream.of(4, 5), LOWEST_ID))
        .contains(new Zones.Move(3, 5));
    assertThat(IN_TURN.spreadingMove(crowded, Stream.of(4, 6), LOWEST_ID)).isEmpty();
  }

  @Test
  void balancingGoesOnWithinAZoneWhenTheFullestNodeMayGiveNothingAway() {
    List<Integer> loads = List.of(3, 4, 4, 1);
    assertThat(IN_TURN.balancingMoves(List.of(0, 1, 2, 3), loads::get))
        .filteredOn(move -> IN_TURN.allows(List.of(0, 1, 2), move))
        .containsExactly(new Zones.Move(0, 3));
  }

  @Test
  void newGroupsAreSpreadEvenlyThoughNeighboursShareARack() {
    Zones racks = zones(63, node -> node / 21);
    List<Integer> nodes = IntStream.range(0, 63).boxed().toList();
    List<List<Integer>> groups =
        racks.spread(
            nodes.stream().map(n -> List.of(n, (n + 1) % 63, (n + 2) % 63)).toList(), nodes);

    assertThat(groups).allMatch(racks::isSpread);
    assertThat(groups.stream().map(List::getFirst)).containsExactlyElementsOf(nodes);
    List<Integer> replicas = groups.stream().flatMap(List::stream).toList();
    assertThat(nodes.stream().map(node -> Collections.frequency(replicas, node))).containsOnly(3);
  }

  private static Zones zones(int nodes, IntUnaryOperator zone) {
    return new Zones(
        IntStream.range(0, nodes)
            .boxed()
            .collect(Collectors.toMap(node -> node, node -> "z" + zone.applyAsInt(node))));
  }
}
