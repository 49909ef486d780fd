package io.ringstream.shard.store;

import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The position at which each Raft term began to add links to a shard, like Kafka's leader epoch
 * cache. One leader wrote all links of a term, so two histories show how far two stores agree, even
 * when neither log exists any more.
 *
 * <pre>
 * (term i64 | CRC32C of the term's first entry with links i32 | first position i64)*
 * </pre>
 */
public record TermHistory(List<Term> terms) {
  public static final TermHistory EMPTY = new TermHistory(List.of());

  public static final String FILE = "terms";

  private static final int MAGIC = 0x52535448; // RSTH
  private static final int TERM_BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

  /** Older terms are forgotten. One shared term is enough to vouch for all links before it. */
  private static final int MAX_TERMS = 100_000;

  /** A history of this length may have been shortened, by release 0.2.0. */
  private static final int EARLIER_MAX_TERMS = 1_000;

  /** The checksum tells two terms apart if several lost disks have let a number be used again. */
  public record Term(long number, int checksum, long from) {}

  /** Returns the history after {@code entry} has added links from that position on. */
  public TermHistory after(long term, byte[] entry, long from) {
    if (!terms.isEmpty() && terms.getLast().number() == term) {
      return this;
    }
    var checksum = new CRC32C();
    checksum.update(entry);
    var longer = new ArrayList<>(terms.subList(terms.size() < MAX_TERMS ? 0 : 1, terms.size()));
    longer.add(new Term(term, (int) checksum.getValue(), from));
    return new TermHistory(List.copyOf(longer));
  }

  /**
   * Returns a position before which two stores have the same links, wherever both have any. It is
   * {@link Long#MAX_VALUE} if both histories end in the same term.
   */
  public long agreementWith(TermHistory other) {
    var theirs = new HashSet<>(other.terms);
    for (int mine = terms.size() - 1; mine >= 0; mine--) {
      Term term = terms.get(mine);
      if (theirs.contains(term)) {
        return Math.min(endOfTerm(mine), other.endOfTerm(other.terms.indexOf(term)));
      }
    }
    return Math.min(endOfUnrecorded(), other.endOfUnrecorded());
  }

  public byte[] toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(terms.size() * TERM_BYTES);
    terms.forEach(term -> bytes.putLong(term.number).putInt(term.checksum).putLong(term.from));
    return bytes.array();
  }

  public static TermHistory fromBytes(byte[] bytes) {
    var terms = new ArrayList<Term>();
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      terms.add(new Term(in.getLong(), in.getInt(), in.getLong()));
    }
    return new TermHistory(List.copyOf(terms));
  }

  /**
   * Saves the history beside a store's segments. It must be saved before any segment with links of
   * its last term, because the last term in the file stands for all later positions.
   */
  public void saveIn(Path store) {
    ChecksummedFile.write(store.resolve(FILE), MAGIC, toBytes());
  }

  public static TermHistory read(Path file) throws CorruptFileException {
    return fromBytes(ChecksummedFile.read(file, MAGIC));
  }

  /** Version 0.1 saved no history. One that is damaged agrees with no other. */
  static TermHistory savedIn(Path store) {
    Path file = store.resolve(FILE);
    try {
      return Files.exists(file) ? read(file) : EMPTY;
    } catch (CorruptFileException _) {
      return new TermHistory(List.of(new Term(-1, 0, 0)));
    }
  }

  /**
   * Where the links end that version 0.1 stored, which recorded no terms. All stores agree on
   * those, since 0.1 stored only committed links, and never went on without any.
   */
  public long endOfUnrecorded() {
    return terms.size() < EARLIER_MAX_TERMS ? endOfTerm(-1) : 0;
  }

  private long endOfTerm(int index) {
    return index + 1 < terms.size() ? terms.get(index + 1).from() : Long.MAX_VALUE;
  }
}
