package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.forest.NameLookupResults;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A home stops its node if the head breaks the order of rounds, on which every name relies. */
class HomeTest {
  private static final RingEpochId EPOCH = new RingEpochId(1, 1);

  private final Home home = new Home(0, 100, (names, _) -> new NameLookupResults(names.length / 2));

  @AfterEach
  void close() {
    home.memtable.close();
  }

  @Test
  void aHomeThatBeganInTheMiddleOfAnEraDecidesNoClaimOfIt() {
    var late = new Home(1, 100, (names, _) -> new NameLookupResults(names.length / 2));

    assertThatThrownBy(
            () -> late.claim(new ClaimNames(EPOCH, 0, 1, new byte[ClaimCodec.CLAIM_BYTES], null)))
        .isInstanceOf(RpcException.class);
  }

  @Test
  void roundsWhoseNamesAreAllBoundFollowEachOther() {
    claim(0, 5, 71);
    claim(0, 5, 71);
    bind(0, 0);
    claim(0, 6, 72);
    bind(0, 1);
    claim(1, 6, 73);

    assertThat(home.endEra(0).fingerprints()).containsExactly(71, 71, 72, 72);
  }

  @Test
  void nothingFollowsARoundThatHasAnUnboundName() {
    claim(0, 5, 71);

    assertThatIllegalStateException().isThrownBy(() -> claim(0, 6, 72));
    assertThatIllegalStateException().isThrownBy(() -> claim(1, 5, 72));
    assertThatIllegalStateException().isThrownBy(() -> home.endEra(0));
  }

  @Test
  void noClaimComesAfterItsRound() {
    claim(0, 5, 71);
    bind(0, 0);

    assertThatIllegalStateException().isThrownBy(() -> claim(0, 4, 72));
    home.endEra(0);
    assertThatIllegalStateException().isThrownBy(() -> claim(0, 5, 72));
  }

  @Test
  void aNameIsBoundOnce() {
    claim(0, 5, 71);
    bind(0, 0);

    assertThatIllegalStateException().isThrownBy(() -> bind(0, 0));
  }

  @Test
  void aHomeOwesAnUndoUntilItHasEnteredTheAttemptThatDropsItsLastOne() {
    home.enter(new Attempt(5, 4, List.of()));
    var undoing = new Attempt(9, 4, List.of());

    assertThat(home.owesUndo(new Attempt(4, 3, List.of()))).isFalse();
    assertThat(home.owesUndo(new Attempt(6, 5, List.of()))).isFalse();
    assertThat(home.owesUndo(undoing)).isTrue();
    home.enter(undoing);
    assertThat(home.owesUndo(undoing)).isFalse();
  }

  private void claim(int era, long watermark, long name) {
    var claim = ByteBuffer.allocate(ClaimCodec.CLAIM_BYTES);
    claim.putLong(name).putLong(name).put(ClaimCodec.PENDING);
    home.claim(new ClaimNames(EPOCH, era, watermark, claim.array(), null));
  }

  private void bind(int era, int entry) {
    var bind = ByteBuffer.allocate(Integer.BYTES + Long.BYTES + 1);
    bind.putInt(entry).putLong(0).put((byte) ClaimCodec.SAME_SET);
    assertThat(
            home.bind(
                new BindNames(
                    EPOCH, era, bind.array(), new int[0], new long[0], 0, null, null, null)))
        .isDone();
  }
}
