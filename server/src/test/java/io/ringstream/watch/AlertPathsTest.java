package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import io.ringstream.metadata.Forest;
import io.ringstream.platform.loop.ManualEventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AlertPathsTest {
  private static final Alert ALERT = new Alert(1, "w", "<a&b>", "dc", 5, Instant.EPOCH);
  private static final List<Link> LINKS =
      List.of(new Link("<a&b>", "dc", Instant.EPOCH, "", List.of()));

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<CompletableFuture<Answer.Path>> searches = new ArrayList<>();
  private final AlertPaths paths =
      new AlertPaths(
          (_, _, _) -> {
            searches.add(new CompletableFuture<>());
            return searches.getLast();
          },
          "https://n:7400",
          loop);

  @Test
  void aPostHasThePathAndTheAddressInItsView() {
    var post = paths.forPost(ALERT, "lateral", 0);
    answer(false);

    assertThat(post.resultNow().path()).isEqualTo(LINKS);
    assertThat(post.resultNow().console())
        .isEqualTo("https://n:7400/#/look?a=%3Ca%26b%3E&b=dc&view=lateral");
    assertThat(WebhookBodies.of(post.resultNow(), Watch.Format.SLACK).path("text").asText())
        .contains("Link from &lt;a&amp;b&gt; to dc", "&amp;view=lateral")
        .doesNotContain("<");
  }

  @Test
  void partOfAPathIsNotShown() {
    var post = paths.forPost(ALERT, Forest.MAIN_VIEW, 0);
    answer(true);

    assertThat(post.resultNow().path()).isNull();
    assertThat(post.resultNow().console()).endsWith("&b=dc");
  }

  @Test
  void slowSearchesHoldUpNoPostAndDoNotPileUp() {
    assertThat(paths.forPost(ALERT, "v", AlertPaths.POST_MILLIS)).isCompleted();
    for (int i = 0; i < 5; i++) {
      var post = paths.forPost(ALERT, "v", 0);
      loop.runFor(AlertPaths.POST_MILLIS);
      assertThat(post.resultNow().path()).isNull();
    }
    assertThat(searches).hasSize(AlertPaths.MAX_SEARCHES_FOR_POSTS);

    searches.getFirst().completeExceptionally(Refusal.unavailable("Not now."));
    loop.runFor(0);
    var post = paths.forPost(ALERT, "v", 0);
    answer(false);
    assertThat(post.resultNow().path()).isEqualTo(LINKS);
  }

  @Test
  void aPageEndsWhenItsTimeIsUp() {
    var page = paths.forPage(Collections.nCopies(9, ALERT), Map.of("w", "v"));
    answer(false);
    loop.runFor(AlertPaths.PAGE_MILLIS);
    answer(false);

    assertThat(page.resultNow()).extracting(Alert::path).isEqualTo(List.of(LINKS, LINKS));
  }

  private void answer(boolean truncated) {
    loop.runFor(0);
    searches
        .getLast()
        .complete(new Answer.Path(5, false, List.of(), true, LINKS, truncated, false, List.of()));
    loop.runFor(0);
  }
}
