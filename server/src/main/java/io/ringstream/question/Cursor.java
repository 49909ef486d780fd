package io.ringstream.question;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.forest.Fingerprints;
import io.ringstream.forest.Label;
import io.ringstream.forest.Portion;
import io.ringstream.plan.LayoutId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * Where a listing of members goes on. It holds all that is needed, so any node can serve the next
 * page, and no node keeps anything for it.
 *
 * <pre>
 * base64url( watermark i64 | stale u8 | generation i64 | layout i64 | group (16) | size i64 | for each run: stage u16, block i32, size i64 | seal (16) )
 * </pre>
 *
 * The seal is a fingerprint of all that and of the entity, since the runs point into stages'
 * memory.
 */
record Cursor(
    long watermark, boolean stale, LayoutId layout, Label group, long size, List<Portion> rest) {
  private static final int HEADER_BYTES = 49;
  private static final int RUN_BYTES = 14;
  private static final int SEAL_BYTES = 16;

  String encode(Label key, String entity) {
    var out = ByteBuffer.allocate(HEADER_BYTES + rest.size() * RUN_BYTES + SEAL_BYTES);
    out.putLong(watermark)
        .put((byte) (stale ? 1 : 0))
        .putLong(layout.generation())
        .putLong(layout.layout())
        .putLong(group.high())
        .putLong(group.low())
        .putLong(size);
    for (Portion portion : rest) {
      var run = (Portion.Run) portion;
      out.putChar((char) run.stage()).putInt(run.block()).putLong(run.size());
    }
    Label seal = seal(out.array(), key, entity);
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(out.putLong(seal.high()).putLong(seal.low()).array());
  }

  static Cursor decode(String text, Label key, String entity) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw foreign();
    }
    var in = ByteBuffer.wrap(bytes);
    int sealAt = bytes.length - SEAL_BYTES;
    if (sealAt < HEADER_BYTES
        || !seal(bytes, key, entity)
            .equals(new Label(in.getLong(sealAt), in.getLong(sealAt + Long.BYTES)))) {
      throw foreign();
    }
    var cursor =
        new Cursor(
            in.getLong(),
            in.get() != 0,
            new LayoutId(in.getLong(), in.getLong()),
            new Label(in.getLong(), in.getLong()),
            in.getLong(),
            new ArrayList<>());
    while (in.position() < sealAt) {
      cursor.rest().add(new Portion.Run(in.getChar(), in.getInt(), in.getLong()));
    }
    return cursor;
  }

  /** Under a key of the entity's own, so that no name can be made to have a seal's fingerprint. */
  private static Label seal(byte[] bytes, Label key, String entity) {
    Label ownKey = new Fingerprints(key).of("\0cursor\0" + entity);
    return new Fingerprints(ownKey).of(Arrays.copyOf(bytes, bytes.length - SEAL_BYTES));
  }

  private static Refusal foreign() {
    return new Refusal(
        Code.INVALID_REQUEST, "That is not a cursor that this cluster gave for this entity.");
  }
}
