package io.ringstream.home;

import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcRequest;
import org.jspecify.annotations.Nullable;

/** The requests that a home serves. {@code ClaimCodec} has the layouts of their bytes. */
public final class HomeMessages {
  private static final int BULK_BYTES = 32 * 1024;

  private HomeMessages() {}

  /** Asks for the records of a window's names, and reserves those that are new for that window. */
  public record ClaimNames(RingEpochId ringEpoch, int era, long watermark, byte[] claims)
      implements RpcRequest<NameStates> {
    @Override
    public boolean bulk() {
      return claims.length > BULK_BYTES;
    }
  }

  /**
   * Gives reserved names their records.
   *
   * @param awaited entries that other windows have reserved. The reply waits until they are bound,
   *     and has their states.
   * @param sets labels to look up on the way, two longs each
   * @param retired the stages through which to look
   */
  public record BindNames(
      RingEpochId ringEpoch, int era, byte[] binds, int[] awaited, long[] sets, int retired)
      implements RpcRequest<Bound> {
    @Override
    public boolean bulk() {
      return binds.length > BULK_BYTES;
    }
  }

  public record NameStates(byte[] states) {}

  /**
   * The reply to a bind.
   *
   * @param sets the encoded {@link io.ringstream.forest.LabelLookupResults}, or null if the home
   *     was asked for none or lacks a stage
   */
  public record Bound(byte[] states, byte @Nullable [] sets) {}

  /**
   * Asks for the records of the names that a link up to {@code watermark} has. The reply is
   * complete only if the head had fed that watermark when it was asked for.
   *
   * @param fromEra names of earlier eras may be left out
   */
  public record LookUpAtHome(
      RingEpochId ringEpoch, long[] fingerprints, int fromEra, long watermark)
      implements RpcRequest<NameRecords> {
    @Override
    public boolean bulk() {
      return fingerprints.length * Long.BYTES > BULK_BYTES;
    }
  }

  /** The encoded {@link io.ringstream.forest.NameLookupResults}. */
  public record NameRecords(byte[] records) {}
}
