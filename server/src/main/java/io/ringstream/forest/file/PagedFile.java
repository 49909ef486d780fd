package io.ringstream.forest.file;

import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads an immutable file whose pages are checksummed one by one, so that a random read verifies
 * only what it uses. Offsets count payload bytes. One thread at a time may use an instance.
 *
 * <pre>
 * page   = payload (1,020 bytes) | CRC32C of the payload, xor a hash of the file's id and the page's number
 * page 0 = format i64 | pages i64 | header fields, an i64 each
 * </pre>
 *
 * Because a checksum depends on the id and the page's number, a sound page in the wrong place is
 * detected as well. Every method throws {@link CorruptPageException} if it finds damage.
 */
public final class PagedFile implements AutoCloseable {
  public static final int PAGE_BYTES = 1024;
  public static final int PAYLOAD_BYTES = PAGE_BYTES - Integer.BYTES;
  static final long FORMAT = 0x5253464f52455301L; // RSFORES, version 1
  static final int FIXED_FIELDS = 2;

  private static final int PAGES_PER_READ = PageCache.MAX_READ_BYTES / PAGE_BYTES;
  private static final int VERIFY_PAGES = 256;
  private static final ThreadLocal<ByteBuffer> SCRATCH =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(PAGES_PER_READ * PAGE_BYTES));

  private final ForestFileId id;
  private final int seed;
  private final FileChannel channel;
  private final ByteBuffer header = ByteBuffer.allocate(PAYLOAD_BYTES);

  public PagedFile(Path path, ForestFileId id) {
    this.id = id;
    this.seed = seedOf(id);
    try {
      channel = FileChannel.open(path);
    } catch (NoSuchFileException _) {
      throw new CorruptPageException(id, 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    try {
      read(0, header.array(), PAYLOAD_BYTES);
      if (header.getLong(0) != FORMAT) {
        throw new CorruptPageException(id, 0);
      }
    } catch (CorruptPageException damage) {
      close();
      throw damage;
    }
  }

  public long pages() {
    return header.getLong(Long.BYTES);
  }

  /** Returns whole pages as they are stored, verified, for a copy or a scrub. */
  public byte[] readPages(long first, int maxPages) {
    var pages = ByteBuffer.allocate(Math.clamp(pages() - first, 0, maxPages) * PAGE_BYTES);
    readVerified(first, pages);
    return pages.array();
  }

  /** Reads and verifies the whole file. */
  public void verify() {
    for (long page = 0; page < pages(); page += VERIFY_PAGES) {
      readPages(page, VERIFY_PAGES);
    }
  }

  /** Verifies pages that were read elsewhere. */
  public static void verify(ForestFileId id, long first, byte[] pages) {
    verify(id, seedOf(id), first, pages, pages.length);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public long field(int index) {
    return header.getLong((FIXED_FIELDS + index) * Long.BYTES);
  }

  /** Copies {@code length} bytes of payload to the start of {@code into}. */
  public void read(long offset, byte[] into, int length) {
    read(offset, into, length, null);
  }

  /** Like {@link #read}, but returns false instead of waiting for the disk. */
  public boolean readIfCached(PageCache cache, long offset, byte[] into, int length) {
    return read(offset, into, length, cache);
  }

  /** Where in the file the page begins that has that byte of payload. */
  public static long pageStart(long offset) {
    return offset / PAYLOAD_BYTES * PAGE_BYTES;
  }

  static int seedOf(ForestFileId id) {
    return id.path().hashCode();
  }

  static int checksum(int seed, long page, byte[] bytes, int from) {
    var crc = new CRC32C();
    crc.update(bytes, from, PAYLOAD_BYTES);
    return (int) crc.getValue() ^ (seed + (int) page * 0x9e3779b9);
  }

  private boolean read(long offset, byte[] into, int length, @Nullable PageCache onlyFrom) {
    ByteBuffer pages = SCRATCH.get();
    for (int done = 0; done < length; ) {
      long first = (offset + done) / PAYLOAD_BYTES;
      int skip = (int) ((offset + done) % PAYLOAD_BYTES);
      int count = Math.min(PAGES_PER_READ, Math.ceilDiv(skip + length - done, PAYLOAD_BYTES));
      if (onlyFrom == null) {
        readVerified(first, pages.clear().limit(count * PAGE_BYTES));
      } else if (onlyFrom.read(first * PAGE_BYTES, pages.array(), count * PAGE_BYTES)) {
        verify(id, seed, first, pages.array(), count * PAGE_BYTES);
      } else {
        return false;
      }
      for (int page = 0; page < count; page++, skip = 0) {
        int bytes = Math.min(PAYLOAD_BYTES - skip, length - done);
        System.arraycopy(pages.array(), page * PAGE_BYTES + skip, into, done, bytes);
        done += bytes;
      }
    }
    return true;
  }

  private void readVerified(long first, ByteBuffer pages) {
    try {
      if (!FileIo.readIntact(channel, first * PAGE_BYTES, pages)) {
        throw new CorruptPageException(id, first + pages.position() / PAGE_BYTES);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    verify(id, seed, first, pages.array(), pages.limit());
  }

  private static void verify(ForestFileId id, int seed, long first, byte[] pages, int length) {
    var in = ByteBuffer.wrap(pages);
    for (int at = 0; at < length; at += PAGE_BYTES) {
      long page = first + at / PAGE_BYTES;
      if (at + PAGE_BYTES > length
          || in.getInt(at + PAYLOAD_BYTES) != checksum(seed, page, pages, at)) {
        throw new CorruptPageException(id, page);
      }
    }
  }
}
