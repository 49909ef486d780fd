package io.ringstream.forest;

import io.ringstream.forest.journal.JournalContents;
import io.ringstream.forest.journal.JournalFrame;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.model.LinkAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * One stage of the ring. As the builder it joins the links that reach it. Once it is full it is
 * sealed, never changes again, and only relabels what passes through to the next. Then it is
 * {@linkplain #export exported} to disk, and leaves the ring.
 *
 * <p>A stage takes {@link WindowBundle}s. A growth is a block without a label, which is joined to
 * its set at once.
 */
public final class Stage implements AutoCloseable {
  private static final int MAX_CHANGES = 1 << 19;

  private final int index;
  private final UnionFind blocks;
  private final StageJournal journal;
  private final JournalContents journalContents;
  private final SizeUndoLog changes;
  private final SetIds ids;
  private final GrowingMemory pieceZones = new GrowingMemory();
  private final GrowingMemory lists = new GrowingMemory();
  private final AddressLists addressLists = new AddressLists(pieceZones, lists);
  private final GroupEventLog events = new GroupEventLog(addressLists);

  /** What this stage adds to the number of groups in each of a histogram's buckets. */
  private final long[] groups = new long[GroupSizeHistogram.BUCKETS];

  private boolean sealed;
  private long entities;
  private int joins;
  private long treeLinks;
  private long largest;

  /** An empty stage. The journal must be empty too. */
  public Stage(int index, int capacity, StageJournal journal) {
    this.index = index;
    this.blocks = new UnionFind(capacity);
    this.ids = new SetIds(blocks);
    this.journal = journal;
    this.journalContents = new JournalContents(journal);
    this.changes = new SizeUndoLog(Math.min(2 * capacity, MAX_CHANGES));
  }

  /** How many blocks fit in that much memory. */
  public static int capacityOf(long bytes) {
    return UnionFind.capacityOf(bytes);
  }

  /** The memory that a stage of that capacity takes. */
  public static long bytesOf(int capacity) {
    return UnionFind.bytesOf(capacity);
  }

  public void seal() {
    sealed = true;
  }

  public boolean isSealed() {
    return sealed;
  }

  /**
   * Passes a {@linkplain WindowBundleBuilder window} through this stage. A sealed stage returns it
   * relabelled. A builder takes all of it and returns nothing, and must have room for its
   * {@linkplain WindowBundleBuilder#blocks blocks}.
   */
  public Optional<byte[]> passWindow(byte[] encoded) {
    var window = new WindowBundle(encoded);
    var pass = new WindowPass(this, blocks, ids, events, window);
    if (sealed) {
      pass.relabel();
      return Optional.of(window.encode());
    }
    pass.build(pieceZones, lists);
    events.endBundle();
    return Optional.empty();
  }

  /** An entity lookup that the directory resolved through a later stage passes unchanged. */
  public EntityLookup pass(EntityLookup entityLookup) {
    int block = blocks.find(entityLookup.label().high(), entityLookup.label().low());
    if (block == UnionFind.NONE || entityLookup.stage() >= index) {
      return entityLookup;
    }
    int root = blocks.root(block);
    long size = blocks.size(root);
    return new EntityLookup(
        blocks.label(root), ids.idAt(root, size), size, index, block, blocks.first(root));
  }

  /**
   * Returns a snapshot point, and from now on keeps the undo records that are needed to read the
   * stage as of that point.
   */
  public GroupSizeHistogram.SnapshotPoint mark() {
    if (!sealed) {
      changes.watch(blocks.count());
      ids.keep();
    }
    return new GroupSizeHistogram.SnapshotPoint(
        blocks.count(), joins, addressLists.zoneCount(), changes.written());
  }

  /** Returns the encoded {@link LabelLookupResults} that this stage has for those labels. */
  public byte[] lookUp(long[] labels) {
    int[] found = blocks.findAll(labels, labels.length / 2);
    var out =
        ByteBuffer.allocate(found.length * (Integer.BYTES + LabelLookupResults.MAX_ENTRY_BYTES));
    for (int label = 0; label < found.length; label++) {
      if (found[label] != UnionFind.NONE) {
        LabelLookupResults.write(out.putInt(label), index, blocks, ids, found[label]);
      }
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  /** The stage must be sealed, and must stay open while the export is used. */
  public SealedStageWriter export(long generation, DirectoryPartitioner partitioning, Path folder) {
    journalContents.closeFrame();
    return new SealedStageWriter(
        generation,
        index,
        new SealedStageWriter.Contents(blocks, ids, journal, journalContents, pieceZones, lists),
        partitioning,
        folder);
  }

  /**
   * Returns the stage's current statistics. Its journal can later be truncated to exactly this
   * point.
   */
  public StageStats stats() {
    journalContents.closeFrame();
    List<Long> buckets =
        LongStream.of(groups).limit(GroupSizeHistogram.bucket(largest) + 1).boxed().toList();
    long room = blocks.count() + (ids.bytes() + pieceZones.size() + lists.size()) / bytesOf(1);
    return new StageStats(
        journal.end(), room, blocks.capacity(), entities, treeLinks, largest, buckets);
  }

  /**
   * What this stage did to groups with the links between those positions, at both of which a round
   * must have ended. It forgets all before {@code from}. Empty if it had no room for some of it.
   */
  public Optional<GroupEvents> changesBetween(long[] from, long[] to) {
    return events.between(from, to);
  }

  public MemberAndPathReader reader() {
    journalContents.closeFrame();
    return new MemberAndPathReader(index, blocks, journalContents, addressLists);
  }

  /** The snapshot point must come from {@link #mark} on this same object. */
  public StageSetScanner setsAt(GroupSizeHistogram.SnapshotPoint moment) {
    return new StageSetScanner(blocks, ids, addressLists, changes, moment);
  }

  @Override
  public void close() {
    blocks.close();
    ids.close();
    pieceZones.close();
    lists.close();
  }

  /** See {@link JournalFrame#origin} and {@link UnionFind#append}. */
  int addBlock(long high, long low, long origin) {
    journalContents.addBlock(high, low, origin);
    return blocks.append(high, low, count(origin));
  }

  void join(int src, int dst, long link) {
    int srcRoot = blocks.root(src);
    int dstRoot = blocks.root(dst);
    if (srcRoot != dstRoot) {
      int root = blocks.smaller(srcRoot, dstRoot);
      journalContents.addJoin(src, dst, root, blocks.first(root), link);
      events.joined(
          ids.high(srcRoot),
          ids.low(srcRoot),
          blocks.size(srcRoot),
          ids.high(dstRoot),
          ids.low(dstRoot),
          blocks.size(dstRoot),
          link);
      joinSets(src, srcRoot, dst, dstRoot);
    }
  }

  /** Adds new names to a block's set, and returns its root. */
  int grow(int block, long names, long firstAddress, long listOffset) {
    int root = blocks.root(block);
    int growth = blocks.append(0, 0, names);
    journalContents.addGrowth(names, firstAddress, listOffset);
    journalContents.addJoin(
        block, growth, root, blocks.first(root), LinkAddress.linkOf(firstAddress));
    countSet(uncount(root) + names);
    entities += names;
    treeLinks += names;
    blocks.join(root, block, growth, growth, joins++);
    return root;
  }

  void countNamesOfPieces(long names, long largestPiece) {
    entities += names;
    treeLinks += names;
    largest = Math.max(largest, largestPiece);
  }

  /** A piece's root has no tree link. */
  void countPieces(int bucket, long pieces) {
    groups[bucket] += pieces;
    treeLinks -= pieces;
  }

  /** Counts a new block, and returns its size. */
  private long count(long origin) {
    if (origin >= 0) {
      entities++;
      groups[0]++;
      largest = Math.max(largest, 1);
    }
    return origin >= 0 ? 1 : -origin;
  }

  private void joinSets(int src, int srcRoot, int dst, int dstRoot) {
    countSet(uncount(srcRoot) + uncount(dstRoot));
    treeLinks++;
    if (blocks.smaller(srcRoot, dstRoot) == srcRoot) {
      absorb(srcRoot, src, dstRoot, dst);
    } else {
      absorb(dstRoot, dst, srcRoot, src);
    }
  }

  private void absorb(int root, int outer, int absorbed, int inner) {
    blocks.join(root, outer, absorbed, inner, joins++);
    if (ids.differsFromLabel(absorbed)) {
      ids.include(root, ids.high(absorbed), ids.low(absorbed));
    }
  }

  private void countSet(long size) {
    groups[GroupSizeHistogram.bucket(size)]++;
    largest = Math.max(largest, size);
  }

  /** Takes a set that is about to be joined out of the counts, and returns its size. */
  private long uncount(int root) {
    long size = blocks.size(root);
    groups[GroupSizeHistogram.bucket(size)]--;
    changes.beforeJoin(root, size);
    return size;
  }
}
