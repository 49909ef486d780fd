package io.ringstream.query.stages;

import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.shard.read.WatermarkLinkReader;
import java.nio.ByteBuffer;

/**
 * The graph that all pages of a listing describe. They are one answer, as fresh or stale as the
 * first.
 *
 * <pre>
 * watermark i64 | stale u8 | generation i64 | ring epoch i64
 * </pre>
 */
record ListingSnapshot(long watermark, boolean stale, RingEpochId ringEpoch) {
  static final int BYTES = 25;

  static ListingSnapshot of(ReadView at) {
    return new ListingSnapshot(at.watermark(), at.stale(), at.ringEpoch());
  }

  static ListingSnapshot read(ByteBuffer in) {
    return new ListingSnapshot(
        in.getLong(), in.get() != 0, new RingEpochId(in.getLong(), in.getLong()));
  }

  ByteBuffer write(ByteBuffer out) {
    return out.putLong(watermark)
        .put((byte) (stale ? 1 : 0))
        .putLong(ringEpoch.generation())
        .putLong(ringEpoch.ringEpoch());
  }

  /**
   * Checks the snapshot with which a cursor begins, and returns the cursor unread. This comes
   * before decoding, because the rest of a cursor from before an upgrade may have another format.
   */
  static ByteBuffer requireAtHand(ByteBuffer cursor, StageAndShardReader now, Freshness freshness) {
    ListingSnapshot first = read(cursor.duplicate());
    first.requireAtHand(now.readView(), freshness);
    // A generation outlasts a cut that drops none of its links, which raises its floor.
    if (ForestGeneration.isOfView(first.ringEpoch.generation())
        || first.watermark < now.metadata().forests().serving().floor()) {
      WatermarkLinkReader.requireNoCutAfter(now.metadata(), first.watermark);
    }
    return cursor;
  }

  /** {@code now} is from a question asked just now, so a cursor never outlives a completed cut. */
  private void requireAtHand(ReadView now, Freshness freshness) {
    if (!ringEpoch.equals(now.ringEpoch()) || watermark < freshness.minWatermark()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "The graph that this cursor lists is no longer at hand, after a cut or a repair, or is older than min_watermark. Start again from the first page.");
    }
  }
}
