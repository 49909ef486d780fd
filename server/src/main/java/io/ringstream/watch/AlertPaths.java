package io.ringstream.watch;

import static com.google.common.net.UrlEscapers.urlFormParameterEscaper;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.metadata.Forest;
import io.ringstream.platform.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds a path and the console's address to alerts of connections. A path is sought anew each time,
 * so that no link is stored with an alert. No alert fails for lack of one. Only the loop touches
 * the state.
 */
public final class AlertPaths {
  public static final int MAX_LINKS = 10;

  /** A post waits for its path until the alert is this old, so a backlog does not wait at all. */
  static final long POST_MILLIS = 1_000;

  /** A page ends with the first alert that is shown after this long. */
  static final long PAGE_MILLIS = 500;

  private static final long PATH_MILLIS = 2_500;

  /** Searches for posts go on when their time is up, and must leave room for users' questions. */
  static final int MAX_SEARCHES_FOR_POSTS = 2;

  private final Search search;
  private final String nodeUrl;
  private final EventLoop loop;
  private int searchesForPosts;

  /** Asks for a fresh path of up to {@link #MAX_LINKS} links. */
  public interface Search {
    CompletableFuture<Answer.Path> find(String forest, String a, String b);
  }

  public AlertPaths(Search search, String nodeUrl, EventLoop loop) {
    this.search = search;
    this.nodeUrl = nodeUrl;
    this.loop = loop;
  }

  /**
   * Call it on the loop.
   *
   * @param forest that of the alert's watch, or null if that has no targets or is gone
   */
  public CompletableFuture<Alert> forPost(Alert alert, @Nullable String forest, long ageMillis) {
    if (forest == null || !isOfConnection(alert)) {
      return completedFuture(alert);
    } else if (ageMillis >= POST_MILLIS || searchesForPosts == MAX_SEARCHES_FOR_POSTS) {
      return completedFuture(alert.withPath(null, address(alert, forest)));
    }
    searchesForPosts++;
    return seek(alert, forest, POST_MILLIS - Math.max(0, ageMillis), () -> searchesForPosts--);
  }

  /** Gives the first of those alerts, as many as there is time for. Any thread may call. */
  public CompletableFuture<List<Alert>> forPage(
      List<Alert> alerts, Map<String, String> forestsByWatch) {
    return loop.submitReadOnly(
        () -> fill(new ArrayList<>(), alerts, forestsByWatch, loop.nowMillis() + PAGE_MILLIS));
  }

  private CompletableFuture<List<Alert>> fill(
      List<Alert> page, List<Alert> alerts, Map<String, String> forests, long untilMillis) {
    if (page.size() == alerts.size() || (!page.isEmpty() && loop.nowMillis() >= untilMillis)) {
      return completedFuture(page);
    }
    Alert next = alerts.get(page.size());
    String forest = forests.get(next.watch());
    return (forest == null || !isOfConnection(next)
            ? completedFuture(next)
            : seek(next, forest, PATH_MILLIS, () -> {}))
        .thenCompose(
            shown -> {
              page.add(shown);
              return fill(page, alerts, forests, untilMillis);
            });
  }

  private CompletableFuture<Alert> seek(Alert alert, String forest, long millis, Runnable onEnd) {
    String address = address(alert, forest);
    Alert without = alert.withPath(null, address);
    var shown = new CompletableFuture<Alert>();
    loop.after(millis, () -> shown.complete(without));
    loop.when(
        loop.submitReadOnly(() -> search.find(forest, alert.a(), requireNonNull(alert.b()))),
        path -> {
          onEnd.run();
          boolean isWhole = !path.links().isEmpty() && !path.truncated();
          shown.complete(isWhole ? alert.withPath(path.links(), address) : without);
        },
        _ -> {
          onEnd.run();
          shown.complete(without);
        });
    return shown;
  }

  private static boolean isOfConnection(Alert alert) {
    return alert.b() != null && alert.link() == null;
  }

  private String address(Alert alert, String forest) {
    return nodeUrl
        + "/#/look?a="
        + urlFormParameterEscaper().escape(alert.a())
        + "&b="
        + urlFormParameterEscaper().escape(requireNonNull(alert.b()))
        + (forest.equals(Forest.MAIN_VIEW) ? "" : "&view=" + forest);
  }
}
