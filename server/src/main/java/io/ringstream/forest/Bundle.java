package io.ringstream.forest;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * A set of links on its way from a shard to a window. Each distinct label stands once in a table,
 * and links point into it, so a hub is looked up once however many links it has.
 *
 * <pre>
 * labels i32 | links i32 | first address i64 | sized u8
 * | 2 i64 a label | if sized, a varint size a label | 2 u16 a link | i32 a link: its address, less the first
 * </pre>
 */
public final class Bundle {
  public static final int MAX_LABELS = 1 << 16;
  private static final int HEADER_BYTES = 17;

  final long[] labels;

  /** The number of entities behind each label; 0 for an entity that no stage has known yet. */
  final long[] sizes;

  /** The source and then the destination of each link, as numbers of labels. */
  final char[] ends;

  final int[] offsets;
  long firstAddress;
  int labelCount;
  int linkCount;

  Bundle(int maxLabels, int maxLinks, long firstAddress) {
    this.labels = new long[2 * maxLabels];
    this.sizes = new long[maxLabels];
    this.ends = new char[2 * maxLinks];
    this.offsets = new int[maxLinks];
    this.firstAddress = firstAddress;
  }

  public int links() {
    return linkCount;
  }

  public int labels() {
    return labelCount;
  }

  /** The labels, two longs each. This is the bundle's own array, and may be longer. */
  public long[] labelWords() {
    return labels;
  }

  /** The number of a label: at {@code 2 * link} that of the link's source, and then the other. */
  public int end(int index) {
    return ends[index];
  }

  public long address(int link) {
    return firstAddress + offsets[link];
  }

  /** Returns a copy with no spare capacity. */
  public Bundle copy() {
    var copy = new Bundle(labelCount, linkCount, firstAddress);
    copy.labelCount = labelCount;
    copy.linkCount = linkCount;
    System.arraycopy(labels, 0, copy.labels, 0, copy.labels.length);
    System.arraycopy(sizes, 0, copy.sizes, 0, copy.sizes.length);
    System.arraycopy(ends, 0, copy.ends, 0, copy.ends.length);
    System.arraycopy(offsets, 0, copy.offsets, 0, copy.offsets.length);
    return copy;
  }

  public byte[] encode() {
    int sizeBytes = 0;
    boolean sized = false;
    for (int label = 0; label < labelCount; label++) {
      sizeBytes += Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(sizes[label] | 1), 7);
      sized |= sizes[label] != 0;
    }
    var out =
        ByteBuffer.allocate(
                HEADER_BYTES + 16 * labelCount + (sized ? sizeBytes : 0) + 8 * linkCount)
            .order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(labelCount).putInt(linkCount).putLong(firstAddress).put((byte) (sized ? 1 : 0));
    take(out, 16 * labelCount).asLongBuffer().put(labels, 0, 2 * labelCount);
    for (int label = 0; sized && label < labelCount; label++) {
      long size = sizes[label];
      for (; size >= 0x80; size >>>= 7) {
        out.put((byte) (size | 0x80));
      }
      out.put((byte) size);
    }
    take(out, 4 * linkCount).asCharBuffer().put(ends, 0, 2 * linkCount);
    take(out, 4 * linkCount).asIntBuffer().put(offsets, 0, linkCount);
    return out.array();
  }

  /** Throws {@link IllegalArgumentException} if the bytes are no bundle. */
  public static Bundle decode(byte[] bytes) {
    return decode(bytes, new Bundle(0, 0, 0));
  }

  /**
   * Decodes into {@code spent} if that has room, because its memory is in the processor's cache.
   */
  public static Bundle decode(byte[] bytes, Bundle spent) {
    try {
      return read(bytes, spent);
    } catch (IndexOutOfBoundsException | BufferUnderflowException malformed) {
      throw new IllegalArgumentException("no bundle", malformed);
    }
  }

  private static Bundle read(byte[] bytes, Bundle spent) {
    var in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int labelCount = Objects.checkIndex(in.getInt(), MAX_LABELS + 1);
    int linkCount = Objects.checkIndex(in.getInt(), bytes.length / 8);
    Bundle bundle =
        labelCount <= spent.sizes.length && linkCount <= spent.offsets.length
            ? spent
            : new Bundle(
                Math.max(labelCount, spent.sizes.length),
                Math.max(linkCount, spent.offsets.length),
                0);
    bundle.firstAddress = in.getLong();
    Arrays.fill(bundle.sizes, 0, labelCount, 0);
    bundle.labelCount = labelCount;
    bundle.linkCount = linkCount;
    boolean sized = in.get() != 0;
    take(in, 16 * labelCount).asLongBuffer().get(bundle.labels, 0, 2 * labelCount);
    for (int label = 0; sized && label < labelCount; label++) {
      byte part = -1;
      for (int shift = 0; part < 0; shift += 7) {
        part = in.get();
        bundle.sizes[label] |= (part & 0x7fL) << shift;
      }
    }
    take(in, 4 * linkCount).asCharBuffer().get(bundle.ends, 0, 2 * linkCount);
    take(in, 4 * linkCount).asIntBuffer().get(bundle.offsets, 0, linkCount);
    for (int end = 0; end < 2 * linkCount; end++) {
      Objects.checkIndex(bundle.ends[end], labelCount);
    }
    return bundle;
  }

  private static ByteBuffer take(ByteBuffer buffer, int bytes) {
    ByteBuffer part = buffer.slice(buffer.position(), bytes).order(buffer.order());
    buffer.position(buffer.position() + bytes);
    return part;
  }
}
