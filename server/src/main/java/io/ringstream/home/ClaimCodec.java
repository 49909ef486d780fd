package io.ringstream.home;

import io.ringstream.forest.NameRecord;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The bytes that a {@link Window} and a {@link Home} exchange.
 *
 * <pre>
 * claim = fingerprint (16 bytes) | the state that other windows see if this one wins, u8
 * state = a depth and the flag PROVISIONAL, u8 | era, varint | set
 *         or WON, PENDING or PENDING_LEAF, u8 | the name's entry, counted from the era's first, varint
 * bind  = entry i32 | address i64 | depth and flags, u8 | set, unless it has the flag SAME_SET
 * set   = label (16 bytes) | the size of the piece with that label, or 0 if a sealed stage has the set, varint
 * </pre>
 *
 * From feature level 3 on, binds are {@link BindRecords}.
 */
final class ClaimCodec {
  static final int CLAIM_BYTES = 17;
  static final int MAX_STATE_BYTES = 28;
  static final int MAX_WON_BYTES = 6;
  static final int MAX_BIND_BYTES = 35;

  /** The name is new, and this window must bind it. */
  static final byte WON = NameRecord.MAX_DEPTH + 1;

  /** Another window has won the name, and binds it without waiting for any other. */
  static final byte PENDING = WON + 1;

  /** Another window has won the name, and may first wait for a name that is {@link #PENDING}. */
  static final byte PENDING_LEAF = WON + 2;

  /** The name is added to an existing set, and is not part of a piece. */
  static final int GROWN = 0x20;

  static final int SAME_SET = 0x40;

  /** The record is of the attempt under way, which may yet be abandoned. */
  static final int PROVISIONAL = 0x40;

  private ClaimCodec() {}

  static boolean isDepth(byte state) {
    return state <= NameRecord.MAX_DEPTH;
  }

  static void putSet(ByteBuffer out, long high, long low, long size) {
    Varints.put(out.putLong(high).putLong(low), size);
  }

  static void putState(ByteBuffer out, int state, int eraOrEntry) {
    Varints.put(out.put((byte) state), eraOrEntry);
  }

  static byte[] written(ByteBuffer out) {
    return Arrays.copyOf(out.array(), out.position());
  }
}
