package io.ringstream.question;

import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.plan.LayoutId;
import io.ringstream.ring.RingMessages.Vantage;
import java.nio.ByteBuffer;

/**
 * The graph that all pages of a listing describe. They are one answer, as fresh or stale as the
 * first.
 *
 * <pre>
 * watermark i64 | stale u8 | generation i64 | layout i64
 * </pre>
 */
record Edition(long watermark, boolean stale, LayoutId layout) {
  static final int BYTES = 25;

  static Edition of(Vantage at) {
    return new Edition(at.watermark(), at.stale(), at.layout());
  }

  static Edition read(ByteBuffer in) {
    return new Edition(in.getLong(), in.get() != 0, new LayoutId(in.getLong(), in.getLong()));
  }

  ByteBuffer write(ByteBuffer out) {
    return out.putLong(watermark)
        .put((byte) (stale ? 1 : 0))
        .putLong(layout.generation())
        .putLong(layout.layout());
  }

  /**
   * Checks the edition with which a cursor begins, and returns the cursor unread. This comes before
   * decoding, because the rest of a cursor from before an upgrade may have another layout.
   */
  static ByteBuffer requireAtHand(ByteBuffer cursor, Vantage now, Freshness freshness) {
    read(cursor.duplicate()).requireAtHand(now, freshness);
    return cursor;
  }

  /** {@code now} is from a question asked just now, so a cursor never outlives a completed cut. */
  private void requireAtHand(Vantage now, Freshness freshness) {
    if (!layout.equals(now.layout()) || watermark < freshness.minWatermark()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "The graph that this cursor lists is no longer at hand, after a cut or a repair, or is older than min_watermark. Start again from the first page.");
    }
  }
}
