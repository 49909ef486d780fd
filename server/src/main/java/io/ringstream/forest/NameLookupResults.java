package io.ringstream.forest;

import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The {@link NameRecord}s that a lookup found for a list of fingerprints, without an object for
 * each. Names go by their places in that list.
 *
 * <pre>
 * record = era + 1 (56 bits) and depth (8) | address | set's label (2 words) | set's size
 * wire   = for each name that was found: its place i32 | record
 * </pre>
 */
public final class NameLookupResults {
  private static final int WORDS = 5;

  /** Where each name's record begins in {@link #words}. Unknown names share the empty one at 0. */
  private final int[] starts;

  private long[] words = new long[16 * WORDS];
  private int end = WORDS;

  /** Starts with no record for any name. */
  public NameLookupResults(int names) {
    this.starts = new int[names];
  }

  public boolean isFound(int name) {
    return starts[name] != 0;
  }

  public int foundCount() {
    return end / WORDS - 1;
  }

  public int era(int name) {
    return (int) ((words[starts[name]] >>> Byte.SIZE) - 1);
  }

  public int depth(int name) {
    return (byte) words[starts[name]];
  }

  public long address(int name) {
    return words[starts[name] + 1];
  }

  public long setHigh(int name) {
    return words[starts[name] + 2];
  }

  public long setLow(int name) {
    return words[starts[name] + 3];
  }

  /** See {@link FirstSet#size}. */
  public long setSize(int name) {
    return words[starts[name] + 4];
  }

  /** The record of a name that was found, as an object. */
  public NameRecord record(int name, Label fingerprint) {
    var set = new FirstSet(new Label(setHigh(name), setLow(name)), setSize(name));
    return new NameRecord(fingerprint, era(name), address(name), depth(name), set);
  }

  /** Adds the record of a name that has none yet. */
  public void put(
      int name, int era, long address, int depth, long setHigh, long setLow, long setSize) {
    int at = append(name);
    words[at] = (era + 1L) << Byte.SIZE | depth;
    words[at + 1] = address;
    words[at + 2] = setHigh;
    words[at + 3] = setLow;
    words[at + 4] = setSize;
  }

  public byte[] encode() {
    var out = ByteBuffer.allocate(foundCount() * (Integer.BYTES + WORDS * Long.BYTES));
    for (int name = 0; name < starts.length; name++) {
      if (isFound(name)) {
        out.putInt(name);
        for (int word = 0; word < WORDS; word++) {
          out.putLong(words[starts[name] + word]);
        }
      }
    }
    return out.array();
  }

  /** Adds the records of a reply about the names at {@code places}. */
  public void merge(byte[] encoded, int[] places) {
    for (var in = ByteBuffer.wrap(encoded); in.hasRemaining(); ) {
      int at = append(places[in.getInt()]);
      for (int word = 0; word < WORDS; word++) {
        words[at + word] = in.getLong();
      }
    }
  }

  private int append(int name) {
    if (end == words.length) {
      words = Arrays.copyOf(words, 2 * end);
    }
    starts[name] = end;
    end += WORDS;
    return starts[name];
  }
}
