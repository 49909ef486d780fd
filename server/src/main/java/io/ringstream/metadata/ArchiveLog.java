package io.ringstream.metadata;

import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.os.PageCache;
import io.ringstream.platform.rpc.RpcException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only log of numbered records that the controller has committed and that never change.
 * Every node has a replica. Memory holds 8 bytes for each record. Any thread may read it.
 *
 * <p>Each file is named after the last number before it, and the newest is rewritten until it is
 * full. The log ends where that chain of files breaks, so damage only makes it shorter, and it is
 * then copied again like any other records that it lacks. A start reads only the files that {@link
 * ArchiveIndex} does not cover, so damage to the others is found by a read or by the scrub.
 */
public final class ArchiveLog {
  public static final int MAGIC = 0x52534849; // RSHI
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveLog.class);
  private static final int FILE_BYTES = 128 << 10;

  private final Path folder;
  private final ArchiveIndex index;
  private volatile List<Volume> volumes;
  private long warnedAt = -1;

  /** One record. {@code key} lets a search skip files without reading them. */
  public record Entry(long number, long key, byte[] bytes) {}

  @StoredFormat
  record Contents(List<Entry> entries) {}

  /** The file with the records above {@code after}, up to {@code last}. */
  record Volume(long after, long last, long[] keys, long bytes) {
    static Volume of(long after, List<Entry> entries) {
      long[] keys = entries.stream().mapToLong(Entry::key).toArray();
      return new Volume(after, entries.getLast().number(), keys, size(entries));
    }

    boolean has(LongPredicate key) {
      return LongStream.of(keys).anyMatch(key);
    }
  }

  ArchiveLog(Path folder) {
    this.folder = folder;
    this.index = new ArchiveIndex(folder);
    volumes = index.load().stream().takeWhile(it -> Files.exists(file(it.after()))).toList();
    index.limitTo(volumes.size());
    openFollowingFiles();
  }

  /** The number of the last record, or 0. It has all records up to that one. */
  public long last() {
    List<Volume> all = volumes;
    return all.isEmpty() ? 0 : all.getLast().last();
  }

  /** A number that the log does not reach without its newest file, or 0 if it has none. */
  long startOfNewestFile() {
    List<Volume> all = volumes;
    return all.isEmpty() ? 0 : all.getLast().after() + 1;
  }

  /** Durably adds the records that follow {@code after}, unless the log now ends before that. */
  public synchronized void append(long after, List<Entry> entries) {
    List<Entry> rest = entries;
    while (after <= last() && !rest.isEmpty()) {
      try {
        fillOneFile(rest);
      } catch (RpcException damaged) {
        return;
      }
      rest = rest.stream().filter(entry -> entry.number() > last()).toList();
    }
    index.extendOver(volumes);
  }

  /**
   * The first records above {@code after}, until they fill {@code bytes}.
   *
   * @throws RpcException if a file is damaged
   */
  public List<Entry> after(long after, long bytes) {
    var found = new ArrayList<Entry>();
    for (Volume volume : volumes) {
      if (volume.last() > after && size(found) < bytes) {
        read(volume).stream().filter(entry -> entry.number() > after).forEach(found::add);
      }
    }
    return found;
  }

  /** Whether any record has such a key. It reads no file. */
  boolean has(LongPredicate key) {
    return volumes.stream().anyMatch(volume -> volume.has(key));
  }

  /** The numbers of those records that have such a key. It reads no file, but needs them all. */
  LongStream numbers(LongPredicate key, long after, long through) {
    List<Volume> all = volumes;
    if (through > Math.max(after, all.isEmpty() ? 0 : all.getLast().last())) {
      throw RpcException.declined(JobAndAuditArchive.INCOMPLETE);
    }
    return all.stream()
        .flatMapToLong(
            volume ->
                LongStream.rangeClosed(
                        Math.max(after, volume.after()) + 1, Math.min(through, volume.last()))
                    .filter(
                        number -> key.test(volume.keys()[(int) (number - volume.after() - 1)])));
  }

  /**
   * The last records with such a key up to that number, oldest first, until they fill {@code
   * bytes}.
   */
  List<Entry> newest(LongPredicate key, long through, long bytes) {
    var found = new ArrayList<Entry>();
    long left = bytes;
    for (Volume volume : volumes.reversed()) {
      if (left > 0 && volume.after() < through && volume.has(key)) {
        for (Entry entry : read(volume).reversed()) {
          if (left > 0 && entry.number() <= through && key.test(entry.key())) {
            found.add(entry);
            left -= entry.bytes().length;
          }
        }
      }
    }
    return found.reversed();
  }

  /** Verifies every file, and ends the log before the first that is damaged. */
  void scrub() {
    try {
      volumes.forEach(volume -> PageCache.evict(file(volume.after())));
      volumes.forEach(this::read);
    } catch (RpcException damaged) {
      // The read has already logged the damage.
    }
  }

  private void fillOneFile(List<Entry> entries) {
    long last = last();
    boolean isOpen = !volumes.isEmpty() && volumes.getLast().bytes() < FILE_BYTES;
    long after = isOpen ? volumes.getLast().after() : last;
    var contents = new ArrayList<>(isOpen ? read(volumes.getLast()) : List.<Entry>of());
    long bytes = size(contents);
    for (Entry entry : entries) {
      if (entry.number() > last && bytes < FILE_BYTES) {
        contents.add(entry);
        bytes += entry.bytes().length;
      }
    }
    if (!contents.isEmpty()) {
      DurableFiles.createDirectories(folder);
      ChecksummedFile.write(file(after), MAGIC, CborCodec.encode(new Contents(contents)));
      endWith(Volume.of(after, contents));
      // All replicas divide the records into the same files, so the files after a repaired one are
      // valid again.
      openFollowingFiles();
    }
  }

  /** Also tries a file again that could not be read, since the failure may have passed. */
  public synchronized void openFollowingFiles() {
    try {
      while (Files.exists(file(last()))) {
        endWith(Volume.of(last(), decode(last())));
      }
    } catch (CorruptFileException | UncheckedIOException damage) {
      if (warnedAt != last()) {
        warnedAt = last();
        LOG.warn("{}; it will be copied from another node", damage.getMessage());
      }
    }
  }

  private List<Entry> read(Volume volume) {
    try {
      List<Entry> entries = decode(volume.after());
      if (entries.getLast().number() < volume.last()) {
        throw new CorruptFileException(file(volume.after()), "it has become shorter");
      }
      return entries;
    } catch (CorruptFileException | UncheckedIOException damage) {
      LOG.warn("{}; it will be copied from another node", damage.getMessage());
      endBefore(volume);
      throw RpcException.declined("this node's archive of jobs is being repaired");
    }
  }

  private List<Entry> decode(long after) throws CorruptFileException {
    return CborCodec.decodeStored(ChecksummedFile.read(file(after), MAGIC), Contents.class)
        .entries();
  }

  private synchronized void endBefore(Volume volume) {
    volumes = before(volume).toList();
    index.limitTo(volumes.size());
  }

  private synchronized void endWith(Volume volume) {
    volumes = Stream.concat(before(volume), Stream.of(volume)).toList();
  }

  private Stream<Volume> before(Volume volume) {
    return volumes.stream().filter(earlier -> earlier.after() < volume.after());
  }

  private Path file(long after) {
    return folder.resolve("%012d".formatted(after));
  }

  private static long size(List<Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.bytes().length).sum();
  }
}
