package io.ringstream.question;

import io.ringstream.forest.Label;
import io.ringstream.forest.Portion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a listing of one group goes on. It holds all that is needed, so any node can serve the next
 * page, and no node keeps anything for it.
 *
 * <pre>
 * edition | group (16) | size i64 | for each run: stage i32, block i32, size i64
 *                                 | for each seam: -1 i32, 0 i32, address i64
 * </pre>
 */
record Cursor(Edition edition, Label group, long size, List<Portion> rest) {
  private static final int HEADER_BYTES = Edition.BYTES + 24;
  private static final int PORTION_BYTES = 16;
  private static final int SEAM = -1;

  Cursor withRest(List<Portion> portions) {
    return new Cursor(edition, group, size, portions);
  }

  byte[] encode() {
    var out = ByteBuffer.allocate(HEADER_BYTES + rest.size() * PORTION_BYTES);
    edition.write(out).putLong(group.high()).putLong(group.low()).putLong(size);
    for (Portion portion : rest) {
      switch (portion) {
        case Portion.Run run -> out.putInt(run.stage()).putInt(run.block()).putLong(run.size());
        case Portion.Seam seam -> out.putInt(SEAM).putInt(0).putLong(seam.address());
        case Portion.Entity _, Portion.Inherited _ ->
            throw new IllegalStateException("a page was left half unfolded");
      }
    }
    return out.array();
  }

  static Cursor decode(ByteBuffer in) {
    var cursor =
        new Cursor(
            Edition.read(in),
            new Label(in.getLong(), in.getLong()),
            in.getLong(),
            new ArrayList<>());
    while (in.hasRemaining()) {
      int stage = in.getInt();
      int block = in.getInt();
      long number = in.getLong();
      cursor
          .rest()
          .add(stage == SEAM ? new Portion.Seam(number) : new Portion.Run(stage, block, number));
    }
    return cursor;
  }
}
