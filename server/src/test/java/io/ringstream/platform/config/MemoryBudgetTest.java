package io.ringstream.platform.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4, 16, 256})
  void allSharesFitInTheHeapTogether(long gibibytes) {
    var budget = MemoryBudget.of(gibibytes << 30, Long.MAX_VALUE);
    long queues = budget.appendQueueBytes(budget.watchBytes(), MemoryBudget.producerBytes());

    assertThat(queues).isGreaterThan(6 * MemoryBudget.MIB);
    assertThat(
            queues
                + budget.watchBytes()
                + MemoryBudget.producerBytes()
                + budget.gatewayBytes()
                + MemoryBudget.retryBytes(budget.gatewayBytes())
                + budget.queryBytes()
                + budget.scanBytes()
                + budget.indexBytes())
        .isLessThanOrEqualTo(budget.heapBytes());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4, 16, 256})
  void watchesAloneOrProducersAloneCostTheQueuesNothing(long gibibytes) {
    var budget = MemoryBudget.of(gibibytes << 30, Long.MAX_VALUE);
    long producers = MemoryBudget.producerBytes();

    assertThat(budget.appendQueueBytes())
        .isEqualTo(budget.appendQueueBytes(2 * budget.watchBytes(), producers / 3))
        .isEqualTo(budget.appendQueueBytes(budget.watchBytes() / 2, producers));
  }
}
