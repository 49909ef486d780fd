package io.ringstream.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ringstream.api.Json;
import io.ringstream.api.Restore;
import java.time.Duration;
import java.util.function.Consumer;

/** Starts and follows the restore of a new cluster. */
public final class Restores {
  private static final String PATH = "/v1/restore";

  private final Transport transport;
  private final Duration timeout;

  Restores(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /** Returns once the restore has begun. Repeating it changes nothing. */
  public Restore start(Restore.Options options) {
    return transport.call(new Request("PUT", PATH).json(options), Restore.class, timeout);
  }

  /** Like {@link #start}, but a trial that it resumes gets the webhooks that were left out. */
  public Restore startWithWebhooks(Restore.Options options) {
    ObjectNode body = Json.MAPPER.valueToTree(options);
    return transport.call(
        new Request("PUT", PATH).json(body.put("with_webhooks", true)), Restore.class, timeout);
  }

  /** For a client that sends a backup itself. From {@code PREPARING} on, questions are refused. */
  public Restore report(Restore.Report report) {
    return transport.call(
        new Request("PUT", PATH + "/progress").json(report), Restore.class, timeout);
  }

  /** Waits until the forest has all links, or the restore has failed. */
  public Restore awaitForest() {
    return Polling.asLongAs(
        it -> it.state() == Restore.State.RUNNING && it.step() == Restore.Step.FOREST,
        this::find,
        _ -> {});
  }

  public Restore find() {
    return transport.call(new Request("GET", PATH), Restore.class, timeout);
  }

  /** Waits until it is done or has failed, and shows it to {@code onProgress} meanwhile. */
  public Restore await(Consumer<Restore> onProgress) {
    return Polling.asLongAs(it -> it.state() == Restore.State.RUNNING, this::find, onProgress);
  }
}
