package io.ringstream.forest;

import java.util.Arrays;

/**
 * Keeps the records of the names that were read lately from a generation's runs. Such a record
 * never changes. Every feeder's own cache holds much the same busy names, whereas each name has one
 * home, so the homes' caches add up over the cluster. See journal/names-at-homes.md.
 *
 * <pre>
 * number = set's size (36 bits) | era (23) | depth (5); the further number is the address
 * </pre>
 *
 * One thread at a time may use it.
 */
public final class NameRecordCache implements AutoCloseable {
  private static final int DEPTH_BITS = 5;
  private static final int ERA_BITS = 23;
  private static final int SIZE_SHIFT = ERA_BITS + DEPTH_BITS;

  private final FingerprintCache cache;
  private final long[] keys = new long[2 * FingerprintCache.BATCH];

  public NameRecordCache(long bytes) {
    this.cache = FingerprintCache.withFurtherNumber(bytes);
  }

  /**
   * Adds the records that it has of the names at {@code places}, and returns the other places. It
   * ignores the records of {@code endEra} and later.
   *
   * @param fingerprints two longs each
   */
  public int[] lookUp(long[] fingerprints, int[] places, int endEra, NameLookupResults found) {
    int[] missed = new int[places.length];
    int misses = 0;
    for (int from = 0; from < places.length; from += FingerprintCache.BATCH) {
      int count = Math.min(FingerprintCache.BATCH, places.length - from);
      for (int i = 0; i < count; i++) {
        keys[2 * i] = fingerprints[2 * places[from + i]];
        keys[2 * i + 1] = fingerprints[2 * places[from + i] + 1];
      }
      int[] slots = cache.findAll(keys, 0, count);
      for (int i = 0; i < count; i++) {
        if (slots[i] == FingerprintCache.NONE || eraOf(cache.number(slots[i])) >= endEra) {
          missed[misses++] = places[from + i];
        } else {
          copy(slots[i], found, places[from + i]);
        }
      }
    }
    return misses == places.length ? places : Arrays.copyOf(missed, misses);
  }

  /** Takes the records that have been found for the names at {@code places}. */
  public void remember(long[] fingerprints, int[] places, NameLookupResults found) {
    for (int place : places) {
      if (found.isFound(place) && fits(found.era(place), found.setSize(place))) {
        long number =
            found.setSize(place) << SIZE_SHIFT
                | (long) found.era(place) << DEPTH_BITS
                | found.depth(place);
        int slot =
            cache.put(
                fingerprints[2 * place],
                fingerprints[2 * place + 1],
                found.setHigh(place),
                found.setLow(place),
                number);
        cache.setFurtherNumber(slot, found.address(place));
      }
    }
  }

  @Override
  public void close() {
    cache.close();
  }

  private void copy(int slot, NameLookupResults found, int place) {
    long number = cache.number(slot);
    found.put(
        place,
        eraOf(number),
        cache.furtherNumber(slot),
        (int) number & ((1 << DEPTH_BITS) - 1),
        cache.labelHigh(slot),
        cache.labelLow(slot),
        number >>> SIZE_SHIFT);
  }

  private static boolean fits(int era, long setSize) {
    return era >>> ERA_BITS == 0 && setSize >>> (Long.SIZE - SIZE_SHIFT) == 0;
  }

  private static int eraOf(long number) {
    return (int) (number >>> DEPTH_BITS) & ((1 << ERA_BITS) - 1);
  }
}
