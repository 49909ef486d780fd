package io.ringstream.shard.dedup;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with the newest record of each producer in a range of spills. Reads throw
 * {@link io.ringstream.forest.file.CorruptPageException} if they meet damage.
 *
 * <pre>
 * header of a {@link PagedFile} = rows i64 | producers i64 | digest i64, see {@link SpillDigests}
 * from page 1 on                = {@link ProducerRow} …, sorted by key
 * </pre>
 */
final class ProducerFile implements AutoCloseable {
  private static final long FIRST_ROW_OFFSET = PagedFile.PAYLOAD_BYTES;
  private static final int SEARCH_ROWS = 64;
  private static final int SCAN_ROWS = 1024;
  private static final int FETCH_PAGES = 1024;

  /** Keys are uniform unless a sender picks names by their hash. Bisection then takes over. */
  private static final int MAX_INTERPOLATIONS = 5;

  private final SpillRange range;
  private final PagedFile pages;
  private final long rows;

  ProducerFile(Path path, SpillRange range) {
    this.range = range;
    this.pages = new PagedFile(path, range.pagesId());
    this.rows = pages.field(0);
  }

  /** {@code writer} keeps the temporary files of different writers apart. */
  static PagedFileWriter newPages(Path folder, SpillRange range, String writer) {
    return new PagedFileWriter(
        range.fileIn(folder), range.pagesId(), writer, PagedFileWriter.Durability.SYNCED);
  }

  SpillRange range() {
    return range;
  }

  PagedFile pages() {
    return pages;
  }

  long producers() {
    return pages.field(1);
  }

  long digest() {
    return pages.field(2);
  }

  long bytes() {
    return pages.pages() * PagedFile.PAGE_BYTES;
  }

  FetchProducers.Part part(long firstPage) {
    return new FetchProducers.Part(range, pages.pages(), pages.readPages(firstPage, FETCH_PAGES));
  }

  Cursor scan() {
    return new Cursor(0, SCAN_ROWS);
  }

  /** Returns a producer's rows, by an interpolation search that takes about three reads. */
  List<ProducerRow> find(ProducerRow.Key key) {
    // The first row whose key is no smaller lies in [low, high].
    long low = 0;
    long high = rows;
    double lowKey = Long.MIN_VALUE;
    double highKey = -lowKey;
    for (int step = 0; high - low > SEARCH_ROWS; step++) {
      double share = step < MAX_INTERPOLATIONS ? (key.high() - lowKey) / (highKey - lowKey) : 0.5;
      long guess = low + (long) (share * (high - low));
      long from = Math.clamp(guess - SEARCH_ROWS / 2, low, high - SEARCH_ROWS);
      ByteBuffer window = read(from, SEARCH_ROWS);
      ProducerRow.Key first = ProducerRow.read(window).key();
      ProducerRow.Key last =
          ProducerRow.read(window.position(window.limit() - ProducerRow.BYTES)).key();
      if (first.compareTo(key) >= 0) {
        high = from;
        highKey = (double) first.high();
      } else if (last.compareTo(key) < 0) {
        low = from + SEARCH_ROWS;
        lowKey = (double) last.high();
      } else {
        low = from;
        break;
      }
    }
    var found = new ArrayList<ProducerRow>();
    Cursor rest = new Cursor(low, SEARCH_ROWS);
    while (rest.hasNext() && rest.peek().key().compareTo(key) <= 0) {
      ProducerRow row = rest.next();
      if (row.key().equals(key)) {
        found.add(row);
      }
    }
    return found;
  }

  @Override
  public void close() {
    pages.close();
  }

  private ByteBuffer read(long first, int count) {
    var bytes = new byte[count * ProducerRow.BYTES];
    pages.read(FIRST_ROW_OFFSET + first * ProducerRow.BYTES, bytes, bytes.length);
    return ByteBuffer.wrap(bytes);
  }

  /** Reads rows in order, several at a time. */
  final class Cursor {
    private final int rowsPerRead;
    private final Deque<ProducerRow> buffered = new ArrayDeque<>();
    private long row;

    private Cursor(long first, int rowsPerRead) {
      this.row = first;
      this.rowsPerRead = rowsPerRead;
    }

    boolean hasNext() {
      return row < rows;
    }

    ProducerRow peek() {
      if (buffered.isEmpty()) {
        ByteBuffer bytes = read(row, (int) Math.min(rowsPerRead, rows - row));
        while (bytes.hasRemaining()) {
          buffered.add(ProducerRow.read(bytes));
        }
      }
      return buffered.getFirst();
    }

    ProducerRow next() {
      ProducerRow next = peek();
      buffered.removeFirst();
      row++;
      return next;
    }
  }

  /** Takes rows in the order of their keys. */
  static final class Writer {
    private final PagedFileWriter pages;
    private final PagedFileWriter.Section section;
    private ProducerRow.@Nullable Key last;
    private long rows;
    private long producers;

    Writer(PagedFileWriter pages) {
      this.pages = pages;
      this.section = pages.section(FIRST_ROW_OFFSET);
    }

    void add(ProducerRow row) {
      section.put(row.toBytes(), 0, ProducerRow.BYTES);
      rows++;
      producers += row.key().equals(last) ? 0 : 1;
      last = row.key();
    }

    void commit(long digest) {
      section.finish();
      pages.commitWithHeader(rows, producers, digest);
    }
  }
}
