package io.ringstream.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import org.junit.jupiter.api.Test;

class ExitTest {
  @Test
  void aListingThatWasOvertakenMayBeTriedAgain() {
    assertThat(Exit.after(new Refusal(Code.CURSOR_EXPIRED, ""))).isEqualTo(Exit.UNAVAILABLE);
    assertThat(Exit.after(new Refusal(Code.CONFLICT, ""))).isEqualTo(Exit.INVALID);
  }
}
