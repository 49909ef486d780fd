package io.ringstream.shard.index;

import io.ringstream.shard.index.IndexFileMerger.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An external sort of a run's keys: they gather in memory, and spill to a draft's scratch files.
 */
final class SpilledKeys implements AutoCloseable {
  /** So many files of one size are merged, which bounds how many are ever open. */
  private static final int FILES_PER_MERGE = 64;

  private final LinkIndex index;
  private final RunDraft draft;
  private final long seed;
  private final long heapBytes;
  private final List<Spill> spills = new ArrayList<>();
  private Postings inMemory;
  private @Nullable IndexFileMerger merger;
  private List<Spill> merging = List.of();

  private record Spill(Path path, int merges) {}

  SpilledKeys(LinkIndex index, RunDraft draft, long seed, long heapBytes) {
    this.index = index;
    this.draft = draft;
    this.seed = seed;
    this.heapBytes = heapBytes;
    inMemory = new Postings(seed);
  }

  Postings inMemory() {
    return inMemory;
  }

  boolean isFull() {
    return !inMemory.isEmpty() && inMemory.heapBytes() >= heapBytes;
  }

  /** Writes out what is in memory, if that is full or no more will be added. */
  void spill(boolean isLast) throws IOException {
    if (isFull() || (isLast && !inMemory.isEmpty())) {
      try (IndexRunWriter writer = startFile(0)) {
        inMemory.writeTo(writer);
        writer.finish();
      }
      inMemory = new Postings(seed);
    }
  }

  /** Does a step of a merge. False if none is due; nothing else may be called until then. */
  boolean mergeSome() throws IOException {
    if (merger == null) {
      int first = spills.size() - FILES_PER_MERGE;
      if (first < 0 || spills.get(first).merges() != spills.getLast().merges()) {
        return false;
      }
      merging = List.copyOf(spills.subList(first, spills.size()));
      spills.removeAll(merging);
      merger = new IndexFileMerger(startFile(merging.getFirst().merges() + 1));
      add(merging, merger, Role.ADDS);
    }
    if (merger.step()) {
      close();
      index.deleteTemporaryFiles(merging.stream().map(Spill::path).toList());
    }
    return true;
  }

  void addTo(IndexFileMerger into, Role role) throws IOException {
    add(spills, into, role);
  }

  @Override
  public void close() throws IOException {
    if (merger != null) {
      merger.close();
      merger = null;
    }
  }

  private IndexRunWriter startFile(int merges) throws IOException {
    spills.add(new Spill(index.nextTemporaryFile(), merges));
    return draft.startScratchFile(spills.getLast().path());
  }

  private static void add(List<Spill> files, IndexFileMerger into, Role role) throws IOException {
    for (Spill spill : files) {
      into.add(IndexRunFile.open(spill.path()), role, 0, new BitSet());
    }
  }
}
