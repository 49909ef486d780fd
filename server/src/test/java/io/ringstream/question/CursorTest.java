package io.ringstream.question;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.plan.LayoutId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class CursorTest {
  /** Version 0.1 had a header of 24 bytes after the edition, and 14 bytes for each run. */
  @Test
  void aCursorFromBeforeTheUpgradeHasExpired() throws IOException {
    try (var ring = new TinyRing(5, List.of(), List.of())) {
      Witnesses at = ring.witnesses();
      var earlier = new Edition(0, false, new LayoutId(1, at.vantage().layout().layout() - 1));
      byte[] contents = earlier.write(ByteBuffer.allocate(Edition.BYTES + 24 + 14)).array();
      String cursor = new Seal(at.plan().key(), "members hub").close(contents);

      Refusal refusal =
          catchThrowableOfType(
              Refusal.class,
              () -> new MemberPages(at, "hub", 1, false).next(cursor, Freshness.FRESH).join());

      assertThat(refusal.code()).isEqualTo(Code.CURSOR_EXPIRED);
    }
  }
}
