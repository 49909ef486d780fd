package io.ringstream.forest.journal;

import io.ringstream.model.LinkAddress;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The blocks and joins of one frame of a journal, and their bytes.
 *
 * <pre>
 * frame contents = blocks u8 | joins u8, plus 128 if a mask follows | mask i64: the blocks that are growths | the blocks | the joins
 * growth         = varint size | varint step of: 2 * the offset of its list of addresses + the end of its join's link that is its first name
 * block          = label (16 bytes) | varint: 2 * size + 1 of an earlier stage's set, or 2 * step of the entity's address
 * join           = a varint each: steps of src, dst, root, next, and the link's address
 * step           = the difference from that field's last value in the frame, zigzag encoded
 * </pre>
 *
 * Labels are random, but nearly all else follows on from the record before. So a scan's link takes
 * half of the 48 bytes that plain fields would, in each of three replicas and on the way there.
 */
public final class JournalFrame {
  private static final int MAX_RECORDS = 64;
  private static final int HEADER_BYTES = 2;
  private static final int HAS_GROWTHS = 128;
  private static final int JOIN_FIELDS = 5;
  private static final int SRC = 0;
  private static final int DST = 1;
  private static final int ROOT = 2;
  private static final int NEXT = 3;
  private static final int ADDRESS = 4;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long[] labels = new long[2 * MAX_RECORDS];
  private final long[] origins = new long[MAX_RECORDS];
  private final long[] joinFields = new long[JOIN_FIELDS * MAX_RECORDS];
  private long growths;
  private int blocks;
  private int joins;

  // The bytes that are being written or read, and how far that has got.
  private byte[] bytes = {};
  private int at;

  /**
   * A tree link.
   *
   * @param root the root of the set that it made
   * @param next the block that follows the absorbed root in the list of that set
   */
  public record Join(int src, int dst, int root, int next, long address) {}

  public static int blocksIn(ByteBuffer contents) {
    return contents.get(0);
  }

  static int joinsIn(ByteBuffer contents) {
    return contents.get(1) & (HAS_GROWTHS - 1);
  }

  public int blocks() {
    return blocks;
  }

  public int joins() {
    return joins;
  }

  boolean isFull() {
    return blocks == MAX_RECORDS || joins == MAX_RECORDS;
  }

  public long high(int block) {
    return labels[2 * block];
  }

  public long low(int block) {
    return labels[2 * block + 1];
  }

  /** The address of the block's entity, or minus the size of an earlier stage's set. */
  public long origin(int block) {
    return origins[block];
  }

  boolean isGrowth(int block) {
    return (growths >>> block & 1) != 0;
  }

  public int src(int join) {
    return (int) joinFields[JOIN_FIELDS * join + SRC];
  }

  public int dst(int join) {
    return (int) joinFields[JOIN_FIELDS * join + DST];
  }

  public int root(int join) {
    return (int) joinFields[JOIN_FIELDS * join + ROOT];
  }

  Join join(int join) {
    int first = JOIN_FIELDS * join;
    return new Join(
        src(join),
        dst(join),
        root(join),
        (int) joinFields[first + NEXT],
        joinFields[first + ADDRESS]);
  }

  void addBlock(long high, long low, long origin) {
    labels[2 * blocks] = high;
    labels[2 * blocks + 1] = low;
    origins[blocks++] = origin;
  }

  /** A growth has no label, and keeps its list in the place of a label's low half. */
  void addGrowth(long size, long list) {
    growths |= 1L << blocks;
    addBlock(0, list, -size);
  }

  void addJoin(int src, int dst, int root, int next, long address) {
    int first = JOIN_FIELDS * joins++;
    joinFields[first + SRC] = src;
    joinFields[first + DST] = dst;
    joinFields[first + ROOT] = root;
    joinFields[first + NEXT] = next;
    joinFields[first + ADDRESS] = address;
  }

  /** Moves all records into {@code scratch}, and returns the part that they fill. */
  ByteBuffer drainTo(byte[] scratch) {
    bytes = scratch;
    bytes[0] = (byte) blocks;
    bytes[1] = (byte) (growths == 0 ? joins : joins + HAS_GROWTHS);
    at = HEADER_BYTES;
    if (growths != 0) {
      WORDS.set(bytes, at, growths);
      at += Long.BYTES;
    }
    long lastEntity = 0;
    long lastList = 0;
    for (int block = 0; block < blocks; block++) {
      if (isGrowth(block)) {
        putVarint(-origins[block]);
        putVarint(zigzag(low(block) - lastList));
        lastList = low(block);
        continue;
      }
      WORDS.set(bytes, at, high(block));
      WORDS.set(bytes, at + Long.BYTES, low(block));
      at += 2 * Long.BYTES;
      if (origins[block] < 0) {
        putVarint(-origins[block] << 1 | 1);
      } else {
        long entity = LinkAddress.endLast(origins[block]);
        putVarint(zigzag(entity - lastEntity) << 1);
        lastEntity = entity;
      }
    }
    for (int field = 0; field < JOIN_FIELDS * joins; field++) {
      putVarint(zigzag(joinFields[field] - fieldBefore(field)));
    }
    growths = 0;
    blocks = 0;
    joins = 0;
    return ByteBuffer.wrap(bytes, 0, at);
  }

  /** Replaces this object's records with those of that frame. */
  JournalFrame read(ByteBuffer contents) {
    blocks = blocksIn(contents);
    joins = joinsIn(contents);
    bytes = contents.array();
    at = contents.arrayOffset() + HEADER_BYTES;
    growths = 0;
    if ((contents.get(1) & HAS_GROWTHS) != 0) {
      growths = (long) WORDS.get(bytes, at);
      at += Long.BYTES;
    }
    long lastEntity = 0;
    long lastList = 0;
    for (int block = 0; block < blocks; block++) {
      if (isGrowth(block)) {
        origins[block] = -getVarint();
        lastList += unzigzag(getVarint());
        labels[2 * block + 1] = lastList;
        continue;
      }
      labels[2 * block] = (long) WORDS.get(bytes, at);
      labels[2 * block + 1] = (long) WORDS.get(bytes, at + Long.BYTES);
      at += 2 * Long.BYTES;
      long origin = getVarint();
      if ((origin & 1) != 0) {
        origins[block] = -(origin >>> 1);
      } else {
        lastEntity += unzigzag(origin >>> 1);
        origins[block] = LinkAddress.ofEndLast(lastEntity);
      }
    }
    for (int field = 0; field < JOIN_FIELDS * joins; field++) {
      joinFields[field] = fieldBefore(field) + unzigzag(getVarint());
    }
    return this;
  }

  private long fieldBefore(int field) {
    return field < JOIN_FIELDS ? 0 : joinFields[field - JOIN_FIELDS];
  }

  private void putVarint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at++] = (byte) rest;
  }

  private long getVarint() {
    byte part = bytes[at++];
    long value = part & 0x7f;
    for (int shift = 7; part < 0; shift += 7) {
      part = bytes[at++];
      value |= (part & 0x7fL) << shift;
    }
    return value;
  }

  private static long zigzag(long step) {
    return step << 1 ^ step >> 63;
  }

  private static long unzigzag(long code) {
    return code >>> 1 ^ -(code & 1);
  }
}
