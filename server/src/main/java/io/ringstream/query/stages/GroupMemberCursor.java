package io.ringstream.query.stages;

import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.UnionFind;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a listing of one group goes on. It holds all that is needed, so any node can serve the next
 * page, and no node keeps anything for it.
 *
 * <pre>
 * snapshot | group (16) | size i64 | for each run: stage i32, block i32, skipped (27 bits) and size (37)
 *                                 | for each tree link: -1 i32, 0 i32, address i64
 * </pre>
 */
record GroupMemberCursor(
    ListingSnapshot listingSnapshot, Label group, long size, List<GroupMemberRange> rest) {
  private static final int HEADER_BYTES = ListingSnapshot.BYTES + 24;
  private static final int MEMBER_RANGE_BYTES = 16;
  private static final int TREE_LINK = -1;

  GroupMemberCursor withRest(List<GroupMemberRange> memberRanges) {
    return new GroupMemberCursor(listingSnapshot, group, size, memberRanges);
  }

  byte[] encode() {
    var out = ByteBuffer.allocate(HEADER_BYTES + rest.size() * MEMBER_RANGE_BYTES);
    listingSnapshot.write(out).putLong(group.high()).putLong(group.low()).putLong(size);
    for (GroupMemberRange memberRange : rest) {
      switch (memberRange) {
        case GroupMemberRange.Run run ->
            out.putInt(run.stage())
                .putInt(run.block())
                .putLong((long) run.skipped() << UnionFind.SIZE_BITS | run.size());
        case GroupMemberRange.TreeLink treeLink ->
            out.putInt(TREE_LINK).putInt(0).putLong(treeLink.address());
        case GroupMemberRange.Entity _, GroupMemberRange.Inherited _ ->
            throw new IllegalStateException("a page was left half unfolded");
      }
    }
    return out.array();
  }

  static GroupMemberCursor decode(ByteBuffer in) {
    var cursor =
        new GroupMemberCursor(
            ListingSnapshot.read(in),
            new Label(in.getLong(), in.getLong()),
            in.getLong(),
            new ArrayList<>());
    while (in.hasRemaining()) {
      int stage = in.getInt();
      int block = in.getInt();
      long number = in.getLong();
      cursor
          .rest()
          .add(
              stage == TREE_LINK
                  ? new GroupMemberRange.TreeLink(number)
                  : new GroupMemberRange.Run(
                      stage,
                      block,
                      (int) (number >>> UnionFind.SIZE_BITS),
                      number & ((1L << UnionFind.SIZE_BITS) - 1)));
    }
    return cursor;
  }
}
