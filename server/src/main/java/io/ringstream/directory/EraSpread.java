package io.ringstream.directory;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingEpochId;
import org.jspecify.annotations.Nullable;

/**
 * Says over how much time a node spreads the writing and copying of an era. All nodes do that after
 * the same round, and done at full speed it holds up the next rounds. But until the era is retired
 * a failure replays it, so it gets only a part of the time that it took to fill. See
 * journal/era-ends.md.
 */
public final class EraSpread {
  static final long MAX_MILLIS = 1_000;
  private static final int PARTS_OF_AN_ERA = 4;

  private @Nullable RingEpochId ringEpoch;
  private int sealed;
  private long sealedAtMillis;
  private long millis;

  /** Takes each version of the generation as it arrives. */
  public void update(ClusterMetadata metadata, ForestGeneration generation, long nowMillis) {
    boolean isSameEpoch = generation.ringEpochId().equals(ringEpoch);
    if (!isSameEpoch || generation.directory().sealed() != sealed) {
      ringEpoch = generation.ringEpochId();
      sealed = generation.directory().sealed();
      millis =
          isSameEpoch ? Math.min(MAX_MILLIS, (nowMillis - sealedAtMillis) / PARTS_OF_AN_ERA) : 0;
      sealedAtMillis = nowMillis;
    }
    if (isAwaited(metadata, generation)) {
      millis = 0;
    }
  }

  /** For the newest era that has ended. */
  public long millis() {
    return millis;
  }

  /** When that fraction of the time is over. */
  long millisAt(double fraction) {
    return sealedAtMillis + (long) (fraction * millis);
  }

  /** By the next era, by the first ring of a base, or by a node that wants to stop. */
  private static boolean isAwaited(ClusterMetadata metadata, ForestGeneration generation) {
    return generation.directory().sealed() != generation.directory().retired() + 1
        || !generation.isLaidOut()
        || !metadata.membership().stopping().isEmpty();
  }
}
