package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.api.Alert;
import io.ringstream.api.Json;
import io.ringstream.watch.WebhookSender;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The server behind every webhook. It refuses some posts while the storm lasts. */
final class WebhookReceiver implements WebhookSender {
  static final String URL = "https://hooks.example/";

  private final World world;
  private final BooleanSupplier stormy;
  private final Set<Alert> received = new LinkedHashSet<>();
  private final Set<Alert> accepted = new LinkedHashSet<>();

  WebhookReceiver(World world, BooleanSupplier stormy) {
    this.world = world;
    this.stormy = stormy;
  }

  Set<Alert> received() {
    return received;
  }

  Set<Alert> accepted() {
    return accepted;
  }

  @Override
  public CompletableFuture<Integer> post(String url, Map<String, String> headers, byte[] body) {
    Alert alert = read(body);
    boolean refuses = stormy.getAsBoolean() && world.chance(0.3);
    received.add(alert);
    if (!refuses) {
      accepted.add(alert.withoutLink());
    }
    var status = new CompletableFuture<Integer>();
    world.after(world.around(20 * MILLI), () -> status.complete(refuses ? 503 : 204));
    return status;
  }

  private static Alert read(byte[] body) {
    try {
      return Json.MAPPER.readValue(body, Alert.class);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
