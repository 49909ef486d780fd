package io.ringstream.client;

import io.ringstream.api.GraphExport;
import io.ringstream.api.NewLinks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The exports of all groups, and the links that follow them. Each call is harmless to repeat. */
public final class GraphExports {
  private static final String EXPORTS = "/v1/exports";

  private final Transport transport;
  private final Duration timeout;

  GraphExports(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /**
   * Has the nodes write every entity's group, and returns at once.
   *
   * @param to {@code s3://bucket/prefix}, or {@code file:///path} for a folder that all nodes share
   * @param view null for the whole graph
   */
  public GraphExport start(String id, String to, @Nullable String view, GraphExport.Format format) {
    var body = new HashMap<String, Object>(Map.of("to", to, "format", format));
    if (view != null) {
      body.put("view", view);
    }
    return transport.call(new Request("PUT", EXPORTS, id).json(body), GraphExport.class, timeout);
  }

  public GraphExport find(String id) {
    return transport.call(new Request("GET", EXPORTS, id), GraphExport.class, timeout);
  }

  /** Waits until the export no longer runs. Look at its state, since it may have failed. */
  public GraphExport await(String id) {
    return Polling.asLongAs(
        export -> export.state() == GraphExport.State.RUNNING, () -> find(id), _ -> {});
  }

  /** Oldest first. */
  public List<GraphExport> list() {
    return listing(new Request("GET", EXPORTS));
  }

  /** Cancels an export, or takes it off the list. Its files stay. Returns the list. */
  public List<GraphExport> delete(String id) {
    return listing(new Request("DELETE", EXPORTS, id));
  }

  /**
   * The next links of the export's graph. After a job or a view's refresh, it is refused with
   * {@code CURSOR_EXPIRED}.
   *
   * @param cursor an export's, or the last page's {@code next}
   */
  public NewLinks linksAfter(@Nullable String view, String cursor, int limit) {
    Request request =
        new Request("GET", "/v1/changes/links").query("cursor", cursor).query("limit", limit);
    return transport.call(
        view == null ? request : request.query("view", view), NewLinks.class, timeout);
  }

  private List<GraphExport> listing(Request request) {
    return transport.call(request, GraphExport.Listing.class, timeout).exports();
  }
}
