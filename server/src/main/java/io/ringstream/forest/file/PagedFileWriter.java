package io.ringstream.forest.file;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * Writes a {@link PagedFile} under a temporary name, and renames it when it is complete. Closing it
 * earlier deletes the temporary file.
 */
public final class PagedFileWriter implements AutoCloseable {
  private static final int BUFFER_PAGES = 64;

  /**
   * A large file goes to the disk as it grows, so that no single sync holds the thread for long.
   */
  private static final long SYNC_EVERY_BYTES = 4 << 20;

  private final Path path;
  private final Path temporary;
  private final int seed;
  private final Durability durability;
  private final FileChannel channel;
  private long pages = 1;
  private long writtenBytes;
  private long unsyncedBytes;
  private boolean hasTemporaryName = true;

  /** Whether the finished file must survive a power loss. */
  public enum Durability {
    SYNCED,
    /**
     * Its bytes are synced, but it keeps its temporary name. The caller calls {@link
     * PagedFileWriter#rename} and syncs the folder, so another thread may do the writing.
     */
    WITHOUT_NAME,
    TRANSIENT
  }

  /** {@code writer} keeps the temporary files of different writers of one path apart. */
  public PagedFileWriter(Path path, ForestFileId id, String writer, Durability durability) {
    this.path = path;
    this.temporary =
        path.resolveSibling(path.getFileName() + "." + writer + DurableFiles.TEMPORARY_SUFFIX);
    this.seed = PagedFile.seedOf(id);
    this.durability = durability;
    try {
      channel =
          FileChannel.open(
              temporary,
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.WRITE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public long writtenBytes() {
    return writtenBytes;
  }

  /** Writes pages that already have their checksums. */
  public void writePages(long first, byte[] bytes, int length) {
    try {
      FileIo.write(
          channel.position(first * PagedFile.PAGE_BYTES), ByteBuffer.wrap(bytes, 0, length));
      writtenBytes += length;
      unsyncedBytes += length;
      if (durability != Durability.TRANSIENT && unsyncedBytes >= SYNC_EVERY_BYTES) {
        FileIo.writeBehind(channel, temporary);
        unsyncedBytes = 0;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    pages = Math.max(pages, first + length / PagedFile.PAGE_BYTES);
  }

  /** Finishes the file. Every page, the header included, must have been written. */
  public void commit() {
    try {
      if (durability != Durability.TRANSIENT) {
        FileIo.sync(channel, false);
      }
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (durability != Durability.WITHOUT_NAME) {
      rename();
    }
    if (durability == Durability.SYNCED) {
      DurableFiles.syncDirectory(requireNonNull(path.getParent()));
    }
  }

  /** Gives a committed file its name. */
  public void rename() {
    try {
      Files.move(
          temporary, path, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
      hasTemporaryName = false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Deletes the file unless it has its name, even while another thread writes it. A later writer
   * may then use the same path, before this one is closed.
   */
  public void deleteUnfinished() {
    try {
      if (hasTemporaryName) {
        Files.deleteIfExists(temporary);
        hasTemporaryName = false;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    deleteUnfinished();
  }

  /** Starts to write at a payload offset that is the beginning of a page. */
  public Section section(long offset) {
    return new Section(offset / PagedFile.PAYLOAD_BYTES);
  }

  /** Writes the header, once all sections are finished, and commits the file. */
  public void commitWithHeader(long... fields) {
    Section header = section(0);
    header.putLong(PagedFile.FORMAT);
    header.putLong(pages);
    for (long field : fields) {
      header.putLong(field);
    }
    header.finish();
    commit();
  }

  /** The first offset at or after {@code offset} at which a section can begin. */
  public static long align(long offset) {
    return Math.ceilDiv(offset, PagedFile.PAYLOAD_BYTES) * PagedFile.PAYLOAD_BYTES;
  }

  /** Appends payload to consecutive pages. Several sections of a file may be open at once. */
  public final class Section {
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);
    private byte[] buffer = new byte[PagedFile.PAGE_BYTES];
    private long firstBuffered;
    private int fullPages;
    private int used;

    private Section(long firstPage) {
      this.firstBuffered = firstPage;
    }

    /** The payload offset of the next byte. */
    public long offset() {
      return (firstBuffered + fullPages) * PagedFile.PAYLOAD_BYTES + used;
    }

    public void putInt(int value) {
      put(number.putInt(0, value).array(), 0, Integer.BYTES);
    }

    public void putLong(long value) {
      put(number.putLong(0, value).array(), 0, Long.BYTES);
    }

    public void put(byte[] bytes, int from, int length) {
      for (int done = 0; done < length; ) {
        int part = Math.min(length - done, PagedFile.PAYLOAD_BYTES - used);
        System.arraycopy(bytes, from + done, buffer, fullPages * PagedFile.PAGE_BYTES + used, part);
        done += part;
        used += part;
        if (used == PagedFile.PAYLOAD_BYTES) {
          closePage();
        }
      }
    }

    /** Pads the last page and writes what is buffered. */
    public void finish() {
      if (used > 0) {
        int start = fullPages * PagedFile.PAGE_BYTES;
        Arrays.fill(buffer, start + used, start + PagedFile.PAYLOAD_BYTES, (byte) 0);
        closePage();
      }
      flush();
    }

    private void closePage() {
      int start = fullPages * PagedFile.PAGE_BYTES;
      int checksum = PagedFile.checksum(seed, firstBuffered + fullPages, buffer, start);
      ByteBuffer.wrap(buffer).putInt(start + PagedFile.PAYLOAD_BYTES, checksum);
      fullPages++;
      used = 0;
      if (fullPages == BUFFER_PAGES) {
        flush();
      } else if (fullPages * PagedFile.PAGE_BYTES == buffer.length) {
        buffer = Arrays.copyOf(buffer, 4 * buffer.length);
      }
    }

    private void flush() {
      if (fullPages > 0) {
        writePages(firstBuffered, buffer, fullPages * PagedFile.PAGE_BYTES);
        firstBuffered += fullPages;
        fullPages = 0;
      }
    }
  }
}
