package io.ringstream.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.MemoryBudget;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoomsTest {
  private static final int NODES = 12;

  @Test
  void everyServingStageHasAStandbyWhileNoCutRuns() {
    Plan plan = plan(NODES - 1, 0);

    assertThat(Rooms.of(plan).standbys())
        .hasSize(NODES - 1)
        .allSatisfy(
            (stage, node) ->
                assertThat(plan.serving().posts().get(stage).keepers()).contains(node));
  }

  @Test
  void standbysLeaveACutRoomForItsAtlas() {
    assertThat(Rooms.of(plan(NODES - 1, 1)).sheets()).hasSize(NODES / 3);
  }

  @Test
  void noNodeIsGivenMoreThanItHasRoomFor() {
    for (int serving = 1; serving < NODES; serving++) {
      for (int building = 0; building < NODES; building++) {
        Plan plan = plan(serving, building);
        Rooms rooms = Rooms.of(plan);
        Stream<Integer> hosts =
            plan.generations().stream()
                .flatMap(generation -> generation.posts().stream())
                .map(Post::host);

        assertThat(
                Stream.of(
                        hosts, rooms.standbys().values().stream(), rooms.sheets().keySet().stream())
                    .flatMap(nodes -> nodes)
                    .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                    .values())
            .allMatch(tenants -> tenants <= MemoryBudget.STAGES_PER_NODE);
      }
    }
  }

  private static Plan plan(int servingStages, int buildingStages) {
    return Plans.founding(NODES)
        .withGenerations(
            generation(1, 0, servingStages),
            buildingStages == 0 ? null : generation(2, servingStages, buildingStages));
  }

  private static Generation generation(long id, int firstHost, int stages) {
    return Generation.empty(id, 0, NODES)
        .withPosts(
            IntStream.range(firstHost, firstHost + stages)
                .mapToObj(
                    host ->
                        new Post(host % NODES, 0, List.of((host + 1) % NODES, (host + 2) % NODES)))
                .toList());
  }
}
