package io.ringstream.forest;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.model.LinkAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * What a builder's latest bundles did to groups. It follows from the bundles alone, so a stage that
 * is fed again has it too. Every event names a link of its round, so any positions at which a round
 * ended divide the log. See journal/changes.md.
 *
 * <pre>
 * event = the group's id before it (16 bytes) | varint size before it | its link's address | growth or join
 * growth = varint: 2 * names + 1 if the smallest follows | the smallest fingerprint (16 bytes)
 * join   = 0 | the other group's id (16 bytes) | varint size
 * </pre>
 */
final class GroupEventLog {
  private static final long MAX_BYTES = 8 << 20;
  private static final long MAX_PIECE_BYTES = 32 << 20;
  private static final int BYTES_BESIDE_EVENTS = 64;
  private static final long NO_LINK = -1;

  private final AddressLists lists;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final VarintBuffer events = new VarintBuffer();
  private long bytes;
  private int zones;
  private long lastLink = NO_LINK;
  private long lastDroppedLink = NO_LINK;

  /** One bundle: any of its links, its events, and the zones that have its pieces. */
  private record Entry(long link, byte[] events, int fromZone, int toZone) {}

  GroupEventLog(AddressLists lists) {
    this.lists = lists;
  }

  void grew(long high, long low, long size, long names, long link) {
    begin(high, low, size, link).put(2 * names);
  }

  void grew(long high, long low, long size, long names, long link, long newHigh, long newLow) {
    begin(high, low, size, link).put(2 * names + 1).putLong(newHigh).putLong(newLow);
  }

  void joined(
      long high, long low, long size, long otherHigh, long otherLow, long otherSize, long link) {
    begin(high, low, size, link).put(0).putLong(otherHigh).putLong(otherLow).put(otherSize);
  }

  private VarintBuffer begin(long high, long low, long size, long link) {
    lastLink = LinkAddress.linkOf(link);
    return events.putLong(high).putLong(low).put(size).putAddress(lastLink);
  }

  void endBundle() {
    int fromZone = zones;
    zones = lists.zoneCount();
    if (events.position() == 0 && zones == fromZone) {
      return;
    }
    long link = events.position() > 0 ? lastLink : lists.firstLinkOf(fromZone);
    var out = ByteBuffer.allocate(events.position());
    events.drainTo(out);
    entries.add(new Entry(link, out.array(), fromZone, zones));
    bytes += out.capacity() + BYTES_BESIDE_EVENTS;
    while (bytes > MAX_BYTES) {
      dropOldest();
    }
  }

  /** See {@link Stage#changesBetween}. */
  Optional<GroupEvents> between(long[] from, long[] to) {
    while (!entries.isEmpty() && LinkAddress.isBefore(entries.element().link(), from)) {
      dropOldest();
    }
    if (lastDroppedLink != NO_LINK && !LinkAddress.isBefore(lastDroppedLink, from)) {
      return Optional.empty();
    }
    List<Entry> wanted =
        entries.stream().takeWhile(entry -> LinkAddress.isBefore(entry.link(), to)).toList();
    checkState(
        entries.stream().skip(wanted.size()).noneMatch(it -> LinkAddress.isBefore(it.link(), to)),
        "no round has ended at the positions of a step");
    var pieces = new ArrayList<ByteBuffer>();
    long pieceBytes = 0;
    for (Entry entry : wanted) {
      for (int zone = entry.fromZone(); zone < entry.toZone(); zone++) {
        pieces.add(lists.piecesOf(zone));
        pieceBytes += pieces.getLast().remaining();
      }
      if (pieceBytes > MAX_PIECE_BYTES) {
        return Optional.empty();
      }
    }
    return Optional.of(
        new GroupEvents(from, to, wanted.stream().map(Entry::events).toList(), pieces));
  }

  private void dropOldest() {
    Entry oldest = entries.remove();
    bytes -= oldest.events().length + BYTES_BESIDE_EVENTS;
    lastDroppedLink = oldest.link();
  }
}
