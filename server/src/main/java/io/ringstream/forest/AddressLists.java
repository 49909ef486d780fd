package io.ringstream.forest;

import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Reads the addresses of the names that growths and pieces brought to a stage.
 *
 * <pre>
 * lists  = growths and zones' pieces, as the windows sent them
 * growth = the addresses of all its names but the first, which is in the journal
 * piece  = label (16 bytes) | varint size | an address for each name, the root's first
 * zone   = for up to 128 pieces of one window: first link i64 | last link i64 | smallest size i32
 *          | largest size i32 | offset in the lists i32 | bytes i32
 * </pre>
 */
final class AddressLists {
  static final int PIECES_PER_ZONE = 128;
  static final int ZONE_BYTES = 32;

  private static final int ZONE_OFFSET_AT = 24;
  private static final int MAX_ZONES_SEARCHED = 4096;

  private final ByteRange zones;
  private final ByteRange lists;

  private record Zone(
      long firstLink, long lastLink, int minSize, int maxSize, int offset, int bytes) {
    static Zone read(ByteBuffer in) {
      return new Zone(
          in.getLong(), in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }
  }

  private record Piece(Label label, long[] addresses) {
    static Piece read(VarintBuffer in) {
      var piece = new Piece(new Label(in.getLong(), in.getLong()), new long[(int) in.get()]);
      Arrays.setAll(piece.addresses(), _ -> in.getAddress());
      return piece;
    }
  }

  AddressLists(ByteRange zones, ByteRange lists) {
    this.zones = zones;
    this.lists = lists;
  }

  /** Returns a window's zones, for pieces that have been copied to that offset of the lists. */
  static ByteBuffer moveZones(ByteBuffer zones, long offset) {
    ByteBuffer moved = ByteBuffer.allocate(zones.remaining()).put(zones).flip();
    for (int at = ZONE_OFFSET_AT; at < moved.limit(); at += ZONE_BYTES) {
      moved.putInt(at, Math.toIntExact(offset + moved.getInt(at)));
    }
    return moved;
  }

  /** The addresses of the first {@code count} names of a growth. */
  long[] growth(long firstAddress, long offset, int count) {
    long mostBytes = (count - 1L) * VarintBuffer.MAX_VARINT_BYTES;
    var in = new VarintBuffer(lists.read(offset, (int) Math.min(mostBytes, lists.size() - offset)));
    in.stepFrom(firstAddress);
    long[] addresses = new long[count];
    Arrays.setAll(addresses, name -> name == 0 ? firstAddress : in.getAddress());
    return addresses;
  }

  /**
   * The addresses of those of some pieces that began in this stage.
   *
   * @param links for each piece, a link that is the address of one of its names; in rising order
   */
  Map<Label, long[]> pieces(Set<Label> labels, long[] links) {
    var found = new HashMap<Label, long[]>();
    for (ByteBuffer rows = zones.read(0, (int) zones.size()); rows.hasRemaining(); ) {
      Zone zone = Zone.read(rows);
      int next = Arrays.binarySearch(links, zone.firstLink());
      if (next >= 0 || (~next < links.length && links[~next] <= zone.lastLink())) {
        for (VarintBuffer in = piecesOf(zone); in.hasRemaining(); ) {
          Piece piece = Piece.read(in);
          if (labels.contains(piece.label())) {
            found.put(piece.label(), piece.addresses());
          }
        }
      }
    }
    return found;
  }

  /**
   * Goes on with a search that has passed the stage's blocks, in its first {@code zoneCount} zones.
   */
  StageSetPage findPieces(StageSetScanner.Search search, int zoneCount) {
    int first = (search.fromBlock() - StageSetPage.FIRST_PIECE) / PIECES_PER_ZONE;
    int end = Math.min(zoneCount, first + MAX_ZONES_SEARCHED);
    ByteBuffer rows = zones.read((long) first * ZONE_BYTES, (end - first) * ZONE_BYTES);
    var found = new StageSetPage.Builder(search.limit());
    for (int number = first; number < end; number++) {
      Zone zone = Zone.read(rows);
      if (zone.minSize() > search.maxSize() || zone.maxSize() < search.minSize()) {
        continue;
      }
      VarintBuffer in = piecesOf(zone);
      for (int place = firstPlaceOf(number); in.hasRemaining(); place++) {
        Piece piece = Piece.read(in);
        if (place >= search.fromBlock() && search.admits(piece.addresses().length)) {
          if (found.isFull()) {
            return found.build(place);
          }
          found.add(place, piece.label(), piece.label(), piece.addresses().length);
        }
      }
    }
    return found.build(end == zoneCount ? StageSetPage.END : firstPlaceOf(end));
  }

  int zoneCount() {
    return (int) (zones.size() / ZONE_BYTES);
  }

  long firstLinkOf(int zone) {
    return zone(zone).firstLink();
  }

  /** A copy of that zone's pieces. */
  ByteBuffer piecesOf(int number) {
    Zone zone = zone(number);
    return lists.read(zone.offset(), zone.bytes());
  }

  private Zone zone(int number) {
    return Zone.read(zones.read((long) number * ZONE_BYTES, ZONE_BYTES));
  }

  private static int firstPlaceOf(int zone) {
    return StageSetPage.FIRST_PIECE + zone * PIECES_PER_ZONE;
  }

  private VarintBuffer piecesOf(Zone zone) {
    return new VarintBuffer(lists.read(zone.offset(), zone.bytes()));
  }
}
