package io.ringstream.metadata;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ShardRouting.Table;
import io.ringstream.model.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardRoutingTest {
  private static final List<Batch.Origin> BATCHES =
      IntStream.range(0, 2_400).mapToObj(sequence -> new Batch.Origin("p", sequence, 0)).toList();

  @Test
  void aRetryAsksEveryShardThatAnyTableOfTheLastWeekChose() {
    List<Table> tables = List.of(table(3), table(4), table(24), table(24, 0, 2), table(24));
    ShardRouting routing = ShardRouting.founding(3);
    for (Table next : tables.subList(1, tables.size())) {
      routing = after(42, routing.replacedBy(next));
    }

    for (Batch.Origin batch : BATCHES) {
      var asked = new ArrayList<>(routing.earlierShardsOf(batch));
      asked.add(routing.current().shardOf(batch));
      assertThat(asked)
          .doesNotHaveDuplicates()
          .hasSameElementsAs(tables.stream().map(table -> table.shardOf(batch)).toList());
    }
  }

  @Test
  void aTableIsForgottenEightDaysAfterItsLastUse() {
    ShardRouting routing = ShardRouting.founding(4).replacedBy(table(4, 0));
    routing = after(100, routing).replacedBy(table(4));
    routing = after(100, routing).replacedBy(table(8));

    assertThat(after(8 * 24, routing).earlier())
        .extracting(ShardRouting.Replaced::table)
        .containsExactly(table(4));
    assertThat(after(8 * 24 + 1, routing).earlier()).isEmpty();
  }

  @Test
  void theOpenShardsKeepTheirBatchesAndShareThoseOfTheClosedOnesEvenly() {
    Table closing = table(6, 0, 1);

    assertThat(BATCHES)
        .filteredOn(batch -> table(6).shardOf(batch) > 1)
        .allMatch(batch -> closing.shardOf(batch) == table(6).shardOf(batch));
    assertThat(BATCHES.stream().collect(groupingBy(closing::shardOf, counting())))
        .isEqualTo(Map.of(2, 600L, 3, 600L, 4, 600L, 5, 600L));
  }

  private static Table table(int shards, Integer... closed) {
    return new Table(shards, List.of(closed));
  }

  private static ShardRouting after(int hours, ShardRouting routing) {
    return hours == 0 ? routing : after(hours - 1, routing.anHourLater());
  }
}
