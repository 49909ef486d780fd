package io.ringstream.client;

import io.ringstream.api.View;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Creates, lists and deletes views: named forests over the links that match a predicate. */
public final class Views {
  private static final String PATH = "/v1/views";

  private final Transport transport;
  private final Duration timeout;

  Views(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /** Returns at once, before the view is ready. Repeating it changes nothing. */
  public View create(String id, View.Definition definition) {
    return transport.call(new Request("PUT", PATH, id).json(definition), View.class, timeout);
  }

  public View find(String id) {
    return transport.call(new Request("GET", PATH, id), View.class, timeout);
  }

  /** Waits until the view is ready or has failed, and shows it to {@code onProgress} meanwhile. */
  public View await(String id, Consumer<View> onProgress) {
    return Polling.asLongAs(
        view -> view.state() == View.State.BUILDING, () -> find(id), onProgress);
  }

  public List<View> list() {
    return transport.call(new Request("GET", PATH), View.Listing.class, timeout).views();
  }

  /** Returns the views that are left. */
  public List<View> delete(String id) {
    return transport.call(new Request("DELETE", PATH, id), View.Listing.class, timeout).views();
  }
}
