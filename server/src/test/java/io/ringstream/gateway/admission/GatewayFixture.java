package io.ringstream.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.Gateway;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.metrics.Counters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/** A real gateway in front of a fake cluster. Every test must leave all the room free. */
public abstract class GatewayFixture {
  public static final String POST = "POST /v1/links";
  public static final String LINK = "{\"src\":\"host:a\",\"dst\":\"host:b\"}\n";
  public static final long SMALLEST_ROOM_BYTES =
      MemoryBudget.of(MemoryBudget.MIN_TOTAL_BYTES, Long.MAX_VALUE).gatewayBytes();

  /** Longer than any test, for the limits that a test is not about. */
  public static final long NEVER_MILLIS = 600_000;

  public final FakeCluster cluster = new FakeCluster();
  private final List<RawHttpClient> wires = new ArrayList<>();
  public Gateway gateway;
  public int port;

  public void start() {
    start(new GatewayLimits(SMALLEST_ROOM_BYTES, 1000, 100, 10, NEVER_MILLIS, NEVER_MILLIS));
  }

  public void start(GatewayLimits limits) {
    for (int tries = 1; gateway == null; tries++) {
      port = ThreadLocalRandom.current().nextInt(20_000, 32_768);
      try {
        gateway = Gateway.start("127.0.0.1", port, null, limits, cluster, new Counters(), null);
      } catch (StartupException taken) {
        assertThat(tries).as(taken.getMessage()).isLessThan(20);
      }
    }
  }

  public RawHttpClient connect() throws IOException {
    wires.add(new RawHttpClient(port));
    return wires.getLast();
  }

  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left for: " + what).isPositive();
      Thread.sleep(2);
    }
  }

  @AfterEach
  void stop() throws Exception {
    for (RawHttpClient wire : wires) {
      wire.close();
    }
    try (Gateway stopping = gateway) {
      await("all room is given back", () -> stopping.heldBytes() == 0);
    }
  }
}
