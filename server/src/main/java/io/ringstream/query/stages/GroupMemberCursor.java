package io.ringstream.query.stages;

import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.MemberRangeCodec;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Where a listing of one group goes on. It holds all that is needed, so any node can serve the next
 * page, and no node keeps anything for it.
 *
 * <pre>
 * snapshot | group (16) | size i64 | the rest, as {@link MemberRangeCodec} writes it
 * </pre>
 */
record GroupMemberCursor(
    ListingSnapshot listingSnapshot, Label group, long size, List<GroupMemberRange> rest) {
  private static final int HEADER_BYTES = ListingSnapshot.BYTES + 24;

  GroupMemberCursor withRest(List<GroupMemberRange> memberRanges) {
    return new GroupMemberCursor(listingSnapshot, group, size, memberRanges);
  }

  byte[] encode() {
    byte[] ranges = MemberRangeCodec.encode(rest);
    var out = ByteBuffer.allocate(HEADER_BYTES + ranges.length);
    listingSnapshot.write(out).putLong(group.high()).putLong(group.low()).putLong(size);
    out.put(ranges);
    return out.array();
  }

  static GroupMemberCursor decode(ByteBuffer in) {
    return new GroupMemberCursor(
        ListingSnapshot.read(in),
        new Label(in.getLong(), in.getLong()),
        in.getLong(),
        MemberRangeCodec.decode(in));
  }
}
