package io.ringstream.shard.state;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.collect.Sets;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.metadata.TermStart;
import io.ringstream.model.Batch;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.shard.dedup.ProducerArchive;
import io.ringstream.shard.dedup.ProducerCalendar;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.index.PairCounts;
import io.ringstream.shard.index.RunBinding;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PurgedFiles;
import io.ringstream.shard.store.TermHistory;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft state machine of a shard replica: it moves batches from the log into the store, each
 * once. Its snapshot holds no links, only where they end; a replica that skips ahead fetches them
 * from the others afterwards. The same goes for the producers that are on disk.
 *
 * <pre>
 * snapshot = {@link SnapshotFrame} … | zstd(end i64 | stamped through i64 | producers | term history)
 * </pre>
 */
public final class ShardStateMachine implements ReplicatedStateMachine<List<AppendResult>> {
  public static final int PURGED_MAGIC = 0x52535047; // RSPG

  private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);
  private static final String LINKS = "links";

  /** Files of producers are merged only once a snapshot has them, and a lookup asks each file. */
  private static final int MAX_UNMERGED_SPILLS = 16;

  /** Holds salvaged links until the snapshot that replaces their entries is in place. */
  private static final String SALVAGED = "salvaged";

  private final Path folder;
  private final int shards;
  private final List<TermStart> supersedingTerms;
  private final Object asideLock = new Object();
  private final ProducerDedupTable producers = new ProducerDedupTable();
  private final EmptyBatchPositions emptyBatches = new EmptyBatchPositions();
  private @Nullable LinkStore store;

  /** Above {@code purgedThrough} while jobs are purged a second time. */
  private int mostPurged;

  private @Nullable LinkIndex index;
  private @Nullable PairCounts pairCounts;
  private @Nullable ProducerArchive archive;
  private @Nullable BatchFragment partial;
  private boolean partialHasLinks;
  private long term;
  private volatile TermHistory history = TermHistory.EMPTY;
  private TermHistory savedHistory = TermHistory.EMPTY;
  private volatile long stampedThrough;
  private volatile int purgedThrough;
  private long purgedEnd;
  private boolean listsPurgedFiles;

  private int snapshotSpills;
  private volatile boolean isJumping;

  /** Spares each reply to the leader a walk through the segments, while it is not set. */
  private final AtomicReference<@Nullable Object> unfinishedJump = new AtomicReference<>();

  private volatile boolean tellsLeader;
  private volatile int clearedHoles;

  /** The oldest entry with links that is not known to be acknowledged, if one is being watched. */
  private @Nullable Unsettled unsettled;

  private record Unsettled(long firstPosition, int earlierSpills) {}

  /**
   * What the leader appends. Its outcomes are those of the merged batches' parts, and then those of
   * the fragments.
   *
   * @param elapsedMillis the time since its last entry
   * @param lookups absent from the entries of releases before 0.3
   * @param gap of these positions, those that the replica lacks are to stay vacant. The others get
   *     its watermark, since their own was lost.
   */
  @StoredFormat
  public record Entry(
      long elapsedMillis,
      List<WatermarkRange> stamps,
      @JsonProperty("medleys") List<MergedBatches> mergedBatches,
      @JsonProperty("pieces") List<BatchFragment> fragments,
      @Nullable ProducerLookups lookups,
      @Since(FeatureLevels.THIRD) @Nullable WatermarkRange gap) {}

  public ShardStateMachine(Path folder, int shards) {
    this(folder, shards, List.of());
  }

  /** It skips the batches that those terms rule out, which a log keeps only after a gap. */
  public ShardStateMachine(Path folder, int shards, List<TermStart> supersedingTerms) {
    this.supersedingTerms = supersedingTerms;
    this.folder = folder;
    this.shards = shards;
  }

  /** Where the links end that a snapshot stands for. For tools. */
  public static long endOf(byte[] snapshot) {
    try (var in = new DataInputStream(new ZstdInputStream(new ByteArrayInputStream(snapshot)))) {
      return in.readLong();
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  /** The spills of producers whose files a snapshot needs. For tools. */
  public static ProducerCalendar.Spills spillsOf(byte[] snapshot) {
    var reader = new ShardStateMachine(Path.of(""), 1);
    reader.read(snapshot);
    return reader.producers.spills();
  }

  public LinkStore store() {
    return requireNonNull(store);
  }

  public LinkIndex index() {
    return requireNonNull(index);
  }

  public PairCounts pairCounts() {
    return requireNonNull(pairCounts);
  }

  /** Covers every gap that the store had before this call. */
  public TermHistory history() {
    return history;
  }

  /** The positions from {@link #stampedThrough} on that batches without links have taken. */
  public long[] emptyBatches() {
    return emptyBatches.toArray();
  }

  public ProducerDedupTable producers() {
    return producers;
  }

  public ProducerArchive archive() {
    return requireNonNull(archive);
  }

  public long stampedThrough() {
    return stampedThrough;
  }

  /**
   * How many of the first jobs have been applied to the stored bytes. Call it before reading from
   * the store.
   */
  public int purgedThrough() {
    return purgedThrough;
  }

  /** Records a purge of the links before {@code end}, up to which the log must have been erased. */
  public void notePurged(int through, long end) {
    purgedEnd = Math.max(purgedEnd, end);
    new RunBinding(index(), store()).markDoubtful();
    if (purgedThrough < mostPurged) {
      pairCounts().deleteAll();
    }
    mostPurged = Math.max(mostPurged, through);
    notePurged(through);
  }

  /** Lets {@link #lacksSkippedData} be true, which leaders of earlier releases cannot read. */
  public void tellLeaderOfSkippedData() {
    tellsLeader = true;
  }

  /** How many of the shard's holes are known to have no links here, since it was opened. */
  public int clearedHoles() {
    return clearedHoles;
  }

  public void noteClearedHoles(int count) {
    clearedHoles = count;
  }

  /** Deletes a run of the index that was built from other links. No purge may be due. */
  public void settleDoubtfulRun() {
    new RunBinding(index(), store()).settleOne();
  }

  public void notePurged(int through) {
    PurgedFiles files = PurgedFiles.NONE;
    if (listsPurgedFiles && through > 0) {
      files =
          store()
              .listPurged(
                  through,
                  purgedEnd,
                  Sets.union(index().fingerprints(), pairCounts().fingerprints()));
    }
    save(new PurgeMark(through, files));
  }

  /** Makes the record of purges list the files from now on. */
  public void listPurgedFiles() {
    if (!listsPurgedFiles) {
      listsPurgedFiles = true;
      if (purgedThrough > 0 && !PurgeMark.readIn(folder).listsFiles()) {
        notePurged(purgedThrough);
      }
    }
  }

  /** Has the jobs after the first {@code jobs} purged again. Call it before the log is opened. */
  public void forgetPurgesAfter(int jobs) {
    PurgeMark mark = PurgeMark.readIn(folder);
    save(new PurgeMark(Math.min(mark.through(), jobs), mark.files()));
  }

  @Override
  public synchronized void noteTerm(long next) {
    term = next;
  }

  @Override
  public synchronized List<AppendResult> apply(byte[] bytes) {
    Entry entry = CborCodec.decodeStored(bytes, Entry.class);
    // The log has saved the last snapshot before it applies another entry.
    archive().noteSnapshot(snapshotSpills);
    ProducerLookups lookups = entry.lookups();
    if (lookups == null) {
      producers.beginEarlierEntry(entry.elapsedMillis(), shards);
    } else {
      producers.beginEntry(entry.elapsedMillis(), lookups, archive());
    }
    for (WatermarkRange range : entry.stamps()) {
      if (range.from() == stampedThrough) {
        stamp(range);
      }
    }
    long endBefore = store().end();
    boolean isRuledOut = supersedingTerms.stream().anyMatch(it -> it.rulesOut(term, endBefore));
    if (entry.fragments().isEmpty() || isRuledOut) {
      abandon();
    }
    WatermarkRange gap = entry.gap();
    if (gap != null) {
      closeGap(gap);
    }
    var outcomes = new ArrayList<AppendResult>();
    if (!isRuledOut) {
      entry.mergedBatches().forEach(mergedBatch -> outcomes.addAll(apply(mergedBatch)));
      entry.fragments().forEach(fragment -> outcomes.add(apply(fragment)));
    }
    if (store().end() > endBefore) {
      history = history.after(term, bytes, endBefore);
      if (unsettled == null) {
        unsettled = new Unsettled(endBefore, producers.spillCount());
      }
    }
    if (lookups != null) {
      producers.endEntry(lookups.tableBytes(), archive());
    }
    return outcomes;
  }

  @Override
  public synchronized boolean canSnapshot() {
    return partial == null && !needsReplay();
  }

  @Override
  public synchronized boolean wantsSnapshot() {
    return producers.spillCount() - snapshotSpills >= MAX_UNMERGED_SPILLS;
  }

  @Override
  public boolean needsReplay() {
    return store().isOpenSegmentDamaged();
  }

  @Override
  public synchronized byte[] snapshot() {
    closeSegment();
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(SnapshotFrame.EMPTY_BATCHES.of(emptyBatches.toArray()));
    bytes.writeBytes(SnapshotFrame.SPILL_DIGESTS.of(producers.spills().digests().last()));
    try (var out =
        new DataOutputStream(new BufferedOutputStream(new ZstdOutputStream(bytes, 1), 1 << 16))) {
      out.writeLong(store().end());
      out.writeLong(stampedThrough);
      producers.write(out);
      snapshotSpills = producers.spillCount();
      out.write(history.toBytes());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  @Override
  public synchronized void open(byte @Nullable [] snapshot) {
    close();
    Path links = folder.resolve(LINKS);
    long end = read(snapshot);
    if (snapshot == null && Files.exists(links)) {
      LinkStore.deleteOpenSegment(links);
      RaftReplicaHandle.setAside(links);
    }
    setSalvagedAside();
    PurgeMark mark = PurgeMark.readIn(folder);
    purgedThrough = mark.through();
    purgedEnd = end;
    store = LinkStore.open(links, end, mark.files());
    // Without a snapshot the log starts again from nothing, and may bring back what was purged.
    if (purgedThrough > 0 && (snapshot == null || store.predatesPurge())) {
      LOG.info(
          "The log or a segment in {} is from before its last purge, so it is purged again",
          folder);
      save(PurgeMark.NONE);
    }
    saveHistory();
    index = new LinkIndex(folder.resolve("index"), end, purgedThrough);
    index.deleteRunsOlderThan(mark.files());
    new RunBinding(index, store).markDoubtful();
    mostPurged = purgedThrough;
    pairCounts = new PairCounts(folder, end, purgedThrough);
    pairCounts.deleteFilesOlderThan(mark.files());
    snapshotSpills = producers.spillCount();
    archive = new ProducerArchive(folder.resolve(ProducerArchive.FOLDER), producers.spills());
    unfinishedJump.set(new Object());
  }

  @Override
  public void beginJump() {
    isJumping = true;
  }

  @Override
  public boolean lacksSkippedData() {
    if (isJumping) {
      return tellsLeader;
    }
    Object jump = unfinishedJump.get();
    if (jump != null && !archive().awaitsFiles() && store().gaps().isEmpty()) {
      unfinishedJump.compareAndSet(jump, null);
    }
    return tellsLeader && unfinishedJump.get() != null;
  }

  @Override
  public synchronized void jumpTo(byte[] snapshot) {
    abandon();
    long end = read(snapshot);
    saveHistory();
    snapshotSpills = producers.spillCount();
    archive().require(producers.spills());
    synchronized (asideLock) {
      store().jumpTo(end);
      setSalvagedAside();
    }
    unfinishedJump.set(new Object());
    isJumping = false;
  }

  /**
   * Replays the entries into a second store. Its term history and its digests later show which of
   * its links and spills the shard has kept, so it does not matter here which entries were
   * committed.
   */
  @Override
  public void salvage(byte @Nullable [] snapshot, Iterator<LoggedEntry> entries) {
    if (!entries.hasNext()) {
      return;
    }
    synchronized (asideLock) {
      setSalvagedAside();
      var second = new ShardStateMachine(folder.resolve(SALVAGED), shards, supersedingTerms);
      second.open(snapshot);
      entries.forEachRemaining(
          entry -> {
            second.noteTerm(entry.term());
            second.apply(entry.data());
          });
      second.abandon();
      second.closeSegment();
      second.close();
    }
  }

  /** Makes all that was salvaged available, as links that are set aside and as spares. */
  public void setSalvagedAside() {
    Path salvaged = folder.resolve(SALVAGED);
    synchronized (asideLock) {
      if (Files.exists(salvaged.resolve(LINKS))) {
        RaftReplicaHandle.setAside(salvaged.resolve(LINKS), folder);
      }
      ProducerArchive.keepAsSpares(
          salvaged.resolve(ProducerArchive.FOLDER), folder.resolve(ProducerArchive.FOLDER));
      DurableFiles.deleteTree(salvaged);
    }
  }

  /** Deletes all that was set aside. The condition is tested while no snapshot can open a gap. */
  public boolean deleteAsideIf(BooleanSupplier isNeedless) {
    synchronized (asideLock) {
      boolean deletes = isNeedless.getAsBoolean();
      if (deletes) {
        DurableFiles.deleteTree(folder.resolve(RaftReplicaHandle.ASIDE));
      }
      return deletes;
    }
  }

  @Override
  public synchronized void close() {
    if (pairCounts != null) {
      pairCounts.close();
    }
    if (index != null) {
      index.close();
    }
    if (archive != null) {
      archive.close();
    }
    if (store != null) {
      store.close();
    }
  }

  private void closeGap(WatermarkRange gap) {
    abandon();
    if (store().end() < gap.to()) {
      store().skipTo(gap.to());
      store().commit();
    }
    if (stampedThrough < gap.to()) {
      stamp(new WatermarkRange(stampedThrough, gap.to(), gap.watermark()));
    }
  }

  private void stamp(WatermarkRange range) {
    producers.assignWatermark(range);
    stampedThrough = range.to();
    emptyBatches.forgetBefore(stampedThrough);
    if (unsettled != null && unsettled.firstPosition() < stampedThrough) {
      archive().noteSettled(unsettled.earlierSpills());
      unsettled = null;
    }
  }

  /** A batch's fragments follow each other in the log, and it counts only from its last. */
  private AppendResult apply(BatchFragment fragment) {
    if (partial == null
        || partial.batch() != fragment.batch()
        || partial.index() + 1 != fragment.index()) {
      abandon();
      if (fragment.index() > 0) {
        return new AppendResult.Incomplete();
      }
    }
    Batch.Origin origin = fragment.origin();
    AppendResult known = origin == null || !fragment.last() ? null : producers.decide(origin);
    if (known != null) {
      abandon();
      return known;
    }
    fragment.chunks().forEach(store()::append);
    partialHasLinks |= !fragment.chunks().isEmpty();
    if (!fragment.last()) {
      partial = fragment;
      return new AppendResult.Incomplete();
    }
    if (!partialHasLinks) {
      emptyBatches.add(store().end());
      store().skip();
    }
    store().commit();
    partial = null;
    partialHasLinks = false;
    if (origin != null) {
      producers.remember(origin, store().end());
    }
    return new AppendResult.Stored(store().end());
  }

  /**
   * A retry may have caught up with its first try, even in this merged batch. Its links are left
   * out.
   */
  private List<AppendResult> apply(MergedBatches mergedBatch) {
    abandon();
    var outcomes = new ArrayList<AppendResult>();
    var fresh = new BitSet();
    int row = 0;
    long end = store().end();
    for (MergedBatches.Part part : mergedBatch.parts()) {
      Batch.Origin origin = part.origin();
      AppendResult known = origin == null ? null : producers.decide(origin);
      if (known == null) {
        fresh.set(row, row + part.links());
        end += part.links();
        if (origin != null) {
          producers.remember(origin, end);
        }
      }
      outcomes.add(known == null ? new AppendResult.Stored(end) : known);
      row += part.links();
    }
    if (!fresh.isEmpty()) {
      store().append(mergedBatch.chunk().keeping(fresh));
      store().commit();
    }
    return outcomes;
  }

  private void closeSegment() {
    if (!history.equals(savedHistory)) {
      saveHistory();
    }
    store().closeSegment();
  }

  private void saveHistory() {
    history.saveIn(folder.resolve(LINKS));
    savedHistory = history;
  }

  private void abandon() {
    if (partial != null) {
      store().abandon();
      partial = null;
      partialHasLinks = false;
    }
  }

  /** Takes a snapshot's state, and returns where its links end. */
  private long read(byte @Nullable [] snapshot) {
    unsettled = null;
    emptyBatches.replace(
        snapshot == null ? new long[0] : SnapshotFrame.EMPTY_BATCHES.readIn(snapshot));
    if (snapshot == null) {
      stampedThrough = 0;
      producers.clear();
      history = TermHistory.EMPTY;
      return 0;
    }
    try (var in =
        new DataInputStream(
            new BufferedInputStream(
                new ZstdInputStream(new ByteArrayInputStream(snapshot)), 1 << 16))) {
      long end = in.readLong();
      stampedThrough = in.readLong();
      producers.read(in, SnapshotFrame.SPILL_DIGESTS.readIn(snapshot));
      // A snapshot of version 0.1 ends here, and so has an empty history.
      history = TermHistory.fromBytes(in.readAllBytes());
      return end;
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private void save(PurgeMark mark) {
    mark.saveIn(folder);
    purgedThrough = mark.through();
  }
}
