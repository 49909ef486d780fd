package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MutedLinkSearchTest {
  private final FakeControl control = new FakeControl();

  @Test
  void aMutedLinkAlertsOnlyWatchesWithoutTargetsAndIsReadOnce() {
    control.put("plain", List.of("bad", "never"), null);
    control.put("same", List.of("also-never", "bad"), null);
    control.put("targeted", List.of("bad"), List.of("bad"));
    control.addMuted(List.of("noise"));
    control.loop.runFor(1_000);

    control.addMuted(List.of("bad", "noise"));
    control.loop.runFor(1_000);

    assertThat(control.state.alerts().after(0, 10))
        .extracting(it -> it.watch())
        .containsExactly("plain", "same");
    assertThat(control.mutedLinksRead).isEqualTo(3);
  }

  @Test
  void aNewNameReadsTheHistoryWithoutDelayingTheOthers() {
    control.put("w", List.of("in-forest", "muted-later"), null);
    control.addMuted(Collections.nCopies(50 * FakeControl.MUTED_LINKS_PER_CALL, "noise"));
    control.addMuted(List.of("added"));
    control.loop.runFor(60_000);

    control.put("w", List.of("added", "in-forest", "muted-later"), null);
    control.addMuted(List.of("muted-later"));
    control.join("in-forest");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("in-forest", "muted-later");
    assertThat(control.evaluator.isReadingHistory()).isTrue();
    assertThat(control.evaluator.hasChecked(control.state, control.watermark)).isFalse();
    assertThat(control.evaluator.hasChecked(control.state.watches().get("w"), 0)).isFalse();

    control.loop.runFor(60_000);

    assertThat(control.alertedNames()).containsExactly("in-forest", "muted-later", "added");
    assertThat(control.evaluator.hasChecked(control.state, control.watermark)).isTrue();
  }
}
