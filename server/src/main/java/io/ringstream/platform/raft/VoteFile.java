package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a member's term and vote in Ratis's place. Ratis gives the file no checksum, and goes on
 * after a failed write with a vote that is only in memory. The checksum is in a comment, so Ratis
 * and earlier releases still read the file.
 *
 * <p>A candidate waits only about a second, which a slow disk outlasts in every term. So if terms
 * follow each other on such a disk, the file gets a term further ahead, and the votes before that
 * one need no write. A member that restarts then begins in that term, so it never votes twice.
 *
 * <pre>
 * #crc32c=CRC32C of the other two lines, in hex
 * term=7
 * votedFor=2
 * </pre>
 */
final class VoteFile implements RaftStorageMetadataFile {
  private static final Logger LOG = LoggerFactory.getLogger(VoteFile.class);
  private static final String CHECKSUM = "#crc32c=";
  private static final Pattern FORM =
      Pattern.compile("(?:#.*\n){0,2}term=(\\d{1,18})\nvotedFor=(\\d{0,10})\n");

  static final int RESERVED_TERMS = 32;

  /** A vote takes up to two more syncs, of the folder. */
  private static final long SLOW_WRITE_NANOS = Duration.ofMillis(150).toNanos();

  private static final long SAME_ELECTION_NANOS = Duration.ofSeconds(8).toNanos();

  private final Path file;
  private final LongSupplier nanoClock;
  private final RaftPeerId self;
  private RaftStorageMetadata vote;
  private long reservedBefore;
  private OptionalLong slowWriteNanos = OptionalLong.empty();
  private boolean closed;

  /** {@code checked} is false for a file without a checksum, which Ratis itself has written. */
  record Stored(long term, boolean checked) {}

  VoteFile(Path file, RaftPeerId self, RaftStorageMetadata vote, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.file = file;
    this.self = self;
    this.vote = vote;
  }

  /** Ratis has no setting for this, and no other way to learn of a failed write. */
  @SuppressWarnings("unchecked") // Ratis reads the reference only as a RaftStorageMetadataFile.
  static VoteFile installIn(RaftStorage storage, RaftPeerId self) throws IOException {
    Path file = storage.getStorageDir().getRoot().toPath().resolve(RaftLogVerifier.VOTE);
    var own = new VoteFile(file, self, storage.getMetadataFile().getMetadata(), System::nanoTime);
    ((AtomicReference<Object>) fieldOf(fieldOf(storage, "metaFile"), "ref")).set(own);
    return own;
  }

  static Stored read(Path file) throws IOException {
    String text = Files.readString(file, ISO_8859_1);
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new CorruptFileException(file, "it holds no term and vote");
    }
    var stored = new Stored(Long.parseLong(form.group(1)), text.startsWith(CHECKSUM));
    if (stored.checked() && !text.equals(textOf(stored.term(), form.group(2)))) {
      throw new CorruptFileException(file, "its checksum is wrong");
    }
    return stored;
  }

  /** Sets the term of a log that is not open, with no vote in it. */
  static void reset(Path file, long term) {
    DurableFiles.createDirectories(requireNonNull(file.getParent()));
    DurableFiles.write(file, textOf(term, "").getBytes(ISO_8859_1));
  }

  @Override
  public synchronized RaftStorageMetadata getMetadata() {
    return vote;
  }

  @Override
  public synchronized void persist(RaftStorageMetadata next) throws IOException {
    if (closed) {
      throw new IOException("the log is closed");
    }
    if (next.getTerm() >= reservedBefore && !next.equals(vote)) {
      long beganNanos = nanoClock.getAsLong();
      boolean reserves =
          next.getTerm() > vote.getTerm()
              && slowWriteNanos.stream().anyMatch(at -> beganNanos - at < SAME_ELECTION_NANOS);
      write(next, reserves ? next.getTerm() + RESERVED_TERMS : 0);
      long endedNanos = nanoClock.getAsLong();
      slowWriteNanos =
          endedNanos - beganNanos >= SLOW_WRITE_NANOS
              ? OptionalLong.of(endedNanos)
              : OptionalLong.empty();
    }
    vote = next;
  }

  /** Writes the vote again if its file is damaged. */
  synchronized void scrub() throws IOException {
    try {
      PageCache.evict(file);
      read(file);
    } catch (IOException damage) {
      if (!closed) {
        LOG.warn("{}; it is written again", damage.getMessage());
        write(vote, reservedBefore > vote.getTerm() ? reservedBefore : 0);
      }
    }
  }

  /** {@code reserved} is the term to store in place of the vote, or 0. */
  private void write(RaftStorageMetadata next, long reserved) throws IOException {
    String text =
        reserved > 0 ? textOf(reserved, "") : textOf(next.getTerm(), next.getVotedFor().toString());
    try {
      // Closing puts the file in place, so it must not follow a failed write.
      var out = new AtomicFileOutputStream(file.toFile());
      out.write(text.getBytes(ISO_8859_1));
      out.close();
      // Any other vote leaves in a reply, and the folder is synced before each of those.
      if (reserved > 0 || self.equals(next.getVotedFor())) {
        DurableFiles.syncDirectory(requireNonNull(file.getParent()));
      }
      reservedBefore = reserved;
    } catch (IOException | UncheckedIOException failure) {
      if (Thread.currentThread().isInterrupted()) {
        throw new IOException("the log is closing", failure);
      }
      throw FatalExit.because("the vote could not be written", failure);
    }
  }

  /** The folder may be deleted next. */
  synchronized void close() {
    closed = true;
  }

  private static String textOf(long term, String votedFor) {
    String lines = "term=" + term + "\nvotedFor=" + votedFor + "\n";
    int checksum = FileIo.checksum(ByteBuffer.wrap(lines.getBytes(ISO_8859_1)), 0, lines.length());
    return CHECKSUM + Integer.toHexString(checksum) + "\n" + lines;
  }

  private static Object fieldOf(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("this Ratis keeps its votes in another way", changed);
    }
  }
}
