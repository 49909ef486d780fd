package io.ringstream.home;

import io.ringstream.forest.FingerprintCache;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes a window's requests to the homes, and reads their replies into it. Homes go by their
 * places in the {@link HomeRouter}.
 */
final class WindowClaims {
  private static final long UNCACHED = -1;

  private final Window window;
  private final HomeRouter router;
  private final FeederCache marks;
  private final FingerprintCache cache;

  /** For each home, the names that are claimed there. */
  private final int[][] claimed;

  /** For each name that was won or is pending, its entry at its home. */
  private final int[] entries;

  /** The names that were won, and whose homes have yet to be told their records. */
  private final boolean[] unbound;

  /** For each standby, the records that the homes have been told since it last was. */
  private final @Nullable StandbyBinds[] standbyBinds;

  /** What the cache is to keep for each name of a batch, apart from its set's label. */
  private final long[] numbers = new long[FingerprintCache.BATCH];

  private final long[] keys = new long[2 * FingerprintCache.BATCH];

  /** Takes what the cache knows. Only the other names are claimed. */
  WindowClaims(Window window, FeederCache feeder, HomeRouter router) {
    int names = window.states.length;
    this.window = window;
    this.router = router;
    this.standbyBinds = new StandbyBinds[router.homes()];
    this.marks = feeder;
    this.cache = feeder.names;
    this.entries = new int[names];
    this.unbound = new boolean[names];
    int[] missed = new int[names];
    int misses = 0;
    for (int from = 0; from < names; from += FingerprintCache.BATCH) {
      misses = readCache(from, Math.min(names, from + FingerprintCache.BATCH), missed, misses);
    }
    this.claimed = router.byHome(window.links.labelWords(), Arrays.copyOf(missed, misses));
  }

  byte[] claims(int home) {
    var out = ByteBuffer.allocate(claimed[home].length * ClaimCodec.CLAIM_BYTES);
    for (int name : claimed[home]) {
      out.putLong(window.high(name)).putLong(window.low(name));
      out.put(window.mayWait(name) ? ClaimCodec.PENDING_LEAF : ClaimCodec.PENDING);
    }
    return out.array();
  }

  void acceptClaimed(int home, NameStates reply) {
    accept(claimed[home], reply.states());
  }

  /** The records of the names that have been placed since the last call. */
  byte[] takeBinds(int home) {
    BindRecords out = null;
    for (int name : claimed[home]) {
      if (takeIfPlaced(name)) {
        out =
            out == null
                ? new BindRecords(
                    ByteBuffer.allocate(claimed[home].length * ClaimCodec.MAX_BIND_BYTES))
                : out;
        out.put(entries[name], window, name);
        addForStandby(name);
      }
    }
    return out == null ? new byte[0] : out.toArray();
  }

  /** The same for feature level 2, which has no standbys. */
  byte[] takeBindsAsAtLevelTwo(int home) {
    ByteBuffer out = null;
    int lastSet = Window.NONE;
    for (int name : claimed[home]) {
      if (!takeIfPlaced(name)) {
        continue;
      }
      out =
          out == null ? ByteBuffer.allocate(claimed[home].length * ClaimCodec.MAX_BIND_BYTES) : out;
      int set = window.setOf[name];
      int flags =
          (window.grown.get(name) ? ClaimCodec.GROWN : 0)
              | (set == lastSet ? ClaimCodec.SAME_SET : 0);
      out.putInt(entries[name])
          .putLong(window.address(name))
          .put((byte) (window.states[name] | flags));
      if (set != lastSet) {
        window.sets.put(out, set);
        lastSet = set;
      }
    }
    return out == null ? new byte[0] : ClaimCodec.written(out);
  }

  /** Call this after {@link #takeBinds} for all homes. */
  byte @Nullable [] takeStandbyBinds(int standby, long watermark) {
    StandbyBinds binds = standbyBinds[standby];
    standbyBinds[standby] = null;
    return binds == null ? null : binds.toArray(watermark);
  }

  private boolean takeIfPlaced(int name) {
    boolean isDue = unbound[name] && ClaimCodec.isDepth(window.states[name]);
    unbound[name] &= !isDue;
    return isDue;
  }

  private void addForStandby(int name) {
    int standby = router.standbyOf(window.low(name));
    if (standby >= 0) {
      StandbyBinds binds = standbyBinds[standby];
      if (binds == null) {
        binds = new StandbyBinds();
        standbyBinds[standby] = binds;
      }
      binds.add(window, name);
    }
  }

  /** The names at that home which other windows have won. */
  int[] pending(int home, boolean withLeaves) {
    int[] names = new int[claimed[home].length];
    int count = 0;
    for (int name : claimed[home]) {
      if (window.states[name] == ClaimCodec.PENDING
          || (withLeaves && window.states[name] == ClaimCodec.PENDING_LEAF)) {
        names[count++] = name;
      }
    }
    return Arrays.copyOf(names, count);
  }

  int[] entriesOf(int[] names) {
    int[] some = new int[names.length];
    Arrays.setAll(some, i -> entries[names[i]]);
    return some;
  }

  void accept(int[] names, byte[] states) {
    var in = ByteBuffer.wrap(states);
    for (int from = 0; from < names.length; from += FingerprintCache.BATCH) {
      int to = Math.min(names.length, from + FingerprintCache.BATCH);
      int known = 0;
      for (int i = from; i < to; i++) {
        numbers[i - from] = accept(names[i], in);
        if (numbers[i - from] != UNCACHED) {
          keys[2 * known++ + 1] = window.low(names[i]);
        }
      }
      window.sets.readCache();
      cache.prefetchBuckets(keys, 0, known);
      for (int i = from; i < to; i++) {
        if (numbers[i - from] != UNCACHED) {
          remember(names[i], numbers[i - from]);
        }
      }
    }
  }

  /** Returns the name's number for the cache, which must not outlast a provisional record. */
  private long accept(int name, ByteBuffer in) {
    byte flagged = in.get();
    byte state = (byte) (flagged & ~ClaimCodec.PROVISIONAL);
    int eraOrEntry = (int) Varints.get(in);
    window.states[name] = state;
    if (!ClaimCodec.isDepth(state)) {
      entries[name] = eraOrEntry;
      unbound[name] = state == ClaimCodec.WON;
      return UNCACHED;
    }
    long setHigh = in.getLong();
    long setLow = in.getLong();
    long size = Varints.get(in);
    window.setOf[name] = window.sets.add(setHigh, setLow, size);
    int mark = marks.markOf(eraOrEntry);
    return state == flagged && FeederCache.fits(mark, size)
        ? FeederCache.pack(mark, size, state)
        : UNCACHED;
  }

  /** Appends the names that the cache lacks to {@code missed}, and returns their new count. */
  private int readCache(int from, int to, int[] missed, int missedBefore) {
    int misses = missedBefore;
    int[] slots = cache.findAll(window.links.labelWords(), from, to);
    for (int name = from; name < to; name++) {
      int slot = slots[name - from];
      if (slot == FingerprintCache.NONE || !marks.isCurrent(cache.number(slot))) {
        slots[name - from] = FingerprintCache.NONE;
        missed[misses++] = name;
      } else {
        long number = cache.number(slot);
        window.states[name] = FeederCache.depthOf(number);
        window.setOf[name] =
            window.sets.add(
                cache.labelHigh(slot), cache.labelLow(slot), FeederCache.sizeOf(number));
      }
    }
    window.sets.readCache();
    for (int name = from; name < to; name++) {
      int slot = slots[name - from];
      if (slot != FingerprintCache.NONE
          && window.sets.latest(window.setOf[name]) != window.setOf[name]) {
        remember(name, cache.number(slot));
      }
    }
    return misses;
  }

  /** Caches the name with the latest label of its set, so that the next window need not find it. */
  private void remember(int name, long number) {
    int first = window.setOf[name];
    int latest = window.sets.latest(first);
    window.setOf[name] = latest;
    cache.put(
        window.high(name),
        window.low(name),
        window.sets.high(latest),
        window.sets.low(latest),
        latest == first ? number : FeederCache.withoutSize(number));
  }
}
