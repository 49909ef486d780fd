package io.ringstream.shard;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.ringstream.api.Code;
import io.ringstream.consensus.Machine;
import io.ringstream.consensus.Seat;
import io.ringstream.control.Stamp;
import io.ringstream.disk.CheckedFile;
import io.ringstream.disk.DamagedFile;
import io.ringstream.link.Batch;
import io.ringstream.net.Stored;
import io.ringstream.net.Wire;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.store.LinkStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard: it moves batches from the log into the store, each once. Its snapshot holds
 * no links, only where they end; a copy that skips ahead borrows them from the others afterwards.
 *
 * <pre>
 * snapshot = zstd(end i64 | stamped through i64 | producers)
 * </pre>
 */
public final class ShardMachine implements Machine<List<Outcome>> {
  public static final int PURGED_MAGIC = 0x52535047; // RSPG

  private final Path folder;
  private final Producers producers;
  private @Nullable LinkStore store;
  private @Nullable LinkIndex index;
  private @Nullable Piece partial;
  private boolean partialHasLinks;
  private volatile long stampedThrough;
  private volatile int purgedThrough;

  /**
   * What the leader appends. Its outcomes are those of the medleys' parts, and then those of the
   * pieces.
   *
   * @param elapsedMillis the time since it last did
   */
  @Stored
  record Entry(long elapsedMillis, List<Stamp> stamps, List<Medley> medleys, List<Piece> pieces) {}

  ShardMachine(Path folder, int shards) {
    this.folder = folder;
    this.producers = new Producers(shards);
  }

  /** Where the links end that a snapshot stands for. For tools. */
  public static long endOf(byte[] snapshot) {
    try (var in = new DataInputStream(new ZstdInputStream(new ByteArrayInputStream(snapshot)))) {
      return in.readLong();
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  LinkStore store() {
    return requireNonNull(store);
  }

  LinkIndex index() {
    return requireNonNull(index);
  }

  long stampedThrough() {
    return stampedThrough;
  }

  /** The first so many orders have been applied to the stored bytes. Ask before reading from it. */
  int purgedThrough() {
    return purgedThrough;
  }

  void notePurged(int through) {
    CheckedFile.write(
        folder.resolve("purged"),
        PURGED_MAGIC,
        ByteBuffer.allocate(Long.BYTES).putLong(through).array());
    purgedThrough = through;
  }

  /** Null if the batch is new, and there is room to remember it. */
  synchronized @Nullable Outcome recall(Batch.Origin origin, long maxProducers) {
    return !producers.hasPlaceFor(origin.producer(), maxProducers)
        ? new Outcome.Refused(
            Code.TOO_MANY_PRODUCERS,
            "The cluster remembers as many of this token's producers as it can: use a known producer, or give the nodes more memory.")
        : producers.recall(origin);
  }

  @Override
  public synchronized List<Outcome> apply(byte[] bytes) {
    Entry entry = Wire.decodeStored(bytes, Entry.class);
    producers.age(entry.elapsedMillis());
    for (Stamp stamp : entry.stamps()) {
      if (stamp.from() == stampedThrough) {
        producers.stamp(stamp);
        stampedThrough = stamp.to();
      }
    }
    if (entry.pieces().isEmpty()) {
      abandon();
    }
    var outcomes = new ArrayList<Outcome>();
    entry.medleys().forEach(medley -> outcomes.addAll(apply(medley)));
    entry.pieces().forEach(piece -> outcomes.add(apply(piece)));
    return outcomes;
  }

  @Override
  public synchronized boolean canSnapshot() {
    return partial == null;
  }

  @Override
  public synchronized byte[] snapshot() {
    store().closeSegment();
    var bytes = new ByteArrayOutputStream();
    try (var out =
        new DataOutputStream(new BufferedOutputStream(new ZstdOutputStream(bytes, 1), 1 << 16))) {
      out.writeLong(store().end());
      out.writeLong(stampedThrough);
      producers.write(out);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  @Override
  public synchronized void open(byte @Nullable [] snapshot) {
    close();
    Path links = folder.resolve("links");
    long end = read(snapshot);
    if (snapshot == null && Files.exists(links)) {
      Seat.setAside(links);
    }
    // Without a snapshot the log starts again from nothing, and may bring back what was purged.
    if (snapshot == null && Files.exists(folder.resolve("purged"))) {
      notePurged(0);
    }
    purgedThrough = readPurged();
    store = LinkStore.open(links, end);
    index = new LinkIndex(folder.resolve("index"), end, purgedThrough);
  }

  @Override
  public synchronized void jumpTo(byte[] snapshot) {
    abandon();
    store().jumpTo(read(snapshot));
  }

  @Override
  public synchronized void close() {
    if (index != null) {
      index.close();
    }
    if (store != null) {
      store.close();
    }
  }

  /** A batch's pieces follow each other in the log, and it counts only from its last. */
  private Outcome apply(Piece piece) {
    if (partial == null
        || partial.batch() != piece.batch()
        || partial.index() + 1 != piece.index()) {
      abandon();
      if (piece.index() > 0) {
        return new Outcome.Incomplete();
      }
    }
    Batch.Origin origin = piece.origin();
    Outcome known = origin == null || !piece.last() ? null : producers.recall(origin);
    if (known != null) {
      abandon();
      return known;
    }
    piece.chunks().forEach(store()::append);
    partialHasLinks |= !piece.chunks().isEmpty();
    if (!piece.last()) {
      partial = piece;
      return new Outcome.Incomplete();
    }
    if (!partialHasLinks) {
      store().skip();
    }
    store().commit();
    partial = null;
    partialHasLinks = false;
    if (origin != null) {
      producers.remember(origin, store().end());
    }
    return new Outcome.Stored(store().end());
  }

  /** A retry may have caught up with its first try, even in this medley. Its links are left out. */
  private List<Outcome> apply(Medley medley) {
    abandon();
    var outcomes = new ArrayList<Outcome>();
    var fresh = new BitSet();
    int row = 0;
    long end = store().end();
    for (Medley.Part part : medley.parts()) {
      Batch.Origin origin = part.origin();
      Outcome known = origin == null ? null : producers.recall(origin);
      if (known == null) {
        fresh.set(row, row + part.links());
        end += part.links();
        if (origin != null) {
          producers.remember(origin, end);
        }
      }
      outcomes.add(known == null ? new Outcome.Stored(end) : known);
      row += part.links();
    }
    if (!fresh.isEmpty()) {
      store().append(medley.chunk().keeping(fresh));
      store().commit();
    }
    return outcomes;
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
    if (snapshot == null) {
      stampedThrough = 0;
      producers.clear();
      return 0;
    }
    try (var in =
        new DataInputStream(
            new BufferedInputStream(
                new ZstdInputStream(new ByteArrayInputStream(snapshot)), 1 << 16))) {
      long end = in.readLong();
      stampedThrough = in.readLong();
      producers.read(in);
      return end;
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private int readPurged() {
    Path file = folder.resolve("purged");
    try {
      byte[] bytes = Files.exists(file) ? CheckedFile.read(file, PURGED_MAGIC) : new byte[0];
      // Version 0.1 wrote four bytes, and its purges left out the taggings.
      return bytes.length == Long.BYTES ? (int) ByteBuffer.wrap(bytes).getLong() : 0;
    } catch (DamagedFile _) {
      return 0; // Purging again is harmless.
    }
  }
}
