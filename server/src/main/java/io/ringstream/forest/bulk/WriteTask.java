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
  private static final long MAX_GROUP_SIZE = 1L << 52;

  private final RecordSorter members =
      context.newSorter(
          Channel.MEMBERS.width, new RecordSorter.Keys(3, sizeKey(MAX_GROUP_SIZE), sizeKey(1)), 5);
  private final long[] member = new long[Channel.MEMBERS.width];
  private final AddressPacking packing =
      AddressPacking.of(context.spec.shards(), Collections.max(context.spec.positions()));
  private final long expectedNames;
  private final long[] groupsBySize = new long[Long.SIZE];
  private long nameCount;
  private long innerMembers;
  private long largest;

  // Opened on first use, because a constructor that fails cannot be closed.
  private @Nullable NameRunWriter names;
  private TreeFile.@Nullable Writer tree;
  private GroupFile.@Nullable Writer groups;

  WriteTask(TaskContext context, long entities) {
    super(context);
    expectedNames = entities / context.spec.partitions();
    collect(Channel.MEMBERS, this::addMembers);
    collect(Channel.CORE_ROWS, this::writeCoreRows);
  }

  @Override
  boolean advance() {
    if (hasStreamed()) {
      writeName();
    } else if (!members.prepare()) {
      endSlice();
    } else if (members.hasRecord()) {
      writeMember();
    } else {
      return false;
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    names().commit();
    tree().commit();
    groups().commit();
    long[] counts = Arrays.copyOf(groupsBySize, GroupSizeHistogram.bucket(largest) + 1);
    return new TaskSummary(nameCount, 0, 0, 0, largest, Longs.asList(counts));
  }

  private void writeCoreRows(long[] rows, int length) {
    for (int at = 0; at < length; at += Channel.CORE_ROWS.width) {
      tree().addCoreRow(address(rows[at]), (int) rows[at + 1], (int) rows[at + 2]);
    }
  }

  private void writeName() {
    readName();
    nameCount++;
    names().add(high, low, 0, address(nameLink), isLeaf ? 1 : 0, groupHigh, groupLow, groupSize);
    if (hasHook) {
      tree().addHook(low, high, address(treeLink), (int) hooks.get(3), hooks.get(4), hooks.get(5));
    }
    if (memberPartition() == context.task) {
      member[0] = sizeKey(groupSize);
      member[1] = groupLow;
      member[2] = groupHigh;
      member[3] = nameLink;
      member[4] = treeLink;
      addMembers(member, member.length);
    }
    if (low == groupLow && high == groupHigh) {
      groupsBySize[GroupSizeHistogram.bucket(groupSize)]++;
      largest = Math.max(largest, groupSize);
    }
  }

  private void addMembers(long[] records, int length) {
    for (int at = 0; at < length; at += Channel.MEMBERS.width) {
      innerMembers += LinkEnd.isLeaf(records[at + 3]) ? 0 : 1;
    }
    members.add(records, length);
  }

  private void writeMember() {
    groups().setGroup(sizeOf(members.get(0)), members.get(1), members.get(2));
    if (LinkEnd.isLeaf(members.get(3))) {
      groups().addLeaf(address(members.get(3)));
    } else {
      groups().addInner(address(members.get(3)), address(members.get(4)));
    }
    members.advance();
  }

  private static long address(long link) {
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
              context.newBaseFile(Kind.GROUPS), packing, members.records(), innerMembers);
    }
    return groups;
  }
}
