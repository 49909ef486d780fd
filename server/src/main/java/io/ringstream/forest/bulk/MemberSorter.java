package io.ringstream.forest.bulk;

import io.ringstream.forest.base.GroupFile;
import java.util.Arrays;

/**
 * Sorts a partition's members by group. Most members are leaves of large groups. Those are gathered
 * into <i>packs</i>, which take a fifth of the room.
 *
 * <pre>
 * pack = the key of {@link Channel#MEMBERS} (3 words) | number of leaves | their links
 * </pre>
 */
final class MemberSorter {
  private static final long MAX_GROUP_SIZE = 1L << 52;
  private static final int KEY_WORDS = 3;
  private static final int COUNT = KEY_WORDS;
  private static final int PACK_WORDS = 32;
  private static final int LEAVES_PER_PACK = PACK_WORDS - COUNT - 1;

  private final RecordSorter singles;
  private final RecordSorter packs;
  private final long minPackedSize;

  /** Each slot belongs to the first group that asks for it, which is likely to be the largest. */
  private final long[][] openPacks;

  private final long[] single = new long[Channel.MEMBERS.width];
  private long members;
  private long innerMembers;
  private boolean isReading;

  /** It takes that many eighths of the task's memory. */
  MemberSorter(TaskContext context, double eighths) {
    var keys =
        new RecordSorter.Keys(KEY_WORDS, NameTask.sizeKey(MAX_GROUP_SIZE), NameTask.sizeKey(1));
    singles = context.newSorter(single.length, keys, 0.6 * eighths);
    packs = context.newSorter(PACK_WORDS, keys, 0.4 * eighths);
    minPackedSize = (long) LEAVES_PER_PACK * context.spec.partitions();
    openPacks = new long[Math.ceilDiv(context.spec.cacheEntries(), 2)][0];
  }

  /** Takes the words of a record of {@link Channel#MEMBERS}. */
  void add(long sizeKey, long groupLow, long groupHigh, long nameLink, long treeLink) {
    members++;
    if (!LinkEnd.isLeaf(nameLink)) {
      innerMembers++;
    } else if (NameTask.sizeOf(sizeKey) >= minPackedSize
        && tryPack(sizeKey, groupLow, groupHigh, nameLink)) {
      return;
    }
    single[0] = sizeKey;
    single[1] = groupLow;
    single[2] = groupHigh;
    single[3] = nameLink;
    single[4] = treeLink;
    singles.add(single, single.length);
  }

  long members() {
    return members;
  }

  long innerMembers() {
    return innerMembers;
  }

  /** Does a little of the sorting, and returns whether {@link #writeNext} may be called. */
  boolean prepare() {
    if (!isReading) {
      isReading = true;
      Arrays.stream(openPacks)
          .filter(pack -> pack.length > 0 && pack[COUNT] > 0)
          .forEach(pack -> packs.add(pack, PACK_WORDS));
    }
    return singles.prepare() && packs.prepare();
  }

  /** Writes the next member or pack, or returns false if none is left. */
  boolean writeNext(GroupFile.Writer file) {
    boolean isPack = packs.hasRecord() && (!singles.hasRecord() || packComesFirst());
    RecordSorter next = isPack ? packs : singles;
    if (!next.hasRecord()) {
      return false;
    }
    file.setGroup(NameTask.sizeOf(next.get(0)), next.get(1), next.get(2));
    if (isPack) {
      for (int leaf = 1; leaf <= next.get(COUNT); leaf++) {
        file.addLeaf(LinkEnd.address(next.get(COUNT + leaf)));
      }
    } else if (LinkEnd.isLeaf(next.get(3))) {
      file.addLeaf(LinkEnd.address(next.get(3)));
    } else {
      file.addInner(LinkEnd.address(next.get(3)), WriteTask.address(next.get(4)));
    }
    next.advance();
    return true;
  }

  private boolean tryPack(long sizeKey, long groupLow, long groupHigh, long link) {
    int slot = (int) groupLow & (openPacks.length - 1);
    if (openPacks[slot].length == 0) {
      openPacks[slot] = Arrays.copyOf(new long[] {sizeKey, groupLow, groupHigh}, PACK_WORDS);
    }
    long[] pack = openPacks[slot];
    if (pack[1] != groupLow || pack[2] != groupHigh) {
      return false;
    }
    int count = (int) ++pack[COUNT];
    pack[COUNT + count] = link;
    if (count == LEAVES_PER_PACK) {
      packs.add(pack, PACK_WORDS);
      pack[COUNT] = 0;
    }
    return true;
  }

  private boolean packComesFirst() {
    int word = 0;
    while (word < KEY_WORDS - 1 && packs.get(word) == singles.get(word)) {
      word++;
    }
    return Long.compareUnsigned(packs.get(word), singles.get(word)) <= 0;
  }
}
