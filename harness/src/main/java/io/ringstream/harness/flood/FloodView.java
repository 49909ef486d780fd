package io.ringstream.harness.flood;

import io.ringstream.api.View;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A view of one region of every generator, with about 1% of the links. No group reaches beyond its
 * region, so the view has the same groups there as the main forest, unless a batch was mixed.
 */
record FloodView(int number) {
  private static final int FIRST_REGION = 10;
  private static final Duration TIME_TO_BUILD = Duration.ofHours(1);

  String id() {
    return "flood-" + number;
  }

  boolean has(int site) {
    return site / Sites.SITES_OF_A_REGION == FIRST_REGION + number;
  }

  /** Does nothing if it exists. */
  void create(Function<Request, Reply> cluster) {
    String where = Sites.fromSensors(IntStream.range(0, Sites.SITES).filter(this::has));
    cluster.apply(Request.put(path(), new View.Definition(where, null))).as(View.class);
  }

  void awaitReady(Function<Request, Reply> cluster) {
    View view =
        Await.until(
            "the view " + id(),
            TIME_TO_BUILD,
            () -> {
              Await.sleep(Duration.ofMillis(500));
              return cluster.apply(Request.get(path())).as(View.class);
            },
            seen -> seen.state() != View.State.BUILDING);
    if (view.state() != View.State.READY) {
      throw new IllegalStateException("The view has failed: " + view);
    }
  }

  private String path() {
    return "/v1/views/" + id();
  }
}
