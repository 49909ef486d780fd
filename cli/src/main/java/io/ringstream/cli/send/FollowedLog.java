package io.ringstream.cli.send;

import static io.ringstream.cli.send.FileFinder.patiently;

import io.ringstream.cli.send.LogFolder.RotatingException;
import io.ringstream.cli.send.LogFolder.Sibling;
import io.ringstream.cli.send.PassedFiles.End;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  /** A log that has not been looked at for this long may have been rotated more than once. */
  private static final Duration LONG_GAP = Duration.ofSeconds(2);

  private final LogFolder folder;
  private final FileFinder finder;
  private final long quietNanos;
  private final Consumer<String> onLoss;
  private final Deque<LogFile> files = new ArrayDeque<>();
  private final FinishedFiles left;
  private final PassedFiles passed = new PassedFiles();
  private final MissedFileWarnings warnings;
  private final AlikeFiles alike;

  /**
   * No file of the log that is still to be found was last modified before this. Times do not order
   * the files, as several may have the same, and a late writer makes an old file the newest.
   */
  private long unseenSinceMillis;

  /** The latest time of modification of a rotation in the last listing. */
  private long listedMillis;

  private long lookedNanos = System.nanoTime();
  private boolean wasAway;

  /** The last file that was sought after it had lost the log's name. */
  private @Nullable LogFile sought;

  /** Whether that file was not found, so that later ones would not be either. */
  private boolean isBlind;

  /**
   * @param quiet how long to wait for the rest of a line that a rotated file ends with
   * @param onLoss is told of lines that another program has destroyed
   */
  FollowedLog(LogFolder folder, Duration quiet, Consumer<String> onLoss) {
    this.folder = folder;
    this.quietNanos = quiet.toNanos();
    this.onLoss = onLoss;
    this.finder = new FileFinder(folder, onLoss);
    this.left = new FinishedFiles(folder, quietNanos, passed);
    this.warnings = new MissedFileWarnings(folder, onLoss);
    this.alike = new AlikeFiles(finder, passed, onLoss);
  }

  /** Begins with the file that has the log's name now, and returns that place. */
  Place start() throws IOException {
    // What was rotated before is not sent, even if it is compressed or touched later.
    List<Sibling> older = rotationsIn(patiently(() -> folder.modifiedSince(0, 0)));
    older.forEach(it -> passed.remember(Fingerprint.hash(it.head())));
    add(patiently(() -> folder.openNamed().orElseThrow(RotatingException::new)));
    LogFile first = files.getFirst();
    unseenSinceMillis = first.bornMillis();
    alike.passOlder(new AlikeFiles.View(older, List.of(), first, false));
    passed.noteListed(older, unseenSinceMillis);
    passed.forgetAllExcept(older, unseenSinceMillis);
    return withHistory(Place.in(first, first.place()));
  }

  /**
   * Returns whether the first file is the one of that place. If not, it is a later one.
   *
   * @param earlier the places that {@link #resumeRotated} will be given
   */
  boolean resume(Place place, List<Place> earlier) throws IOException {
    passed.restore(place);
    wasAway = true;
    folder.restoreArchive(place.archive());
    unseenSinceMillis = place.bornMillis();
    Fingerprint fingerprint = place.fingerprint();
    if (fingerprint.offset() == 0) {
      if (patiently(() -> finder.isEmptyFileLost(fingerprint, place.key(), place.bornMillis()))) {
        warnings.goneSince(
            place.bornMillis(),
            "it has been rotated since the last run, and no file beside it has what it held. Any such lines are lost.");
      }
      return false;
    }
    LogFile found = find(place, earlier).orElse(null);
    if (found == null) {
      passed.remember(fingerprint.headHash());
      passed.add(End.now(fingerprint, true, place.bornMillis()));
      if (patiently(() -> finder.isHeadOfLog(fingerprint))) {
        warnings.edited(fingerprint.offset());
        return false;
      }
      warnings.goneSince(
          place.bornMillis(),
          "the file that was being read has been deleted, moved or overwritten since the last run, and no copy lies beside it. Any lines after the last that was sent are lost, and so are any later files that went the same way.");
      return false;
    }
    found.skipTo(fingerprint, place.bornMillis());
    files.add(found);
    if (!folder.isNamed(found.key())) {
      found.markCopyUnless(place.key());
      patiently(() -> finder.learnWhereItWent(found));
      sought = found;
      reportStrays(patiently(() -> finder.archivedSince(unseenSinceMillis)), null);
    }
    return true;
  }

  /** Finds the files that an earlier run had left. Call it after {@link #resume}. */
  Map<Place, LogFile> resumeRotated(List<Place> places) throws IOException {
    var found = new IdentityHashMap<Place, LogFile>();
    var longestFirst = Comparator.comparingLong((Place it) -> -it.fingerprint().offset());
    for (Place place : places.stream().sorted(longestFirst).toList()) {
      LogFile file = patiently(() -> findLeft(place)).orElse(null);
      if (file == null) {
        passed.add(End.now(place.fingerprint(), false, place.bornMillis()));
      } else if (isOpen(file.key())) {
        file.close();
      } else {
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
          finder.rescue(file, it -> isKnown(it, null));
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
      wasAway = false;
      if (newest.mayBeRefilled()) {
        addCopiesBefore(newest);
      }
      return;
    }
    LogFile named = folder.openNamed().orElse(null);
    boolean isKept = false;
    try {
      wasAway |= nowNanos - lookedNanos >= LONG_GAP.toNanos();
      isKept = addUpTo(named, newest);
      wasAway = false;
      lookedNanos = nowNanos;
    } finally {
      if (named != null && !isKept) {
        named.close();
      }
    }
  }

  private void addCopiesBefore(LogFile newest) throws IOException {
    List<Sibling> copies =
        folder.modifiedSince(unseenSinceMillis, 0).stream()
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
    List<Sibling> siblings = folder.modifiedSince(unseenSinceMillis, maxZeros);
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
      warnings.goneSince(
          newest.bornMillis(),
          "it was rotated while this command was held up, and any files that came and went meanwhile are lost.");
    }
    // Whichever file the listing lacks has had the log's name since just before it.
    long laterMillis = named == null ? listedMillis : named.bornMillis();
    unseenSinceMillis =
        Math.max(unseenSinceMillis, Math.min(laterMillis, addUnseen(siblings, named)));
    if (wasAway && folder.hasUnforeseeableNames()) {
      warnings.anyOf(siblings.stream().filter(it -> !isKnown(it, named)).toList());
    }
    List<Sibling> rotations = rotationsIn(siblings);
    rotations.forEach(
        it -> listedMillis = Math.min(it.modifiedMillis(), System.currentTimeMillis()));
    passed.noteListed(rotations, soughtSinceMillis());
    forgetDeletedFiles();
    Optional<LogFile> again = named == null ? Optional.empty() : left.remove(named.key());
    if (again.isPresent()) {
      add(again.get()); // An earlier file has the log's name again.
      return false;
    }
    // A rotation makes the new file first, and only then tells the writer to leave the old one.
    if (named == null
        || (!named.hasUnreadBytes() && !files.isEmpty())
        || files.size() >= MAX_OPEN_FILES) {
      return false;
    }
    if (newest != null && isBlind && newest.hasFullHeadOf(named)) {
      warnings.edited(newest.end().offset());
    }
    add(named);
    return true;
  }

  private void forgetDeletedFiles() throws IOException {
    try {
      if (passed.needsReview()) {
        passed.forgetAllExcept(allRotations(), soughtSinceMillis());
      }
    } catch (RotatingException _) {
      // It can wait for the next listing.
    }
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
    passed.remember(finished.headHash());
    left.keep(finished);
  }

  /** Whether the log's name still has that place's inode, as it has after a truncation. */
  boolean isNamedAsAt(Place place) throws IOException {
    return folder.isNamed(place.key());
  }

  /** That place in the current file, with what a restart must know of the files before it. */
  Place withHistory(Place place) {
    alike.passCopies();
    return new Place(
        place.fingerprint(),
        place.key(),
        Math.min(place.bornMillis(), soughtSinceMillis()),
        passed.heads(),
        folder.archive(),
        passed.closed(),
        passed.ends());
  }

  @Override
  public void close() throws IOException {
    left.close();
    for (LogFile file : files) {
      file.close();
    }
  }

  /** The files that wait are not stored, so a restart must find them again. */
  private long soughtSinceMillis() {
    return files.stream().mapToLong(LogFile::bornMillis).reduce(unseenSinceMillis, Math::min);
  }

  private List<Sibling> allRotations() throws IOException {
    return rotationsIn(folder.modifiedSince(0, 0));
  }

  private List<Sibling> rotationsIn(List<Sibling> siblings) {
    return siblings.stream().filter(it -> folder.isRotation(it.path())).toList();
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
  }

  /** A short file is known only under a rotation's name, and earlier files show which those are. */
  private Optional<LogFile> find(Place place, List<Place> earlier) throws IOException {
    FileFinder.Search<Optional<LogFile>> search =
        () -> finder.find(place.fingerprint(), place.key(), place.bornMillis());
    Optional<LogFile> found = patiently(search);
    if (found.isPresent() || earlier.isEmpty()) {
      return found;
    }
    for (Place before : earlier) {
      Optional<LogFile> file = patiently(() -> findLeft(before));
      if (file.isPresent()) {
        file.get().close();
      }
    }
    return patiently(search);
  }

  private Optional<LogFile> findLeft(Place place) throws IOException {
    Fingerprint fingerprint = place.fingerprint();
    List<Sibling> siblings = folder.modifiedSince(place.bornMillis(), fingerprint.headOffset());
    for (LogFile file : held().toList()) {
      file.look(); // As in addUnseen. The next poll deals with one that was emptied.
    }
    Predicate<Sibling> taken =
        it ->
            fingerprint.reachesPast(it.head())
                ? isOpen(it.key())
                : held().anyMatch(file -> file.isSameAs(it.key(), it.head()))
                    || (passed.hasHeadOf(it) && !fingerprint.hasWholeHead(it.head()));
    LogFile found = finder.findLeft(fingerprint, place.key(), siblings, taken).orElse(null);
    for (LogFile file : held().toList()) {
      if (found != null && !found.key().equals(place.key()) && found.overlaps(file)) {
        found.close();
        found = null;
      }
    }
    return Optional.ofNullable(found);
  }

  private Stream<LogFile> held() {
    return Stream.concat(files.stream(), left.all().stream());
  }

  private boolean isOpen(String key) {
    return !key.equals(LogFile.NO_KEY) && held().anyMatch(file -> file.key().equals(key));
  }

  /**
   * Adds the files that had the log's name between the newest one here and {@code named}. Returns
   * the time of the first for which there is no room, if any.
   */
  private long addUnseen(List<Sibling> siblings, @Nullable LogFile named) throws IOException {
    // A short file may have grown since it was last seen, and its copy would then seem new.
    for (LogFile file : Stream.concat(held(), Stream.ofNullable(named)).toList()) {
      if (!file.look()) {
        throw new RotatingException();
      }
    }
    reportStrays(siblings, named);
    List<Sibling> rotations = rotationsIn(siblings);
    alike.forgetAllExcept(rotations, Stream.concat(held(), Stream.ofNullable(named)).toList());
    for (Sibling sibling : rotations) {
      if (files.size() >= MAX_OPEN_FILES) {
        return sibling.modifiedMillis();
      }
      if (isKnown(sibling, named)) {
        var view = new AlikeFiles.View(rotations, held().toList(), named, wasAway);
        alike.openIfDifferent(sibling, view, this::allRotations).ifPresent(this::add);
      } else {
        finder.openIfReadable(sibling).ifPresent(this::add);
      }
    }
    return Long.MAX_VALUE;
  }

  private void reportStrays(List<Sibling> siblings, @Nullable LogFile named) {
    siblings.stream()
        .filter(it -> folder.resemblesRotation(it.path()) && !isKnown(it, named))
        .forEach(warnings::lookAlike);
  }

  private boolean isKnown(Sibling sibling, @Nullable LogFile named) {
    byte[] head = sibling.head();
    return head.length > 0
        ? held().anyMatch(file -> file.isSameAs(sibling.key(), head))
            || (named != null && named.isSameAs(sibling.key(), head))
            || passed.checkClosed(sibling, onLoss)
            || passed.hasHeadOf(sibling)
            || passed.hasOlderHead(head, Stream.concat(held(), Stream.ofNullable(named)))
        : sibling.size() == 0 || isOpen(sibling.key());
  }
}
