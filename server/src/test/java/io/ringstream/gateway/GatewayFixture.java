package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.MemoryBudget;
import io.ringstream.config.StartFailure;
import io.ringstream.metrics.Counters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/** A real gateway in front of a fake cluster. Every test must leave all the room free. */
abstract class GatewayFixture {
  static final String POST = "POST /v1/links";
  static final String LINK = "{\"src\":\"host:a\",\"dst\":\"host:b\"}\n";
  static final long SMALLEST_ROOM_BYTES =
      MemoryBudget.of(MemoryBudget.MIN_TOTAL_BYTES, Long.MAX_VALUE).gatewayBytes();

  /** Longer than any test, for the limits that a test is not about. */
  static final long NEVER_MILLIS = 600_000;

  final FakeCluster cluster = new FakeCluster();
  private final List<Wire> wires = new ArrayList<>();
  Gateway gateway;
  int port;

  void start() {
    start(new Limits(SMALLEST_ROOM_BYTES, 1000, 100, 10, NEVER_MILLIS, NEVER_MILLIS));
  }

  void start(Limits limits) {
    for (int tries = 1; gateway == null; tries++) {
      port = ThreadLocalRandom.current().nextInt(20_000, 32_768);
      try {
        gateway = Gateway.start("127.0.0.1", port, null, limits, cluster, new Counters());
      } catch (StartFailure taken) {
        assertThat(tries).as(taken.getMessage()).isLessThan(20);
      }
    }
  }

  Wire connect() throws IOException {
    wires.add(new Wire(port));
    return wires.getLast();
  }

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left for: " + what).isPositive();
      Thread.sleep(2);
    }
  }

  @AfterEach
  void stop() throws Exception {
    for (Wire wire : wires) {
      wire.close();
    }
    try (Gateway stopping = gateway) {
      await("all room is given back", () -> stopping.heldBytes() == 0);
    }
  }
}
