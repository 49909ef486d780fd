package io.ringstream.home;

import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Writes a window's requests to the homes, and reads their replies into it. Homes go by their
 * places in the {@link HomeRouter}.
 */
final class WindowClaims {
  private final Window window;
  private final FingerprintCache cache;

  /** For each home, the names that are claimed there. */
  private final int[][] claimed;

  /** For each name that was won or is pending, its entry at its home. */
  private final int[] entries;

  /** The names that were won, and whose homes have yet to be told their records. */
  private final boolean[] unbound;

  /** Takes what the cache knows. Only the other names are claimed. */
  WindowClaims(Window window, FingerprintCache cache, HomeRouter router) {
    int names = window.states.length;
    this.window = window;
    this.cache = cache;
    this.entries = new int[names];
    this.unbound = new boolean[names];
    int[] missed = new int[names];
    int misses = 0;
    int[] slots = cache.findAll(window.links.labelWords(), names);
    for (int name = 0; name < names; name++) {
      if (slots[name] == FingerprintCache.NONE) {
        missed[misses++] = name;
      } else {
        learnCached(name, slots[name]);
      }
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
    ByteBuffer out = null;
    int lastSet = Window.NONE;
    for (int name : claimed[home]) {
      if (!unbound[name] || !ClaimCodec.isDepth(window.states[name])) {
        continue;
      }
      unbound[name] = false;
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
    for (int name : names) {
      byte state = in.get();
      int eraOrEntry = (int) Varints.get(in);
      if (!ClaimCodec.isDepth(state)) {
        window.states[name] = state;
        entries[name] = eraOrEntry;
        unbound[name] = state == ClaimCodec.WON;
        continue;
      }
      long setHigh = in.getLong();
      long setLow = in.getLong();
      long size = Varints.get(in);
      learn(name, state, setHigh, setLow, size);
      if (FeederCache.fits(eraOrEntry, size)) {
        cache.put(
            window.high(name),
            window.low(name),
            setHigh,
            setLow,
            FeederCache.pack(eraOrEntry, size, state));
      }
    }
  }

  private void learnCached(int name, int slot) {
    long number = cache.number(slot);
    learn(
        name,
        FeederCache.depthOf(number),
        cache.labelHigh(slot),
        cache.labelLow(slot),
        FeederCache.sizeOf(number));
  }

  private void learn(int name, byte depth, long setHigh, long setLow, long size) {
    window.states[name] = depth;
    window.setOf[name] = window.sets.add(setHigh, setLow, size);
  }
}
