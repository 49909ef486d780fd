package io.ringstream.home;

import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecord;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.model.Varints;
import io.ringstream.platform.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which window brought each name of this node's partitions, during one ring epoch. The
 * first claim to arrive wins. That needs no order among windows, because the head starts a round
 * only after the last one is complete.
 */
final class Home {
  private static final int PREFETCH_NAMES = 64;

  private final NameRuns runs;

  /** One for each era from {@link #erasOnDisk} on. */
  private final List<Memtable> memtables = new ArrayList<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private int erasOnDisk;
  private int lastEraNames;

  /** This node's runs. It declines if it lacks one. */
  interface NameRuns {
    NameLookupResults lookUp(long[] fingerprints, int endEra);
  }

  Home(int firstEra, NameRuns runs) {
    this.erasOnDisk = firstEra;
    this.runs = runs;
  }

  int erasOnDisk() {
    return erasOnDisk;
  }

  /** If it declines, it has reserved nothing. */
  NameStates claim(ClaimNames request) {
    var in = ByteBuffer.wrap(request.claims());
    int names = in.remaining() / ClaimCodec.CLAIM_BYTES;
    long[] fingerprints = new long[2 * names];
    byte[] pendingStates = new byte[names];
    for (int name = 0; name < names; name++) {
      fingerprints[2 * name] = in.getLong();
      fingerprints[2 * name + 1] = in.getLong();
      pendingStates[name] = in.get();
    }
    Memtable newest = memtable(request.era());
    var search = new Search(fingerprints, erasOnDisk);
    NameLookupResults onDisk = search.onDisk;
    if (onDisk.foundCount() < search.notInMemory) {
      newest.advanceTo(request.watermark());
    }
    var out = ByteBuffer.allocate(names * ClaimCodec.MAX_STATE_BYTES);
    for (int name = 0; name < names; name++) {
      Memtable table = search.tables[name];
      int at = search.places[name];
      if (table != null) {
        table.putState(out, at);
      } else if (onDisk.isFound(at)) {
        ClaimCodec.putState(out, onDisk.depth(at), onDisk.era(at));
        ClaimCodec.putSet(out, onDisk.setHigh(at), onDisk.setLow(at), onDisk.setSize(at));
      } else {
        int entry =
            newest.reserve(fingerprints[2 * name], fingerprints[2 * name + 1], pendingStates[name]);
        ClaimCodec.putState(out, ClaimCodec.WON, entry);
      }
    }
    return new NameStates(ClaimCodec.written(out));
  }

  CompletableFuture<NameStates> bind(BindNames request) {
    Memtable table = memtable(request.era());
    long setHigh = 0;
    long setLow = 0;
    long setSize = 0;
    for (var in = ByteBuffer.wrap(request.binds()); in.hasRemaining(); ) {
      int entry = in.getInt();
      long address = in.getLong();
      byte flags = in.get();
      if ((flags & ClaimCodec.SAME_SET) == 0) {
        setHigh = in.getLong();
        setLow = in.getLong();
        setSize = Varints.get(in);
      }
      table.bind(
          entry,
          address,
          flags & NameRecord.MAX_DEPTH,
          (flags & ClaimCodec.GROWN) != 0,
          setHigh,
          setLow,
          setSize);
    }
    var waiter = new Waiter(table, request.awaited());
    waiters.add(waiter);
    waiters.removeIf(Waiter::replyIfBound);
    return waiter.reply;
  }

  NameLookupResults find(LookUpAtHome request) {
    var search =
        new Search(request.fingerprints(), request.fromEra() < erasOnDisk ? erasOnDisk : 0);
    NameLookupResults onDisk = search.onDisk;
    var found = new NameLookupResults(search.places.length);
    for (int name = 0; name < search.places.length; name++) {
      Memtable table = search.tables[name];
      int at = search.places[name];
      if (table == null && onDisk.isFound(at)) {
        found.put(
            name,
            onDisk.era(at),
            onDisk.address(at),
            onDisk.depth(at),
            onDisk.setHigh(at),
            onDisk.setLow(at),
            onDisk.setSize(at));
      } else if (table != null && table.isBound(at) && at < table.countAt(request.watermark())) {
        table.copyTo(found, name, at);
      }
    }
    return found;
  }

  Memtable memtable(int era) {
    while (erasOnDisk + memtables.size() <= era) {
      int expected = memtables.isEmpty() ? lastEraNames : memtables.getLast().count();
      memtables.add(new Memtable(erasOnDisk + memtables.size(), expected));
    }
    return memtables.get(era - erasOnDisk);
  }

  /** Searches the runs for one more era. Returns its memtable, for the caller to close. */
  Memtable retireOldest() {
    Memtable oldest = memtable(erasOnDisk);
    memtables.removeFirst();
    erasOnDisk++;
    lastEraNames = oldest.count();
    return oldest;
  }

  /** Returns the memtables, for the caller to close. */
  List<Memtable> close() {
    waiters.forEach(
        waiter ->
            waiter.reply.completeExceptionally(RpcException.unknown("the ring epoch has ended")));
    return memtables;
  }

  /**
   * Where each of some names is: at an entry of a memtable, or else at a place of the lookup on
   * disk.
   */
  private final class Search {
    final @Nullable Memtable[] tables;
    final int[] places;
    final NameLookupResults onDisk;
    int notInMemory;

    Search(long[] fingerprints, int endEra) {
      this.tables = new Memtable[fingerprints.length / 2];
      this.places = new int[tables.length];
      for (Memtable table : memtables) {
        for (int from = 0; from < tables.length; from += PREFETCH_NAMES) {
          findIn(table, fingerprints, from, Math.min(tables.length, from + PREFETCH_NAMES));
        }
      }
      long[] rest = new long[fingerprints.length];
      for (int name = 0; name < tables.length; name++) {
        if (tables[name] == null) {
          rest[2 * notInMemory] = fingerprints[2 * name];
          rest[2 * notInMemory + 1] = fingerprints[2 * name + 1];
          places[name] = notInMemory++;
        }
      }
      this.onDisk =
          endEra == 0
              ? new NameLookupResults(notInMemory)
              : runs.lookUp(Arrays.copyOf(rest, 2 * notInMemory), endEra);
    }

    private void findIn(Memtable table, long[] fingerprints, int from, int to) {
      table.prefetch(fingerprints, from, to);
      for (int name = from; name < to; name++) {
        int entry = table.find(fingerprints[2 * name], fingerprints[2 * name + 1]);
        if (entry != Memtable.NONE) {
          tables[name] = table;
          places[name] = entry;
        }
      }
    }
  }

  /** A window that waits for the names which others have won. */
  private static final class Waiter {
    final CompletableFuture<NameStates> reply = new CompletableFuture<>();
    private final Memtable table;
    private final int[] entries;
    private int bound;

    Waiter(Memtable table, int[] entries) {
      this.table = table;
      this.entries = entries;
    }

    boolean replyIfBound() {
      while (bound < entries.length && table.isBound(entries[bound])) {
        bound++;
      }
      if (bound < entries.length) {
        return false;
      }
      var out = ByteBuffer.allocate(entries.length * ClaimCodec.MAX_STATE_BYTES);
      for (int entry : entries) {
        table.putState(out, entry);
      }
      reply.complete(new NameStates(ClaimCodec.written(out)));
      return true;
    }
  }
}
