package io.ringstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Changes.Gap;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
  private Map<String, ChangeFeed> feeds = Map.of();

  @Test
  void theLargestFeedMakesRoomAndSaysThatItsStepsHaveExpired() {
    add("quiet", 1, 100);
    for (int to = 1; to <= 200; to++) {
      add("busy", to, 100_000);
    }

    assertThat(feeds.get("quiet").steps()).singleElement().matches(step -> step.gap() == null);
    List<StoredStep> steps = feeds.get("busy").steps();
    assertThat(steps.stream().mapToLong(step -> step.groups().length).sum())
        .isBetween(ChangeFeed.MAX_BYTES * 9 / 10, ChangeFeed.MAX_BYTES);
    assertThat(steps.getFirst().gap()).isEqualTo(Gap.EXPIRED);
    assertThat(steps.getFirst().from()).isZero();
    assertThat(steps.getFirst().to()).isEqualTo(steps.get(1).from());
    assertThat(steps.getLast().to()).isEqualTo(200);
  }

  private void add(String view, long to, int bytes) {
    var cursor = new ChangeFeed.Cursor(1, 1, to, new long[] {to}, new byte[0]);
    var step = new StoredStep(to - 1, to, null, new byte[bytes], 0);
    feeds =
        ChangeFeed.apply(feeds, List.of(new ChangeFeed.Update(view, cursor, false, List.of(step))));
  }
}
