package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.api.Watch;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.rename.WatchFollower;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.watch.ListPatterns;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchLists;
import io.ringstream.watch.WatchMemory;
import io.ringstream.watch.WatchState;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** One limit on all watches together, of which each hunter may take a fixed part. */
record WatchRoom(ToLongFunction<WatchLists> size, long most, String what) {
  private static final int HUNTERS_TO_FILL_IT = 20;

  private static final List<WatchRoom> ALL =
      List.of(
          new WatchRoom(_ -> 1, 1_000, "watches"),
          new WatchRoom(WatchLists::names, 1_000_000, "names in all watches"),
          new WatchRoom(WatchLists::bytes, 40 << 20, "bytes of names in all watches"),
          new WatchRoom(
              lists -> lists.hasTargets() ? lists.names() : 0,
              Watch.MAX_NAMES,
              "names in watches with targets"),
          new WatchRoom(
              lists -> lists.isOnGroups() ? lists.names() : 0,
              10_000,
              "names in watches on groups"),
          new WatchRoom(lists -> lists.isOnLargeGroups() ? 1 : 0, 100, "watches with a min_size"),
          new WatchRoom(
              lists -> ListPatterns.of(lists).wide(),
              50_000,
              "networks, suffixes and users of any realm in all watches"),
          new WatchRoom(
              lists -> Objects.requireNonNullElse(lists.maxAlerts(), 0),
              1_000_000,
              "as the sum of all watches' max_alerts"));

  /** Throws the refusal if the watch does not fit. */
  static void require(PutWatch request, WatchState state, long memoryBytes) {
    WatchLists lists = request.lists().replacing(state.watches().get(request.id()));
    ALL.forEach(room -> room.check(request, lists, state));
    requireMemory(request, state, memoryBytes);
  }

  /** Whether all limits hold in that state, in which the cluster has added names to that watch. */
  static boolean fits(WatchState state, String id, long memoryBytes) {
    WatchLists lists = Objects.requireNonNull(state.watches().get(id)).lists();
    return lists.a().size() <= Watch.MAX_NAMES
        && lists.bytes() <= Watch.MAX_BYTES
        && WatchMemory.bytesOf(state) <= memoryBytes
        && ALL.stream().allMatch(room -> room.takenIn(state) <= room.most());
  }

  /** The limits, for the names that watches follow. */
  static WatchFollower.Room within(long memoryBytes) {
    return new WatchFollower.Room() {
      @Override
      public boolean fits(WatchState state, String id) {
        return WatchRoom.fits(state, id, memoryBytes);
      }

      @Override
      public boolean fitsOwner(WatchState state, String id, ClusterMetadata metadata) {
        String owner = Objects.requireNonNull(state.watches().get(id)).owner();
        return metadata
                .access()
                .tokens()
                .named(owner)
                .filter(it -> it.role() == Token.Role.HUNTER)
                .isEmpty()
            || ALL.stream()
                .allMatch(room -> room.takenBy(owner, state) <= room.most() / HUNTERS_TO_FILL_IT);
      }
    };
  }

  private long takenBy(String owner, WatchState state) {
    return state.watches().values().stream()
        .filter(watch -> watch.owner().equals(owner))
        .map(StoredWatch::listsAsCounted)
        .mapToLong(size)
        .sum();
  }

  private long takenIn(WatchState state) {
    return state.watches().values().stream().map(StoredWatch::listsAsCounted).mapToLong(size).sum();
  }

  /** Watches that already take too much, as after an upgrade, may still be shortened. */
  private static void requireMemory(PutWatch request, WatchState state, long memoryBytes) {
    StoredWatch old = state.watches().get(request.id());
    long added =
        WatchMemory.bytesOf(request.lists().replacing(old))
            - (old == null ? 0 : WatchMemory.bytesOf(old.lists()));
    long needed = WatchMemory.bytesOf(state) + added;
    if (added > 0 && needed > memoryBytes) {
      throw new Refusal(
          Code.CONFLICT,
          "The watches and their alerts would need %d MiB of a node's memory, and may take %d. Remove or shorten some watches, or raise the memory setting of every node."
              .formatted(Math.ceilDiv(needed, MemoryBudget.MIB), memoryBytes / MemoryBudget.MIB));
    }
  }

  private void check(PutWatch request, WatchLists lists, WatchState state) {
    long wanted = size.applyAsLong(lists);
    long all = wanted;
    long own = wanted;
    long replaced = 0;
    for (StoredWatch watch : state.watches().values()) {
      long taken = size.applyAsLong(watch.listsAsCounted());
      if (watch.id().equals(request.id())) {
        replaced = taken;
      } else {
        all += taken;
        own += watch.owner().equals(request.by()) ? taken : 0;
      }
    }
    // A hunter that was given more than its quota may still shorten what it has.
    long quota = most / HUNTERS_TO_FILL_IT;
    if (request.author().role() == Token.Role.HUNTER && own > quota && wanted > replaced) {
      throw new Refusal(
          Code.CONFLICT,
          String.format(
              Locale.ROOT,
              "A hunter may have %,d %s. Remove or shorten some of yours.",
              quota,
              what));
    }
    if (all > most) {
      throw new Refusal(
          Code.CONFLICT,
          String.format(
              Locale.ROOT,
              "There is room for %,d %s. Remove or shorten some watches.",
              most,
              what));
    }
  }
}
