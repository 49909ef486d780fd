package io.ringstream.ring;

import io.ringstream.forest.Sheet;
import io.ringstream.forest.Stage;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Rooms;
import io.ringstream.shard.ShardMessages.Consult;
import io.ringstream.shard.ShardMessages.Consulted;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The memory of a stage that this node does not host. It holds a sheet of the atlas meanwhile. */
final class SpareRoom {
  private static final long IDLE_MILLIS = 60_000;
  private static final long MIN_SHEET_BYTES = 64 << 20;

  /** A sheet cannot grow. One that is this much too small starts again. */
  private static final int OUTGROWN = 4;

  private final Site site;
  private @Nullable LayoutId layout;
  private @Nullable Sheet sheet;
  private long sheetBytes;
  private long usedMillis;

  SpareRoom(Site site) {
    this.site = site;
  }

  Consulted consult(Consult request) {
    if (!request.layout().equals(layout)) {
      throw PeerFailure.declined("this node has no sheet for that layout");
    }
    long wantedBytes =
        Math.min(
            Math.max(MIN_SHEET_BYTES, request.sheetBytes()), Stage.bytesOf(site.stageCapacity()));
    if (sheet == null || wantedBytes >= OUTGROWN * sheetBytes) {
      clear();
      sheet = new Sheet(wantedBytes);
      sheetBytes = wantedBytes;
    }
    usedMillis = site.loop().nowMillis();
    sheet.note(request.notes());
    return new Consulted(sheet.answer(request.question()));
  }

  /** Comes before the plan's stages are opened, since one of them may need the room. */
  void arrange(Rooms rooms) {
    LayoutId next = rooms.sheets().get(site.endpoint().self());
    if (!Objects.equals(layout, next)) {
      clear();
    }
    layout = next;
  }

  void clearIfIdle() {
    if (site.loop().nowMillis() - usedMillis > IDLE_MILLIS) {
      clear();
    }
  }

  private void clear() {
    if (sheet != null) {
      sheet.close();
    }
    sheet = null;
  }
}
