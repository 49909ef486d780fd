package io.ringstream.forest;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.model.LinkAddress;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A stretch of a {@link GroupEventLog}. It shares nothing with its stage, so any thread may read
 * it.
 *
 * @param events those of each bundle
 * @param pieces those of each zone, as {@link AddressLists} describes them
 */
public record GroupEvents(long[] from, long[] to, List<byte[]> events, List<ByteBuffer> pieces) {
  /**
   * Returns the changed groups, as many as fit in that many rows.
   *
   * @param earlier all the {@link ChangedGroup}s of the same step before these events
   */
  public GroupFold.Result fold(byte[] earlier, int maxRows) {
    var fold = new GroupFold(maxRows);
    ChangedGroup.decode(earlier).forEach(fold::resume);
    events.forEach(bytes -> addEvents(new VarintBuffer(ByteBuffer.wrap(bytes)), fold));
    // A piece may reach the builder after a join of the same round that names it.
    pieces.forEach(bytes -> addPieces(new VarintBuffer(bytes.duplicate()), fold));
    return fold.close();
  }

  private void addEvents(VarintBuffer in, GroupFold fold) {
    while (in.hasRemaining()) {
      int group = fold.group(in.getLong(), in.getLong(), in.get());
      long link = within(in.getAddress());
      long code = in.get();
      if (code == 0) {
        fold.join(group, fold.group(in.getLong(), in.getLong(), in.get()), link);
      } else {
        fold.grow(group, code / 2, link);
        if (code % 2 == 1) {
          fold.lowerId(group, in.getLong(), in.getLong());
        }
      }
    }
  }

  private void addPieces(VarintBuffer in, GroupFold fold) {
    // The first two names of a piece usually share a link.
    long[] links = new long[GroupFold.MAX_LINKS + 1];
    while (in.hasRemaining()) {
      long high = in.getLong();
      long low = in.getLong();
      int size = (int) in.get();
      for (int name = 0; name < size; name++) {
        links[Math.min(name, links.length - 1)] = LinkAddress.linkOf(in.getAddress());
      }
      within(links[0]);
      fold.piece(high, low, size, links);
    }
  }

  private long within(long link) {
    checkState(
        !LinkAddress.isBefore(link, from) && LinkAddress.isBefore(link, to),
        "a round has passed over the positions of a step");
    return link;
  }
}
