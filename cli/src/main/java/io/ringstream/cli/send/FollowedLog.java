package io.ringstream.cli.send;

import static io.ringstream.cli.send.FileFinder.patiently;

import io.ringstream.cli.send.LogFolder.RotatingException;
import io.ringstream.cli.send.LogFolder.Sibling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a log that are still to be read, oldest first. It is polled whether or not the
 * cluster keeps up, so it holds each file open from the moment that it has the log's name. Files
 * that came and went unseen, and the copy of one that was emptied, it finds in the log's folder.
 * Files that have been read stay open too, for lines that come late.
 */
final class FollowedLog implements AutoCloseable {
  private static final int MAX_OPEN_FILES = 256;
  private static final int REMEMBERED_FILES = 2 * FinishedFiles.MAX_FILES;

  /** A log that has not been looked at for this long may have been rotated more than once. */
  private static final Duration LONG_GAP = Duration.ofSeconds(2);

  private final LogFolder folder;
  private final FileFinder finder;
  private final long quietNanos;
  private final Consumer<String> onLoss;
  private final Deque<LogFile> files = new ArrayDeque<>();
  private final FinishedFiles left;
  private final List<String> finishedHeads = new ArrayList<>();
  private final Set<String> doubtful = new HashSet<>();

  /** The log's files that were modified after this are not among {@link #files} yet. */
  private long newestBornMillis;

  private long lookedNanos = System.nanoTime();

  /** The last file that was sought after it had lost the log's name. */
  private @Nullable LogFile sought;

  /** Whether that file was not found, so that later ones would not be either. */
  private boolean isBlind;

  /**
   * A place in the log that can be found again after a restart.
   *
   * @param finishedHeads the hashes of the beginnings of the last few files before this one
   * @param archive the folder below the log's to which rotated files are known to go
   */
  record Place(
      Fingerprint fingerprint,
      String key,
      long bornMillis,
      List<String> finishedHeads,
      @Nullable String archive) {}

  /**
   * @param quiet how long to wait for the rest of a line that a rotated file ends with
   * @param onLoss is told of lines that another program has destroyed
   */
  FollowedLog(LogFolder folder, Duration quiet, Consumer<String> onLoss) {
    this.folder = folder;
    this.quietNanos = quiet.toNanos();
    this.onLoss = onLoss;
    this.finder = new FileFinder(folder, onLoss);
    this.left = new FinishedFiles(folder, quietNanos, file -> remember(file.headHash()));
  }

  /** Begins with the file that has the log's name now, and returns that place. */
  Place start() throws IOException {
    // What was rotated before is not sent, even if it is compressed or touched later.
    for (Sibling older : patiently(() -> folder.modifiedSince(0, 0))) {
      if (folder.isRotation(older.path())) {
        remember(Fingerprint.hash(older.head()));
      }
    }
    add(patiently(() -> folder.openNamed().orElseThrow(RotatingException::new)));
    LogFile first = files.getFirst();
    return withHistory(new Place(first.place(), first.key(), first.bornMillis(), List.of(), null));
  }

  /** Returns whether the first file is the one of that place. If not, it is a later one. */
  boolean resume(Place place) throws IOException {
    finishedHeads.addAll(place.finishedHeads());
    folder.restoreArchive(place.archive());
    // That file may be still to be found, and a later one may have the same time.
    newestBornMillis = place.bornMillis() - 1;
    Fingerprint fingerprint = place.fingerprint();
    if (fingerprint.offset() == 0) {
      if (patiently(() -> finder.isEmptyFileLost(fingerprint, place.key(), place.bornMillis()))) {
        onLoss.accept(
            "it has been rotated since the last run, and no file beside it has what it held. Any such lines are lost."
                + nameThem(place.bornMillis()));
      }
      return false;
    }
    LogFile found =
        patiently(() -> finder.find(fingerprint, place.key(), place.bornMillis())).orElse(null);
    if (found == null) {
      remember(fingerprint.headHash());
      if (patiently(() -> finder.isHeadOfLog(fingerprint))) {
        onLoss.accept(
            "it begins as it did, but was shortened or edited, so it is sent from its start. Those of its first %d bytes that it still has count twice."
                .formatted(fingerprint.offset()));
        return false;
      }
      onLoss.accept(
          "the file that was being read has been deleted, moved or overwritten since the last run, and no copy lies beside it. Any lines after the last that was sent are lost, and so are any later files that went the same way."
              + nameThem(place.bornMillis()));
      return false;
    }
    found.skipTo(fingerprint, place.bornMillis());
    files.add(found);
    if (!folder.isNamed(found.key())) {
      found.markCopyUnless(place.key());
      patiently(() -> finder.learnWhereItWent(found));
      sought = found;
      reportStrays(patiently(() -> finder.archivedSince(newestBornMillis)), null);
    }
    return true;
  }

  /** Finds the files that an earlier run had left. Call it after {@link #resume}. */
  Map<Place, LogFile> resumeRotated(List<Place> places) throws IOException {
    var found = new IdentityHashMap<Place, LogFile>();
    var longestFirst = Comparator.comparingLong((Place it) -> -it.fingerprint().offset());
    for (Place place : places.stream().sorted(longestFirst).toList()) {
      LogFile file = patiently(() -> findLeft(place)).orElse(null);
      if (file != null && isOpen(file.key())) {
        file.close();
      } else if (file != null) {
        file.skipTo(place.fingerprint(), place.bornMillis());
        file.markCopyUnless(place.key());
        left.keep(file);
        found.put(place, file);
      }
    }
    return found;
  }

  /** Notes growth, truncations and rotations. */
  void poll() throws IOException {
    try {
      for (LogFile file : files) {
        if (!file.look()) {
          rescue(file);
        }
      }
      left.poll(onLoss);
      addLaterFiles();
    } catch (RotatingException _) {
      // The next poll looks again.
    }
  }

  private void addLaterFiles() throws IOException {
    LogFile newest = files.peekLast();
    if (files.size() >= MAX_OPEN_FILES) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (newest != null && folder.isNamed(newest.key())) {
      lookedNanos = nowNanos;
      if (newest.mayBeRefilled()) {
        addCopiesBefore(newest);
      }
      return;
    }
    LogFile named = folder.openNamed().orElse(null);
    boolean isKept = false;
    try {
      isKept = addUpTo(named, newest);
      lookedNanos = nowNanos;
    } finally {
      if (named != null && !isKept) {
        named.close();
      }
    }
  }

  private void addCopiesBefore(LogFile newest) throws IOException {
    List<Sibling> copies =
        folder.modifiedSince(newestBornMillis, 0).stream()
            .filter(it -> folder.isRotation(it.path()) && newest.isTakenPartIn(it.head()))
            .toList();
    if (folder.isNamed(newest.key())) {
      files.removeLast();
      try {
        addUnseen(copies, newest);
      } finally {
        files.add(newest);
      }
      newest.markChecked();
    }
  }

  /** Returns whether {@code named} is read from now on. */
  private boolean addUpTo(@Nullable LogFile named, @Nullable LogFile newest) throws IOException {
    if (named != null && files.stream().anyMatch(file -> file.key().equals(named.key()))) {
      return false;
    }
    long maxZeros = newest == null ? 0 : newest.place().headOffset();
    if (newest != null && !newest.equals(sought)) {
      isBlind = !finder.learnWhereItWent(newest);
      sought = newest;
    }
    // Only now is it known which files are rotations, whose heads are sought past any hole.
    List<Sibling> siblings = folder.modifiedSince(newestBornMillis, maxZeros);
    if (newest != null
        && named != null
        && siblings.stream()
            .noneMatch(it -> it.head().length > 0 && newest.isSameAs(it.key(), it.head()))
        && newest.isContinuedBy(named)) {
      sought = null;
      newest.moveTo(named); // It was replaced by a longer copy of itself.
      return true;
    }
    if (newest != null && isBlind && System.nanoTime() - lookedNanos >= LONG_GAP.toNanos()) {
      lookedNanos = System.nanoTime();
      onLoss.accept(
          "it was rotated while this command was held up, and any files that came and went meanwhile are lost."
              + nameThem(newest.bornMillis()));
    }
    addUnseen(siblings, named);
    Optional<LogFile> again = named == null ? Optional.empty() : left.remove(named.key());
    if (again.isPresent()) {
      add(again.get()); // An earlier file has the log's name again.
      return false;
    }
    // A rotation makes the new file first, and only then tells the writer to leave the old one.
    if (named == null || !named.hasUnreadBytes() || files.size() >= MAX_OPEN_FILES) {
      return false;
    }
    add(named);
    return true;
  }

  private String nameThem(long sinceMillis) {
    return folder.knowsAllRotations()
        ? ""
        : " If rotated files are moved elsewhere, send those since %s by hand, and name them with --rotated from now on."
            .formatted(Instant.ofEpochMilli(sinceMillis));
  }

  /** The file to read now, if any. */
  @Nullable LogFile current() {
    return files.peekFirst();
  }

  /** The earlier files, to which lines may come late. */
  List<LogFile> rotated() {
    return left.all();
  }

  boolean holds(LogFile file) {
    return held().anyMatch(file::equals);
  }

  /** Whether a later file has been written, and the current one waits for no line's end. */
  boolean isCurrentOver() {
    return files.size() > 1
        && (!files.getFirst().endsMidLine() || files.getFirst().isQuiet(quietNanos));
  }

  void advance() throws IOException {
    LogFile finished = files.removeFirst();
    remember(finished.headHash());
    left.keep(finished);
  }

  /** Whether the log's name still has that place's inode, as it has after a truncation. */
  boolean isNamedAsAt(Place place) throws IOException {
    return folder.isNamed(place.key());
  }

  /** That place in the current file, with what a restart must know of the files before it. */
  Place withHistory(Place place) {
    return new Place(
        place.fingerprint(),
        place.key(),
        place.bornMillis(),
        List.copyOf(finishedHeads),
        folder.archive());
  }

  @Override
  public void close() throws IOException {
    left.close();
    for (LogFile file : files) {
      file.close();
    }
  }

  private void add(LogFile file) {
    if (!files.isEmpty()) {
      files.getLast().touch();
      long hole = file.holeAfter(files.getLast());
      if (hole > 0) {
        onLoss.accept(
            "%d bytes were written just before it was emptied, and are in no copy, so they are lost."
                .formatted(hole));
      }
    }
    files.add(file);
    newestBornMillis = Math.max(newestBornMillis, file.bornMillis());
  }

  private void remember(String headHash) {
    finishedHeads.remove(headHash);
    finishedHeads.add(headHash);
    finishedHeads.subList(0, Math.max(0, finishedHeads.size() - REMEMBERED_FILES)).clear();
  }

  private Optional<LogFile> findLeft(Place place) throws IOException {
    Fingerprint fingerprint = place.fingerprint();
    return finder.findLeft(
        fingerprint,
        place.key(),
        folder.modifiedSince(place.bornMillis(), fingerprint.headOffset()),
        it ->
            held().anyMatch(file -> file.isSameAs(it.key(), it.head()))
                || (finishedHeads.contains(Fingerprint.hash(it.head()))
                    && !fingerprint.headHash().equals(Fingerprint.hash(it.head()))));
  }

  private Stream<LogFile> held() {
    return Stream.concat(files.stream(), left.all().stream());
  }

  private boolean isOpen(String key) {
    return !key.equals(LogFile.NO_KEY) && held().anyMatch(file -> file.key().equals(key));
  }

  private void rescue(LogFile emptied) throws IOException {
    Optional<LogFile> copy = finder.findCopy(emptied.place(), emptied.key(), emptied.bornMillis());
    if (copy.isEmpty()) {
      onLoss.accept(
          "it was emptied or overwritten, and no copy beside it has its end. %d bytes that had not been sent are lost, and so is whatever was written in the moment before."
              .formatted(emptied.unreadBytes()));
      emptied.markDestroyed();
      return;
    }
    long lacking = emptied.moveTo(copy.get());
    emptied.markCopyUnless(LogFile.NO_KEY);
    if (lacking > 0) {
      onLoss.accept(
          "it was emptied, and the last %d bytes are not in its copy, so they are lost."
              .formatted(lacking));
    }
  }

  /** Adds the files that had the log's name between the newest one here and {@code named}. */
  private void addUnseen(List<Sibling> siblings, @Nullable LogFile named) throws IOException {
    // A short file may have grown since it was last seen, and its copy would then seem new.
    for (LogFile file : Stream.concat(held(), Stream.ofNullable(named)).toList()) {
      if (!file.look()) {
        throw new RotatingException();
      }
    }
    reportStrays(siblings, named);
    long afterMillis = newestBornMillis;
    for (Sibling sibling : siblings) {
      if (sibling.modifiedMillis() > afterMillis
          && files.size() < MAX_OPEN_FILES
          && folder.isRotation(sibling.path())
          && !isKnown(sibling, named)) {
        // If this one must be looked for again, it may have the same time as the one before.
        newestBornMillis = sibling.modifiedMillis() - 1;
        finder.openIfReadable(sibling).ifPresent(this::add);
      }
    }
  }

  private void reportStrays(List<Sibling> siblings, @Nullable LogFile named) {
    for (Sibling sibling : siblings) {
      if (sibling.modifiedMillis() > newestBornMillis
          && folder.resemblesRotation(sibling.path())
          && !isKnown(sibling, named)
          && doubtful.add(sibling.key())) {
        folder.requireUnambiguous(sibling.path());
        onLoss.accept(
            sibling.path()
                + " is not sent, as it may be another log's. If it is a rotation of this one, send it by hand, and name such files with --rotated from now on.");
      }
    }
  }

  private boolean isKnown(Sibling sibling, @Nullable LogFile named) {
    byte[] head = sibling.head();
    return head.length > 0
        ? finishedHeads.contains(Fingerprint.hash(head))
            || held().anyMatch(file -> file.isSameAs(sibling.key(), head))
            || (named != null && named.isSameAs(sibling.key(), head))
        : sibling.path().toFile().length() == 0;
  }
}
