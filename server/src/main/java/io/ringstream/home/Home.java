package io.ringstream.home;

import static com.google.common.base.Preconditions.checkState;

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
 * only after the last one is complete. It also keeps the bound names of the partitions for which
 * this node stands by.
 */
final class Home {
  final Memtable memtable;
  final RoundEnds rounds = new RoundEnds();
  private final NameRuns runs;
  private final List<Waiter> waiters = new ArrayList<>();

  /** It has missed the names of all earlier eras. */
  private final int firstEra;

  private int erasOnDisk;

  /** The latest attempt that it has heard of. */
  private long attempt;

  /** The era and the watermark of the last claim. */
  private int claimedEra;

  private long claimedWatermark = Long.MIN_VALUE;

  /** The names that windows have won and not yet bound. There are none between rounds. */
  private long unbound;

  /** This node's runs. It declines if it lacks one. */
  interface NameRuns {
    NameLookupResults lookUp(long[] fingerprints, int endEra);
  }

  Home(int firstEra, int memtableNames, NameRuns runs) {
    this.firstEra = firstEra;
    this.erasOnDisk = firstEra;
    this.claimedEra = firstEra;
    this.memtable = new Memtable(firstEra, memtableNames);
    this.runs = runs;
  }

  int erasOnDisk() {
    return erasOnDisk;
  }

  /**
   * Call this before anything that is done for an attempt. If that is a later one, the home first
   * drops the names of all that were not kept. Returns false if the attempt is over.
   */
  boolean enter(@Nullable Attempt next) {
    if (next == null || next.number() <= attempt) {
      return next == null || next.number() == attempt;
    }
    if (owesUndo(next)) {
      if (!memtable.canUndoAfter(next.kept())) {
        return false;
      }
      memtable.undoAfter(next.kept());
      claimedEra = Math.min(claimedEra, memtable.newestEra());
      claimedWatermark = Long.MIN_VALUE;
      unbound = 0;
      failWaiters("that attempt was abandoned");
    }
    checkState(unbound == 0, "attempt %s ended with %s unbound names", attempt, unbound);
    attempt = next.number();
    memtable.beginAttempt(attempt);
    return true;
  }

  /**
   * Whether it may still have names of rounds that were abandoned or undone before that attempt.
   */
  boolean owesUndo(@Nullable Attempt next) {
    return next != null && next.kept() < attempt && attempt < next.number();
  }

  /** If it declines, it has reserved nothing. */
  NameStates claim(ClaimNames request) {
    requirePartIn(request.era());
    enterRound(request.era(), request.watermark());
    var in = ByteBuffer.wrap(request.claims());
    int names = in.remaining() / ClaimCodec.CLAIM_BYTES;
    long[] fingerprints = new long[2 * names];
    byte[] pendingStates = new byte[names];
    for (int name = 0; name < names; name++) {
      fingerprints[2 * name] = in.getLong();
      fingerprints[2 * name + 1] = in.getLong();
      pendingStates[name] = in.get();
    }
    long eraStart = memtable.begin(request.era());
    memtable.makeRoom(names);
    var search = new Search(fingerprints, firstWholeEra(request.attempt()));
    int unknown = search.notInMemory - search.onDisk.foundCount();
    if (unknown > 0) {
      memtable.advanceTo(request.watermark());
    }
    unbound += unknown;
    var out =
        ByteBuffer.allocate(
            (names - unknown) * ClaimCodec.MAX_STATE_BYTES + unknown * ClaimCodec.MAX_WON_BYTES);
    for (int name = 0; name < names; name++) {
      memtable.prefetchBuckets(fingerprints, name);
      if (!search.putState(out, name)) {
        long entry =
            memtable.reserve(
                fingerprints[2 * name], fingerprints[2 * name + 1], pendingStates[name]);
        ClaimCodec.putState(out, ClaimCodec.WON, (int) (entry - eraStart));
      }
    }
    return new NameStates(ClaimCodec.written(out), null);
  }

  /** Returns the states of the awaited names. */
  CompletableFuture<byte[]> bind(BindNames request) {
    requirePartIn(request.era());
    checkState(request.era() >= claimedEra, "a bind came after era %s had ended", request.era());
    long eraStart = memtable.begin(request.era());
    byte[] standbyBinds = request.standbyBinds();
    if (standbyBinds != null) {
      enterRound(request.era(), StandbyBinds.watermarkOf(standbyBinds));
      memtable.advanceTo(claimedWatermark);
      StandbyBinds.addTo(memtable, standbyBinds);
    }
    var binds = ByteBuffer.wrap(request.binds());
    unbound -=
        request.attempt() == null
            ? bindAsAtLevelTwo(binds, eraStart)
            : new BindRecords(binds).bindAll(memtable, eraStart);
    checkState(unbound >= 0, "more names were bound than were won");
    var waiter = new Waiter(eraStart, request.awaited());
    waiters.add(waiter);
    waiters.removeIf(Waiter::replyIfBound);
    endRoundIfBound();
    return waiter.reply;
  }

  /** See {@link RoundEnds#claimed}. */
  void claimed(long round, int windows, int planned) {
    rounds.claimed(round, windows, planned);
    endRoundIfBound();
  }

  NameLookupResults find(LookUpAtHome request) {
    int endEra = firstWholeEra(request.attempt());
    var search = new Search(request.fingerprints(), request.fromEra() < endEra ? endEra : 0);
    NameLookupResults onDisk = search.onDisk;
    var found = new NameLookupResults(search.places.length);
    for (int name = 0; name < search.places.length; name++) {
      long entry = search.entries[name];
      int at = search.places[name];
      if (entry == Memtable.NONE && onDisk.isFound(at)) {
        found.put(
            name,
            onDisk.era(at),
            onDisk.address(at),
            onDisk.depth(at),
            onDisk.setHigh(at),
            onDisk.setLow(at),
            onDisk.setSize(at));
      } else if (entry != Memtable.NONE
          && memtable.isBound(entry)
          && (memtable.eraOf(entry) < erasOnDisk
              || memtable.existsAt(entry, request.watermark()))) {
        memtable.copyTo(found, name, entry);
      }
    }
    return found;
  }

  /** The names of an era that the ring has sealed, to be written to disk. */
  Memtable.Era endEra(int era) {
    checkState(era < claimedEra || unbound == 0, "era %s ended with unbound names", era);
    return memtable.end(era);
  }

  /** Notes that the runs have one more era, and returns its number. */
  int retireOldest() {
    memtable.end(erasOnDisk);
    return erasOnDisk++;
  }

  /** It leaves the memtable for the caller to close. */
  void close() {
    failWaiters("the ring epoch has ended");
  }

  private void failWaiters(String why) {
    List<Waiter> failed = List.copyOf(waiters);
    waiters.clear();
    failed.forEach(waiter -> waiter.reply.completeExceptionally(RpcException.unknown(why)));
  }

  private int bindAsAtLevelTwo(ByteBuffer in, long eraStart) {
    long setHigh = 0;
    long setLow = 0;
    long setSize = 0;
    int binds = 0;
    for (; in.hasRemaining(); binds++) {
      long entry = eraStart + in.getInt();
      long address = in.getLong();
      byte flags = in.get();
      if ((flags & ClaimCodec.SAME_SET) == 0) {
        setHigh = in.getLong();
        setLow = in.getLong();
        setSize = Varints.get(in);
      }
      memtable.bind(
          entry,
          address,
          flags & NameRecord.MAX_DEPTH,
          (flags & ClaimCodec.GROWN) != 0,
          setHigh,
          setLow,
          setSize);
    }
    return binds;
  }

  private void endRoundIfBound() {
    if (unbound == 0) {
      rounds.allBound();
    }
  }

  private void requirePartIn(int era) {
    if (era < firstEra) {
      throw RpcException.declined("this home began after that era did");
    }
  }

  /** The memtable lacks the names that a partition got before this node joined it. */
  private int firstWholeEra(@Nullable Attempt of) {
    return Math.max(memtable.firstEra(), Attempt.wholeFromOf(of));
  }

  /** A home sees only some of the gaps between rounds: those at a new era or watermark. */
  private void enterRound(int era, long watermark) {
    checkState(
        era >= memtable.newestEra() && watermark >= claimedWatermark,
        "a letter of era %s and watermark %s came after its round had ended",
        era,
        watermark);
    checkState(
        unbound == 0 || (era == claimedEra && watermark == claimedWatermark),
        "a round began while %s names of the last one were unbound",
        unbound);
    claimedEra = era;
    claimedWatermark = watermark;
  }

  /**
   * Where each of some names is: at an entry of the memtable, or else at a place of the lookup on
   * disk.
   */
  private final class Search {
    final long[] entries;
    final int[] places;
    final NameLookupResults onDisk;
    int notInMemory;

    Search(long[] fingerprints, int endEra) {
      this.entries = memtable.findAll(fingerprints);
      this.places = new int[entries.length];
      long[] rest = gatherRest(fingerprints);
      this.onDisk =
          endEra == 0 || notInMemory == 0
              ? new NameLookupResults(notInMemory)
              : runs.lookUp(rest, endEra);
    }

    /** Returns false if the name is new. */
    boolean putState(ByteBuffer out, int name) {
      int at = places[name];
      if (entries[name] != Memtable.NONE) {
        memtable.putState(out, entries[name]);
      } else if (onDisk.isFound(at)) {
        ClaimCodec.putState(out, onDisk.depth(at), onDisk.era(at));
        ClaimCodec.putSet(out, onDisk.setHigh(at), onDisk.setLow(at), onDisk.setSize(at));
      } else {
        return false;
      }
      return true;
    }

    private long[] gatherRest(long[] fingerprints) {
      long[] rest = new long[fingerprints.length];
      for (int name = 0; name < entries.length; name++) {
        rest[2 * notInMemory] = fingerprints[2 * name];
        rest[2 * notInMemory + 1] = fingerprints[2 * name + 1];
        places[name] = notInMemory;
        notInMemory += entries[name] == Memtable.NONE ? 1 : 0;
      }
      return Arrays.copyOf(rest, 2 * notInMemory);
    }
  }

  /** A window that waits for the names which others have won. */
  private final class Waiter {
    final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    private final long eraStart;
    private final int[] entries;
    private int bound;

    Waiter(long eraStart, int[] entries) {
      this.eraStart = eraStart;
      this.entries = entries;
    }

    boolean replyIfBound() {
      while (bound < entries.length && memtable.isBound(eraStart + entries[bound])) {
        bound++;
      }
      if (bound < entries.length) {
        return false;
      }
      var out = ByteBuffer.allocate(entries.length * ClaimCodec.MAX_STATE_BYTES);
      for (int entry : entries) {
        memtable.putState(out, eraStart + entry);
      }
      reply.complete(ClaimCodec.written(out));
      return true;
    }
  }
}
