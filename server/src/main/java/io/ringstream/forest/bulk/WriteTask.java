package io.ringstream.forest.bulk;

import com.google.common.primitives.Longs;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.base.AddressPacking;
import io.ringstream.forest.base.GroupFile;
import io.ringstream.forest.base.TreeFile;
import io.ringstream.forest.file.ForestFileId.Kind;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Writes a partition's files: first its names and hooks, and then its members and groups. */
final class WriteTask extends NameTask {
  private final MemberSorter members = new MemberSorter(context, table == null ? 5 : 0.8);
  private final AddressPacking packing =
      AddressPacking.of(context.spec.shards(), Collections.max(context.spec.positions()));
  private final long expectedNames;
  private final long[] groupsBySize = new long[Long.SIZE];
  private long nameCount;
  private long largest;

  // Opened on first use, because a constructor that fails cannot be closed.
  private @Nullable NameRunWriter names;
  private TreeFile.@Nullable Writer tree;
  private GroupFile.@Nullable Writer groups;

  WriteTask(TaskContext context, long entities) {
    super(context, true);
    expectedNames = entities / context.spec.partitions();
    collect(Channel.MEMBERS, this::addMembers);
    collect(Channel.CORE_ROWS, this::writeCoreRows);
  }

  @Override
  boolean advanceAfterNames() {
    if (members.prepare()) {
      return members.writeNext(groups());
    }
    endSlice();
    return true;
  }

  @Override
  TaskSummary finish() {
    names().commit();
    tree().commit();
    groups().commit();
    if (table != null) {
      table.commit();
    }
    long[] counts = Arrays.copyOf(groupsBySize, GroupSizeHistogram.bucket(largest) + 1);
    return new TaskSummary(nameCount, 0, 0, 0, largest, Longs.asList(counts));
  }

  private void writeCoreRows(long[] rows, int length) {
    for (int at = 0; at < length; at += Channel.CORE_ROWS.width) {
      tree().addCoreRow(address(rows[at]), (int) rows[at + 1], (int) rows[at + 2]);
    }
  }

  @Override
  void takeName() {
    nameCount++;
    names().add(high, low, 0, address(nameLink), isLeaf ? 1 : 0, groupHigh, groupLow, groupSize);
    if (hasHook) {
      tree().addHook(low, high, address(treeLink), (int) hooks.get(3), hooks.get(4), hooks.get(5));
    }
    if (table != null && !isLeaf) {
      table.keepAnchor(low, high);
    }
    if (memberPartition() == context.task) {
      members.add(sizeKey(groupSize), groupLow, groupHigh, nameLink, treeLink);
    }
    if (low == groupLow && high == groupHigh) {
      groupsBySize[GroupSizeHistogram.bucket(groupSize)]++;
      largest = Math.max(largest, groupSize);
    }
  }

  private void addMembers(long[] records, int length) {
    for (int at = 0; at < length; at += Channel.MEMBERS.width) {
      members.add(records[at], records[at + 1], records[at + 2], records[at + 3], records[at + 4]);
    }
  }

  static long address(long link) {
    return link == LinkEnd.NONE ? AddressPacking.NO_LINK : LinkEnd.address(link);
  }

  private NameRunWriter names() {
    if (names == null) {
      names =
          new NameRunWriter(
              context.newBaseFile(Kind.NAMES), context.spec.partitioner(), expectedNames);
    }
    return names;
  }

  private TreeFile.Writer tree() {
    if (tree == null) {
      tree = new TreeFile.Writer(context.newBaseFile(Kind.TREE), packing);
    }
    return tree;
  }

  private GroupFile.Writer groups() {
    if (groups == null) {
      groups =
          new GroupFile.Writer(
              context.newBaseFile(Kind.GROUPS), packing, members.members(), members.innerMembers());
    }
    return groups;
  }
}
