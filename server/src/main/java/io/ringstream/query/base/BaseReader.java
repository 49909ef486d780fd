package io.ringstream.query.base;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.forest.base.AddressPacking;
import io.ringstream.forest.base.GroupFile;
import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.query.base.BaseRequest.ListBaseGroups;
import io.ringstream.query.base.BaseRequest.ListBaseMembers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads a base for one question. */
public final class BaseReader {
  /** A cursor is a partition, and then a row of its groups. */
  private static final long ROWS_PER_PARTITION = 1L << 40;

  private final BaseSource source;
  private final int partitions;
  private final GapSplitter splitter;

  /** The path between two different names of one group of the base. */
  public record Gap(Label from, Label to, int maxHops) {}

  public BaseReader(BaseSource source) {
    this.source = source;
    this.partitions = source.partitioner().partitions();
    this.splitter = new GapSplitter(source);
  }

  /**
   * Up to {@code count} members from that offset on, each after its tree link. One member of a
   * group has none. A small group takes one round trip, and a large one three.
   */
  public CompletableFuture<List<GroupMemberRange>> members(
      Label group, long size, long offset, int count) {
    return membersIn(source.partitioner().ofLabel(group.low()), group, size, offset, count)
        .thenCompose(
            atHome ->
                atHome.total() == size
                    ? completedFuture(List.of(atHome))
                    : spreadMembers(group, size, offset, count))
        .thenApply(BaseReader::asRanges);
  }

  /**
   * Up to {@code limit} groups within those sizes, in at most two round trips. They come partition
   * by partition, and each partition's largest first.
   */
  public CompletableFuture<BaseGroupPage> groups(
      long minSize, long maxSize, long cursor, int limit) {
    int first = (int) (cursor / ROWS_PER_PARTITION);
    var listings = new ArrayList<CompletableFuture<GroupFile.Listing>>();
    listings.add(groupsIn(first, minSize, maxSize, cursor % ROWS_PER_PARTITION, limit));
    return listings
        .getFirst()
        .thenCompose(
            listing -> {
              int room = limit - listing.groups().size();
              if (listing.nextRow() == GroupFile.Listing.END && cursor % ROWS_PER_PARTITION == 0) {
                // Partitions have about as many each, so ask those that should fill the page.
                int end = Math.min(partitions, first + 1 + room / (listing.groups().size() + 1));
                for (int partition = first + 1; partition < end; partition++) {
                  listings.add(groupsIn(partition, minSize, maxSize, 0, room));
                }
              }
              return Futures.all(listings);
            })
        .thenApply(all -> page(first, all, limit));
  }

  /**
   * For each gap, at least one link of its path in the group's spanning tree, in order. The links
   * may leave smaller gaps before, between and after them.
   */
  public CompletableFuture<List<List<Hop>>> split(List<Gap> gaps) {
    return splitter.split(gaps);
  }

  private CompletableFuture<List<GroupFile.Members>> spreadMembers(
      Label group, long size, long offset, int count) {
    return Futures.all(
            IntStream.range(0, partitions)
                .mapToObj(at -> membersIn(at, group, size, 0, 0))
                .toList())
        .thenCompose(
            totals -> {
              var parts = new ArrayList<CompletableFuture<GroupFile.Members>>();
              long start = 0;
              for (int partition = 0; partition < partitions; partition++) {
                long end = start + totals.get(partition).total();
                long from = Math.max(start, offset);
                long to = Math.min(end, offset + count);
                if (from < to) {
                  parts.add(membersIn(partition, group, size, from - start, (int) (to - from)));
                }
                start = end;
              }
              if (start != size) {
                throw new IllegalStateException("the base has no such group");
              }
              return Futures.all(parts);
            });
  }

  private CompletableFuture<GroupFile.Members> membersIn(
      int partition, Label group, long size, long skip, int count) {
    return source.read(
        new ListBaseMembers(source.file(partition, Kind.GROUPS), group, size, skip, count));
  }

  private CompletableFuture<GroupFile.Listing> groupsIn(
      int partition, long minSize, long maxSize, long fromRow, int limit) {
    return source.read(
        new ListBaseGroups(
            source.file(partition, Kind.GROUPS), partitions, minSize, maxSize, fromRow, limit));
  }

  private static List<GroupMemberRange> asRanges(List<GroupFile.Members> parts) {
    var ranges = new ArrayList<GroupMemberRange>();
    for (GroupFile.Members part : parts) {
      for (int i = 0; i < part.names().length; i++) {
        if (part.treeLinks()[i] != AddressPacking.NO_LINK) {
          ranges.add(new GroupMemberRange.TreeLink(LinkAddress.linkOf(part.treeLinks()[i])));
        }
        ranges.add(new GroupMemberRange.Entity(part.names()[i]));
      }
    }
    return ranges;
  }

  private BaseGroupPage page(int firstPartition, List<GroupFile.Listing> listings, int limit) {
    var groups = new ArrayList<BaseGroupPage.Group>();
    long start = firstPartition * ROWS_PER_PARTITION;
    for (GroupFile.Listing listing : listings) {
      for (GroupFile.Listed group : listing.groups()) {
        if (groups.size() == limit) {
          return new BaseGroupPage(groups, start + group.row());
        }
        groups.add(new BaseGroupPage.Group(group.label(), group.size(), start + group.row()));
      }
      if (listing.nextRow() != GroupFile.Listing.END) {
        return new BaseGroupPage(groups, start + listing.nextRow());
      }
      start += ROWS_PER_PARTITION;
    }
    return new BaseGroupPage(
        groups, start == partitions * ROWS_PER_PARTITION ? BaseGroupPage.END : start);
  }
}
