package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.ALERTS_ARE_NOT_LOST;
import static io.ringstream.harness.oracle.Promise.ALERTS_ARE_NOT_REPEATED;
import static io.ringstream.harness.oracle.Promise.ALERTS_ARE_TRUE;
import static io.ringstream.harness.oracle.Promise.ALERTS_KEEP_THEIR_NUMBERS;
import static io.ringstream.harness.oracle.Promise.ALERTS_SHOW_REAL_LINKS;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_REAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Alert;
import io.ringstream.api.Link;
import io.ringstream.api.Watch;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The watch asks whether entity 0 is connected to 3, which batches 0 and 1 make true together. */
class AlertsTest {
  private static final Story NAMES = new Story();
  private static final Rule FIRST_BATCH = Rule.before(Instant.ofEpochMilli(1));

  @Test
  void catchesAnAlertThatCameTooEarly() {
    assertThat(connected().read(0, 1, alert(1, 2)).broken()).isEmpty();
    assertThat(connected().read(0, 1, alert(1, 1)).broken()).containsExactly(ALERTS_ARE_TRUE);
  }

  @Test
  void catchesAnAlertThatNeverCame() {
    assertThat(connected().read(0, 0).broken()).containsExactly(ALERTS_ARE_NOT_LOST);
  }

  @Test
  void catchesAnAlertThatACutOvertook() {
    Instruction cut = Instruction.cut("first", FIRST_BATCH);

    assertThat(connected().done(cut, 3, 4, 2).read(0, 1, alert(1, 3)).broken()).isEmpty();
    assertThat(connected().done(cut, 3, 4, 2).read(0, 0).broken())
        .containsExactly(ALERTS_ARE_NOT_LOST);
  }

  @Test
  void catchesASecondAlertUnlessAJobEndedTheFirst() {
    Instruction mute = Instruction.mute("first", FIRST_BATCH);
    Story lifted = connected().done(mute, 3, 4, 2).done(mute.lifting(), 5, 6, 0);

    assertThat(lifted.read(0, 2, alert(1, 2), alert(2, 6)).broken()).isEmpty();
    assertThat(connected().read(0, 2, alert(1, 2), alert(2, 2)).broken())
        .containsExactly(ALERTS_ARE_NOT_REPEATED);
  }

  @Test
  void catchesASecondAlertThatNeverCame() {
    Instruction mute = Instruction.mute("first", FIRST_BATCH);
    Story lifted = connected().done(mute, 3, 4, 2).done(mute.lifting(), 5, 6, 0);

    assertThat(lifted.read(0, 1, alert(1, 2)).broken()).containsExactly(ALERTS_ARE_NOT_LOST);
  }

  @Test
  void catchesAMissedConnectionThatBeganAfterTheScopeOfTheMuteThatEndedIt() {
    Instruction mute = Instruction.mute("first", FIRST_BATCH);
    Supplier<Story> brief =
        () ->
            new Story()
                .watching("w", 0, 3)
                .acknowledged(0, 1)
                .queued(mute, 2)
                .acknowledged(1, 3)
                .done(mute, 2, 4, 2);

    assertThat(brief.get().read(0, 1, alert(1, 3)).broken()).isEmpty();
    assertThat(brief.get().read(0, 0).broken()).containsExactly(ALERTS_ARE_NOT_LOST);
  }

  @Test
  void catchesAGapAChangedAlertAndAForgottenOne() {
    assertThat(connected().read(0, 2, alert(2, 2)).broken())
        .containsExactly(ALERTS_KEEP_THEIR_NUMBERS);
    assertThat(connected().read(0, 1, alert(1, 2)).read(0, 1, alert(1, 3)).broken())
        .containsExactly(ALERTS_KEEP_THEIR_NUMBERS);
    assertThat(connected().read(0, 1, alert(1, 2)).read(1, 0).broken())
        .containsExactly(ALERTS_KEEP_THEIR_NUMBERS);
  }

  @Test
  void catchesALinkThatIsMissingOrMadeUpOrLaterOrOfAnotherName() {
    assertThat(seen().read(0, 1, withLink(NAMES.link(0, 1))).broken()).isEmpty();
    var madeUp = new Link(NAMES.name(2), NAMES.name(8), Instant.EPOCH, "", List.of());
    for (Link wrong : new Link[] {null, madeUp, NAMES.link(1, 0), NAMES.link(0, 0)}) {
      assertThat(seen().read(0, 1, withLink(wrong)).broken())
          .containsExactly(ALERTS_SHOW_REAL_LINKS);
    }
  }

  @Test
  void catchesALinkThatIsShownAfterItsCutButNotAfterItsMute() {
    Instruction cut = Instruction.cut("first", FIRST_BATCH);
    Instruction mute = Instruction.mute("first", FIRST_BATCH);
    Alert shown = withLink(NAMES.link(0, 1));

    assertThat(seen().read(0, 1, shown).done(cut, 3, 4, 2).read(0, 1, withLink(null)).broken())
        .isEmpty();
    assertThat(seen().done(mute, 3, 4, 2).read(0, 1, shown).broken()).isEmpty();
    assertThat(seen().done(cut, 3, 4, 2).read(0, 1, shown).broken())
        .containsExactly(ALERTS_SHOW_REAL_LINKS);
  }

  @Test
  void catchesAPathThatHasAGapOrEndsEarlyOrIsMadeUp() {
    Link first = NAMES.link(0, 0, Tag.INCIDENT);
    Link second = NAMES.link(0, 1);
    Link third = NAMES.link(1, 0);
    var madeUp = new Link(NAMES.name(0), NAMES.name(3), Instant.EPOCH, "", List.of());
    Alert right = alert(1, 2).withPath(List.of(first, second, third), "");

    assertThat(connected().read(0, 1, right).broken()).isEmpty();
    for (var wrong : List.of(List.of(first, third), List.of(first, second), List.of(madeUp))) {
      assertThat(connected().read(0, 1, alert(1, 2).withPath(wrong, "")).broken())
          .containsExactly(PATHS_ARE_REAL);
    }
  }

  private static Story seen() {
    var watch = Watch.Definition.of(List.of(NAMES.name(2)), null);
    return new Story().watching("w", watch).acknowledged(0, 1).acknowledged(1, 2);
  }

  private static Alert withLink(Link link) {
    return new Alert(1, "w", NAMES.name(2), null, 1, Instant.EPOCH, link, null, null);
  }

  private static Story connected() {
    return new Story().watching("w", 0, 3).acknowledged(0, 1).acknowledged(1, 2);
  }

  private static Alert alert(long number, long watermark) {
    return new Alert(number, "w", NAMES.name(0), NAMES.name(3), watermark, Instant.EPOCH);
  }
}
