package io.ringstream.ring.protocol;

import io.ringstream.metadata.RingEpochId;

/** A request that a stage serves only in the same ring epoch and term. */
public interface ToStage {
  RingEpochId ringEpoch();

  long term();

  /** The number of the receiving stage. */
  int nextStage();

  /** That of the sender. A receiver that is behind it waits for the metadata. */
  long metadataVersion();
}
