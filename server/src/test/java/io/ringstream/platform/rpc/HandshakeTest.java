package io.ringstream.platform.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.KnownBug;
import io.ringstream.platform.codec.FeatureLevels;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HandshakeTest {
  private final Handshake own = new Handshake(1, "desk", 4, 0, FeatureLevels.SUPPORTED);

  @Test
  void aPeerOfAnotherReleaseIsRefusedInWordsThatSayWhatToDo() {
    assertThatThrownBy(
            () -> own.require(new Handshake(2, "desk", 4, 0, FeatureLevels.SUPPORTED).frame()))
        .hasMessageContaining("protocol 2, and this node 1")
        .hasMessageContaining("run the same release");
  }

  @Test
  void soIsOneOfAnotherClusterOrWithAWrongAddress() {
    assertThatThrownBy(
            () -> own.require(new Handshake(1, "other", 4, 0, FeatureLevels.SUPPORTED).frame()))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(
            () -> own.require(new Handshake(1, "desk", 5, 0, FeatureLevels.SUPPORTED).frame()))
        .hasMessageContaining("node 5");
  }

  @Test
  void releasesTalkUntilTheClusterHasLeftTheLevelsThatTheyShare() {
    Handshake older = at(new FeatureLevels(1, 1));
    var newer = new FeatureLevels(1, 2);

    older.requireCompatible(older.require(at(newer).frame()));

    assertThatThrownBy(() -> older.requireCompatible(at(newer.from(2))))
        .hasMessageContaining("feature level 2, and this node at level 1");
    assertThatThrownBy(() -> at(newer.from(2)).requireCompatible(older))
        .hasMessageContaining("feature level 1, and this node at level 2");
  }

  @Test
  @ExpectedToFail(
      value = "A removed node of 0.3.0 cannot hear of its removal once the upgrade is finalized",
      withExceptions = KnownBug.class)
  void aRemovedNodeOfTheLastReleaseCanStillBeToldSo() {
    Handshake removed = at(new FeatureLevels(FeatureLevels.FIRST, FeatureLevels.FIRST));
    Handshake member = at(FeatureLevels.SUPPORTED.from(FeatureLevels.SECOND));

    KnownBug.showsAs(IllegalArgumentException.class, () -> removed.requireCompatible(member));
  }

  private static Handshake at(FeatureLevels levels) {
    return new Handshake(1, "desk", 4, 0, levels);
  }
}
