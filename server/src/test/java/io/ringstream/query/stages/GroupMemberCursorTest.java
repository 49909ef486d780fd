package io.ringstream.query.stages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.model.CursorSigner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupMemberCursorTest {
  /** Version 0.1 had a header of 24 bytes after the edition, and 14 bytes for each run. */
  @Test
  void aCursorFromBeforeTheUpgradeHasExpired() throws IOException {
    try (var ring = new TinyRing(5, List.of(), List.of())) {
      StageAndShardReader at = ring.queryContext();
      var earlier =
          new ListingSnapshot(
              0, false, new RingEpochId(1, at.readView().ringEpoch().ringEpoch() - 1));
      byte[] contents = earlier.write(ByteBuffer.allocate(ListingSnapshot.BYTES + 24 + 14)).array();
      String cursor = new CursorSigner(at.metadata().key(), "members hub").close(contents);

      Refusal refusal =
          catchThrowableOfType(
              Refusal.class,
              () ->
                  new GroupMemberLister(at, "hub", 1, false, Long.MAX_VALUE)
                      .next(cursor, Freshness.FRESH)
                      .join());

      assertThat(refusal.code()).isEqualTo(Code.CURSOR_EXPIRED);
    }
  }
}
