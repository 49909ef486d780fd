package io.ringstream.forest;

import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Packs one window's growths, pieces and joins for {@link Stage#passWindow}. It can be reused.
 *
 * <p>Each new name is in exactly one growth or piece, by the address of its {@link NameRecord}. A
 * <i>growth</i> is new names whose parents lead to one known set. A <i>piece</i> is a tree of new
 * names that begins a set.
 */
public final class WindowBundleBuilder {
  private static final int FULL_ZONE_BYTES = 4096;

  private final VarintBuffer sets = new VarintBuffer();
  private final VarintBuffer growths = new VarintBuffer();
  private final VarintBuffer joins = new VarintBuffer();
  private final VarintBuffer pieceCounts = new VarintBuffer();
  private final VarintBuffer zones = new VarintBuffer();
  private final VarintBuffer pieces = new VarintBuffer();
  private final VarintBuffer growthLists = new VarintBuffer();
  private final int[] piecesByBucket = new int[Integer.SIZE];
  private long[] ids = new long[64];
  private int setCount;
  private int growthCount;
  private int namesInPieces;
  private int largestPiece;

  // The zone that is being filled.
  private int zonePieces;
  private int zoneOffset;
  private long zoneFirstLink = Long.MAX_VALUE;
  private long zoneLastLink;
  private int zoneMinSize = Integer.MAX_VALUE;
  private int zoneMaxSize;

  /**
   * Adds a set for growths and joins to name, and returns its number. A set may be added twice.
   *
   * @param size as of the retired stages; it may be 0 if a stage of the ring has the set already
   * @param idHigh with {@code idLow}, the set's smallest fingerprint at that size, or else its
   *     label
   */
  public int set(long high, long low, long size, long idHigh, long idLow) {
    WindowBundle.putSet(sets, high, low, size, idHigh, idLow);
    if (2 * setCount == ids.length) {
      ids = Arrays.copyOf(ids, 2 * ids.length);
    }
    ids[2 * setCount] = idHigh;
    ids[2 * setCount + 1] = idLow;
    return setCount++;
  }

  /** Adds at least one name to a set. {@code high} and {@code low} are the smallest of them. */
  public void growth(int set, long high, long low, long[] addresses, int from, int to) {
    if (Label.isSmaller(high, low, ids[2 * set], ids[2 * set + 1])) {
      growths.put(set).put(2L * (to - from) + 1).putLong(high).putLong(low);
    } else {
      growths.put(set).put(2L * (to - from));
    }
    growths.putAddress(addresses[from]).put(growthLists.position());
    growthCount++;
    growthLists.stepFrom(addresses[from]);
    for (int name = from + 1; name < to; name++) {
      growthLists.putAddress(addresses[name]);
    }
  }

  /**
   * Adds a piece, whose label is its smallest fingerprint. The first address is that of its root.
   * Pieces are found fastest if they are added in the order of their links.
   */
  public void piece(long high, long low, long[] addresses, int from, int to) {
    int size = to - from;
    pieces.putLong(high).putLong(low).put(size);
    for (int name = from; name < to; name++) {
      pieces.putAddress(addresses[name]);
      zoneFirstLink = Math.min(zoneFirstLink, LinkAddress.linkOf(addresses[name]));
      zoneLastLink = Math.max(zoneLastLink, LinkAddress.linkOf(addresses[name]));
    }
    piecesByBucket[GroupSizeHistogram.bucket(size)]++;
    namesInPieces += size;
    largestPiece = Math.max(largestPiece, size);
    zoneMinSize = Math.min(zoneMinSize, size);
    zoneMaxSize = Math.max(zoneMaxSize, size);
    if (++zonePieces == AddressLists.PIECES_PER_ZONE
        || pieces.position() - zoneOffset >= FULL_ZONE_BYTES) {
      closeZone();
    }
  }

  /** Adds a link whose source is in the one set, and whose destination is in the other. */
  public void join(int srcSet, int dstSet, long link) {
    joins.put(srcSet).put(dstSet).putAddress(LinkAddress.linkOf(link));
  }

  /** The most blocks that a builder needs for what has been added. */
  public int blocks() {
    return setCount + growthCount;
  }

  public boolean isEmpty() {
    return growths.position() + joins.position() + pieces.position() == 0;
  }

  /** Returns the bundle, and begins an empty one. */
  public byte[] finish() {
    if (zonePieces > 0) {
      closeZone();
    }
    pieceCounts.put(namesInPieces).put(largestPiece);
    for (int bucket = 0; bucket <= GroupSizeHistogram.bucket(largestPiece); bucket++) {
      pieceCounts.put(piecesByBucket[bucket]);
    }
    List<VarintBuffer> sections =
        List.of(sets, growths, joins, pieceCounts, zones, pieces, growthLists);
    var out =
        ByteBuffer.allocate(
            WindowBundle.HEADER_BYTES + sections.stream().mapToInt(VarintBuffer::position).sum());
    sections.forEach(section -> out.putInt(section.position()));
    out.putInt(setCount);
    sections.forEach(section -> section.drainTo(out));
    Arrays.fill(piecesByBucket, 0);
    setCount = 0;
    growthCount = 0;
    namesInPieces = 0;
    largestPiece = 0;
    zoneOffset = 0;
    return out.array();
  }

  private void closeZone() {
    zones.putLong(zoneFirstLink).putLong(zoneLastLink).putInt(zoneMinSize).putInt(zoneMaxSize);
    zones.putInt(zoneOffset).putInt(pieces.position() - zoneOffset);
    pieces.stepFrom(0);
    zonePieces = 0;
    zoneOffset = pieces.position();
    zoneFirstLink = Long.MAX_VALUE;
    zoneLastLink = 0;
    zoneMinSize = Integer.MAX_VALUE;
    zoneMaxSize = 0;
  }
}
