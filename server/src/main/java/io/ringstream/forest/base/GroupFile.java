package io.ringstream.forest.base;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * One partition's members of the base's groups. A small group is whole at the home of its label. A
 * large one has a row in every partition that is home to some of its members. Groups are sorted by
 * size, largest first, and then by label.
 *
 * <pre>
 * header = shards | bytes of an address | members | inner members | groups
 * member = 2 * a leaf's tree link, with the leaf at its end, or 2 * its row of inner members + 1
 * inner  = a link with the member at its end | its tree link, which one member of a group lacks
 * group  = size (6 bytes) | label's low half (8) | high half (8) | first member (5)
 * </pre>
 */
public final class GroupFile {
  private static final long MEMBERS_OFFSET = PagedFile.PAYLOAD_BYTES;
  private static final int[] GROUP_COLUMNS = {6, 8, 8, 5};
  private static final int SIZE = 0;
  private static final int LOW = 1;
  private static final int HIGH = 2;
  private static final int FIRST_MEMBER = 3;
  private static final int ROWS_PER_READ = 512;
  private static final int MAX_ROWS_SCANNED = 64 * ROWS_PER_READ;

  private final AddressPacking packing;
  private final RowTable members;
  private final RowTable inner;
  private final RowTable groups;

  /**
   * Some members of a group.
   *
   * @param total how many members the partition has in all
   * @param treeLinks for each member an address, or {@link AddressPacking#NO_LINK}
   */
  public record Members(long total, long[] names, long[] treeLinks) {}

  /** A group, and its row in the file. */
  public record Listed(Label label, long size, long row) {}

  /**
   * Some groups.
   *
   * @param nextRow where the search goes on, or {@link #END}
   */
  public record Listing(List<Listed> groups, long nextRow) {
    public static final long END = -1;
  }

  private record Layout(int bytes, long members, long inner) {
    long innerOffset() {
      return RowTable.offsetAfter(MEMBERS_OFFSET, members, bytes);
    }

    long groupsOffset() {
      return RowTable.offsetAfter(innerOffset(), inner, bytes, bytes);
    }
  }

  public GroupFile(PagedFile file) {
    packing = new AddressPacking((int) file.field(0), (int) file.field(1));
    var layout = new Layout(packing.bytes(), file.field(2), file.field(3));
    members = new RowTable(file, MEMBERS_OFFSET, layout.members, layout.bytes);
    inner = new RowTable(file, layout.innerOffset(), layout.inner, layout.bytes, layout.bytes);
    groups = new RowTable(file, layout.groupsOffset(), file.field(4), GROUP_COLUMNS);
  }

  /** Up to {@code count} of this partition's members of the group, after the first {@code skip}. */
  public Members members(Label label, long size, long skip, int count) {
    long index = groups.search(0, groups.rows(), row -> compare(row, size, label) < 0);
    if (index == groups.rows() || compare(groups.row(index), size, label) != 0) {
      return new Members(0, new long[0], new long[0]);
    }
    long first = groups.row(index)[FIRST_MEMBER];
    long end = index + 1 < groups.rows() ? groups.row(index + 1)[FIRST_MEMBER] : members.rows();
    long from = Math.min(end, first + skip);
    long[][] rows = members.read(from, (int) Math.min(count, end - from));
    var page = new Members(end - first, new long[rows.length], new long[rows.length]);
    long[] indexes =
        Stream.of(rows).mapToLong(row -> row[0]).filter(member -> member % 2 == 1).toArray();
    Iterator<long[]> innerRows =
        List.of(inner.read(indexes.length == 0 ? 0 : indexes[0] / 2, indexes.length)).iterator();
    for (int i = 0; i < rows.length; i++) {
      long member = rows[i][0];
      long[] links = member % 2 == 1 ? innerRows.next() : new long[] {member / 2, member / 2};
      page.names[i] = packing.unpack(links[0]);
      page.treeLinks[i] = packing.unpack(links[1]);
    }
    return page;
  }

  /**
   * Up to {@code limit} groups within those sizes, from that row on.
   *
   * @param isHome whether a label with that low half belongs to this partition, which lists it
   */
  public Listing groups(long minSize, long maxSize, long fromRow, int limit, LongPredicate isHome) {
    long start = groups.search(fromRow, groups.rows(), row -> row[SIZE] > maxSize);
    var found = new ArrayList<Listed>();
    long index = start;
    while (index < groups.rows()) {
      for (long[] row : groups.read(index, (int) Math.min(ROWS_PER_READ, groups.rows() - index))) {
        if (row[SIZE] < minSize) {
          return new Listing(found, Listing.END);
        }
        if (found.size() == limit || index - start == MAX_ROWS_SCANNED) {
          return new Listing(found, index);
        }
        if (isHome.test(row[LOW])) {
          found.add(new Listed(new Label(row[HIGH], row[LOW]), row[SIZE], index));
        }
        index++;
      }
    }
    return new Listing(found, Listing.END);
  }

  private static int compare(long[] row, long size, Label label) {
    if (row[SIZE] != size) {
      return Long.compare(size, row[SIZE]);
    }
    return row[LOW] != label.low()
        ? Long.compareUnsigned(row[LOW], label.low())
        : Long.compareUnsigned(row[HIGH], label.high());
  }

  /** Takes members in the order of their groups. */
  public static final class Writer {
    private final PagedFileWriter file;
    private final AddressPacking packing;
    private final RowTable.Writer members;
    private final RowTable.Writer inner;
    private final RowTable.Writer groups;
    private long lastLow;
    private long lastHigh;

    /** The inner members are those that are not leaves. */
    public Writer(PagedFileWriter file, AddressPacking packing, long memberCount, long innerCount) {
      this.file = file;
      this.packing = packing;
      var layout = new Layout(packing.bytes(), memberCount, innerCount);
      members = new RowTable.Writer(file, MEMBERS_OFFSET, layout.bytes);
      inner = new RowTable.Writer(file, layout.innerOffset(), layout.bytes, layout.bytes);
      groups = new RowTable.Writer(file, layout.groupsOffset(), GROUP_COLUMNS);
    }

    /** Says which group the next member is of. */
    public void setGroup(long groupSize, long groupLow, long groupHigh) {
      if (members.rows() == 0 || groupLow != lastLow || groupHigh != lastHigh) {
        lastLow = groupLow;
        lastHigh = groupHigh;
        groups.put(groupSize);
        groups.put(groupLow);
        groups.put(groupHigh);
        groups.put(members.rows());
      }
    }

    public void addLeaf(long treeLink) {
      members.put(2 * packing.pack(treeLink));
    }

    public void addInner(long name, long treeLink) {
      members.put(2 * inner.rows() + 1);
      inner.put(packing.pack(name));
      inner.put(packing.pack(treeLink));
    }

    public void commit() {
      members.finish();
      inner.finish();
      groups.finish();
      file.commitWithHeader(
          packing.shards(), packing.bytes(), members.rows(), inner.rows(), groups.rows());
    }
  }
}
