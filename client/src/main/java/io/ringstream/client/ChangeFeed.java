package io.ringstream.client;

import io.ringstream.api.Changes;
import io.ringstream.api.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How the groups of the whole graph, or of one view, have merged and grown. */
public final class ChangeFeed {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Transport transport;
  private final Duration timeout;
  private final @Nullable String view;

  ChangeFeed(Transport transport, Duration timeout, @Nullable String view) {
    this.transport = transport;
    this.timeout = timeout;
    this.view = view;
  }

  /**
   * The next steps that end above a watermark, oldest first.
   *
   * @param after 0, or the last page's watermark
   * @param minSize smaller groups are hidden
   */
  public Changes page(long after, long minSize) {
    Request request =
        new Request("GET", "/v1/changes").query("after", after).query("min_size", minSize);
    return transport.call(
        view == null ? request : request.query("view", view), Changes.class, timeout);
  }

  /** Gives the listener each of those steps, and waits for new ones, through outages too. */
  public void follow(long after, long minSize, Consumer<Changes.Step> listener)
      throws InterruptedException {
    long reached = after;
    while (true) {
      Changes page = pageIfAvailable(reached, minSize);
      page.steps().forEach(listener);
      reached = page.watermark();
      if (page.steps().isEmpty()) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private Changes pageIfAvailable(long after, long minSize) {
    try {
      return page(after, minSize);
    } catch (Refusal refusal) {
      if (!refusal.code().isTemporary()) {
        throw refusal;
      }
      return new Changes(after, List.of());
    }
  }
}
