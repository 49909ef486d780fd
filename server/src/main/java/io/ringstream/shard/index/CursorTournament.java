package io.ringstream.shard.index;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Goes through the entries of several files in the order of their keys, and then of the files. It
 * is a tree of losers with offset-value codes: a key is represented by the first <i>column</i> of
 * five bytes in which it differs from the key that last beat it. The files' prefix compression
 * tells that column, so most matches compare two longs and read no key.
 *
 * <pre>
 * code = 0 u1 | 254 - the column's number u8 | its bytes u40 | how many it has u3 | input u12
 * </pre>
 */
final class CursorTournament {
  private static final int COLUMN_BYTES = 5;
  private static final int LAST_COLUMN = 254;
  private static final int INPUT_BITS = 12;
  private static final int VALUE_SHIFT = INPUT_BITS + 3;
  private static final int COLUMN_SHIFT = VALUE_SHIFT + Byte.SIZE * COLUMN_BYTES;
  private static final long INPUT_MASK = (1 << INPUT_BITS) - 1;
  private static final long SAME_KEY = 0;
  private static final long ENDED = Long.MAX_VALUE & ~INPUT_MASK;

  private final IndexFileCursor[] inputs;

  /** Input {@code i} is the leaf {@code inputs.length + i}, and node 1 is the root. */
  private final long[] losers;

  private long winner = ENDED;

  /** Each cursor must be at its first entry, or have ended. */
  CursorTournament(List<IndexFileCursor> cursors) {
    if (cursors.size() > INPUT_MASK) {
      throw new IllegalArgumentException("too many inputs: " + cursors.size());
    }
    inputs = cursors.toArray(IndexFileCursor[]::new);
    losers = new long[inputs.length];
    if (inputs.length > 0) {
      winner = playBelow(1);
    }
  }

  boolean hasEnded() {
    return winner >= ENDED;
  }

  /** The number of the cursor that is at the lowest entry. */
  int input() {
    return (int) (winner & INPUT_MASK);
  }

  /** Moves that cursor on, and returns whether the lowest entry still has the same key. */
  boolean next() throws IOException {
    int input = input();
    IndexFileCursor cursor = inputs[input];
    long code = cursor.next() ? codeOf(input, cursor.sharedBytes()) : ENDED | input;
    for (int node = (inputs.length + input) >>> 1; node > 0; node >>>= 1) {
      code = play(node, code, losers[node]);
    }
    winner = code;
    return (code & ~INPUT_MASK) == SAME_KEY;
  }

  private long playBelow(int node) {
    if (node < inputs.length) {
      return play(node, playBelow(2 * node), playBelow(2 * node + 1));
    }
    int input = node - inputs.length;
    return inputs[input].hasEnded() ? ENDED | input : codeOf(input, 0);
  }

  /** Leaves the loser at the node, and returns the winner. */
  private long play(int node, long one, long other) {
    if ((one ^ other) <= INPUT_MASK && one > INPUT_MASK && one < ENDED) {
      return breakTie(node, Math.min(one, other), Math.max(one, other));
    }
    // Which of the two wins cannot be predicted, so this has no branch.
    long swap = (one ^ other) & ((other - one) >> (Long.SIZE - 1));
    losers[node] = other ^ swap;
    return one ^ swap;
  }

  private long breakTie(int node, long earlier, long later) {
    IndexFileCursor one = inputs[(int) (earlier & INPUT_MASK)];
    IndexFileCursor other = inputs[(int) (later & INPUT_MASK)];
    int differsAt =
        Arrays.mismatch(one.keyBytes(), 0, one.keyLength(), other.keyBytes(), 0, other.keyLength());
    int shared = differsAt < 0 ? one.keyLength() : differsAt;
    boolean earlierWins = byteAt(one, shared) <= byteAt(other, shared);
    int loser = (int) ((earlierWins ? later : earlier) & INPUT_MASK);
    losers[node] = codeOf(loser, shared);
    return earlierWins ? earlier : later;
  }

  private static int byteAt(IndexFileCursor cursor, int at) {
    return at < cursor.keyLength() ? Byte.toUnsignedInt(cursor.keyBytes()[at]) : -1;
  }

  /** The code of an input's key, which shares that many bytes with a key that is not above it. */
  private long codeOf(int input, int shared) {
    IndexFileCursor cursor = inputs[input];
    if (shared == cursor.keyLength()) {
      return SAME_KEY | input;
    }
    int column = shared / COLUMN_BYTES;
    int length = Math.min(COLUMN_BYTES, cursor.keyLength() - column * COLUMN_BYTES);
    long bytes =
        KeyList.longAt(cursor.keyBytes(), column * COLUMN_BYTES) & ~(-1L >>> (Byte.SIZE * length));
    return (long) (LAST_COLUMN - column) << COLUMN_SHIFT
        | bytes >>> (Long.SIZE - Byte.SIZE * COLUMN_BYTES) << VALUE_SHIFT
        | (long) length << INPUT_BITS
        | input;
  }
}
