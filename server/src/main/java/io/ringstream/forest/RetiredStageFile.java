package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.journal.JournalIndex;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A retired stage on disk. It answers the same requests for members, paths and sets as the stage
 * did in memory, and reads only the pages that a request touches. An instance serves one request.
 *
 * <pre>
 * header   = the offsets of: landmarks | blocks | sets | zones | ids | zones of pieces | address lists | their end
 * journal  = the stage's frames, from page 1
 * landmark = offset in the journal i64 | blocks before it i32 | joins before it i32
 * block    = join number i32 | neighbour i32
 * set      = root block i32 | size i64 | label (16 bytes); in the order of the blocks
 * zone     = for 128 sets: the last root block i32 | smallest size i64 | largest size i64
 * id       = block i32 | the size from which it held i64 | id (16 bytes); by block, and then the newest first
 * </pre>
 *
 * {@link AddressLists} describes the last two parts. Files of version 0.2 end after the zones.
 */
public final class RetiredStageFile implements AutoCloseable {
  static final long JOURNAL_OFFSET = PagedFile.PAYLOAD_BYTES;
  static final int SETS_PER_ZONE = 128;

  private static final int LANDMARK_BYTES = 16;
  private static final int BLOCK_BYTES = 8;
  private static final int SET_BYTES = 28;
  private static final int ZONE_BYTES = 20;
  private static final int ID_BYTES = 28;
  private static final int ROWS_PER_READ = 256;
  private static final int CACHED_READS = 256;
  private static final int MAX_ZONES_READ = 256;

  private final int stage;
  private final PagedFile file;
  private final Rows landmarks;
  private final Rows blocks;
  private final Rows sets;
  private final Rows zones;
  private final Rows ids;
  private final AddressLists addressLists;

  public RetiredStageFile(Path path, ForestFileId id) {
    this.stage = id.from();
    this.file = new PagedFile(path, id);
    this.landmarks = new Rows(0, LANDMARK_BYTES);
    this.blocks = new Rows(1, BLOCK_BYTES);
    this.sets = new Rows(2, SET_BYTES);
    this.zones = new Rows(3, ZONE_BYTES);
    this.ids = new Rows(4, ID_BYTES);
    this.addressLists = new AddressLists(Part.of(file, 5), Part.of(file, 6));
  }

  public MemberAndPathReader reader() {
    return new MemberAndPathReader(stage, new StoredTree(), new StoredJournal(), addressLists);
  }

  /** Like {@link StageSetScanner#find}. Without a moment, for the stage as it was sealed. */
  public StageSetPage find(
      StageSetScanner.Search search, GroupSizeHistogram.@Nullable SnapshotPoint moment) {
    if (search.isAmongPieces()) {
      return addressLists.findPieces(
          search, moment == null ? addressLists.zoneCount() : moment.pieceZones());
    }
    return moment == null
        ? findSealed(search)
        : new ReplayedSets(new StoredJournal(), moment).find(search, this);
  }

  /** Like {@link SetIds#idAt}. */
  Label idAt(int root, long size, Label label) {
    int row = 0;
    for (int end = ids.count; row < end; ) {
      int middle = (row + end) >>> 1;
      int block = ids.getInt(middle, 0);
      if (block < root || (block == root && ids.getLong(middle, 4) > size)) {
        row = middle + 1;
      } else {
        end = middle;
      }
    }
    return row < ids.count && ids.getInt(row, 0) == root
        ? new Label(ids.getLong(row, 12), ids.getLong(row, 20))
        : label;
  }

  private StageSetPage findSealed(StageSetScanner.Search search) {
    var found = new StageSetPage.Builder(search.limit());
    int zonesRead = 0;
    for (int zone = 0; zone < zones.count; zone++) {
      int lastRoot = zones.getInt(zone, 0);
      if (lastRoot < search.fromBlock()
          || zones.getLong(zone, 4) > search.maxSize()
          || zones.getLong(zone, 12) < search.minSize()) {
        continue;
      }
      for (int set = zone * SETS_PER_ZONE;
          set < Math.min(sets.count, (zone + 1) * SETS_PER_ZONE);
          set++) {
        int root = sets.getInt(set, 0);
        long size = sets.getLong(set, 4);
        if (root >= search.fromBlock() && search.admits(size)) {
          if (found.isFull()) {
            return found.build(root);
          }
          var label = new Label(sets.getLong(set, 12), sets.getLong(set, 20));
          found.add(root, label, idAt(root, size, label), size);
        }
      }
      if (++zonesRead == MAX_ZONES_READ) {
        return found.build(lastRoot + 1);
      }
    }
    return found.build(StageSetPage.afterBlocks(addressLists.zoneCount()));
  }

  @Override
  public void close() {
    file.close();
  }

  /** The bytes between two offsets of the header. */
  private record Part(PagedFile file, long start, long size) implements ByteRange {
    static Part of(PagedFile file, int field) {
      return new Part(
          file, file.field(field), Math.max(0, file.field(field + 1) - file.field(field)));
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      byte[] bytes = new byte[length];
      file.read(start + offset, bytes, length);
      return ByteBuffer.wrap(bytes);
    }
  }

  /** A part that is a table of fixed-size rows, with a small cache. */
  private final class Rows {
    final int count;
    private final long offset;
    private final int rowBytes;
    private final @Nullable ByteBuffer[] cached = new ByteBuffer[CACHED_READS];
    private final int[] cachedPart = new int[CACHED_READS];

    Rows(int field, int rowBytes) {
      this.offset = file.field(field);
      this.rowBytes = rowBytes;
      this.count = (int) (Part.of(file, field).size() / rowBytes);
    }

    int getInt(int row, int at) {
      return partOf(row).getInt(row % ROWS_PER_READ * rowBytes + at);
    }

    long getLong(int row, int at) {
      return partOf(row).getLong(row % ROWS_PER_READ * rowBytes + at);
    }

    private ByteBuffer partOf(int row) {
      int part = Objects.checkIndex(row, count) / ROWS_PER_READ;
      int slot = part % CACHED_READS;
      ByteBuffer rows = cached[slot];
      if (rows == null || cachedPart[slot] != part) {
        rows = rows == null ? ByteBuffer.allocate(Math.min(count, ROWS_PER_READ) * rowBytes) : rows;
        int first = part * ROWS_PER_READ;
        file.read(
            offset + (long) first * rowBytes,
            rows.array(),
            Math.min(ROWS_PER_READ, count - first) * rowBytes);
        cached[slot] = rows;
        cachedPart[slot] = part;
      }
      return rows;
    }
  }

  private final class StoredTree implements StageTreeView {
    @Override
    public int joinNumber(int block) {
      return blocks.getInt(block, 0);
    }

    @Override
    public int neighbour(int block) {
      return blocks.getInt(block, 4);
    }
  }

  private final class StoredJournal extends JournalIndex {
    @Override
    public int landmarks() {
      return landmarks.count;
    }

    @Override
    public int blocksBefore(int landmark) {
      return landmarks.getInt(landmark, 8);
    }

    @Override
    public int joinsBefore(int landmark) {
      return landmarks.getInt(landmark, 12);
    }

    @Override
    public List<ByteBuffer> framesAt(int landmark) {
      long from = JOURNAL_OFFSET + landmarks.getLong(landmark, 0);
      long to =
          landmark + 1 < landmarks.count
              ? JOURNAL_OFFSET + landmarks.getLong(landmark + 1, 0)
              : landmarks.offset;
      byte[] frames = new byte[(int) (to - from)];
      file.read(from, frames, frames.length);
      return StageJournal.contents(frames);
    }
  }
}
