package io.ringstream.cli.send;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.ringstream.cli.send.Rotations.Listed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Matches what has been sent with one {@link Listing}, to find the files that are to be read.
 *
 * <pre>
 * older rotations | earlier files, read for late lines | the anchor | missed rotations | the log
 * </pre>
 *
 * The anchor is the newest file from which anything was sent. Exactly one file must begin with
 * those bytes, or the place is lost. Each instance makes one match.
 */
final class FileMatcher {
  private static final int MAX_MISSED_FILES = 1000;
  private static final Comparator<Listed> BY_TIME =
      Comparator.comparingLong(Listed::modifiedMillis);

  private final Rotations rotations;
  private final Listing listing;
  private final List<Listed> lastMatched;
  private final List<LogFile> opened;
  private final BiMap<Listed, LogFile> matched = HashBiMap.create();
  private final List<LogFile> files = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  private interface Test {
    boolean passes(LogFile file) throws IOException;
  }

  /** {@code opened} gets each file that this leaves open, whether the match succeeds or not. */
  FileMatcher(
      Rotations rotations, Listing listing, List<Listed> lastMatched, List<LogFile> opened) {
    this.rotations = rotations;
    this.listing = listing;
    this.lastMatched = lastMatched;
    this.opened = opened;
  }

  /** The files to read, oldest first. */
  List<LogFile> files() {
    return files;
  }

  /** The open file of that name, if none of it has been read. */
  @Nullable LogFile unreadFileOf(Listed name) {
    LogFile file = matched.get(name);
    return file == null || file.offset() > 0 ? null : file;
  }

  boolean isAnchorTheLog() {
    return listing.log().map(matched::get).filter(it -> it.place().hasSentAny()).isPresent();
  }

  /** Whether rotation has deleted every file from which anything was sent, as the log is quiet. */
  boolean hasOnlyUnsentRotations() {
    return !listing.rotations().isEmpty()
        && rotations.isEmpty(listing.rotations().getLast())
        && matched.values().stream().noneMatch(it -> it.place().hasSentAny());
  }

  List<String> warnings() {
    return warnings;
  }

  /** Goes on from the places that an earlier run saved. The last is the anchor's. */
  void restart(List<Place> saved) throws IOException, LostPlace {
    Place last = saved.getLast();
    if (!last.hasSentAny()) {
      addLater(unmatchedSince(last.sinceMillis()));
      keepStart(last);
      return;
    }
    Map.Entry<Listed, LogFile> anchor =
        only(last, findAll(last, listing.all())).orElseThrow(LostPlace::noFile);
    add(0, anchor.getKey(), anchor.getValue());
    reopenEarlier(saved.subList(0, saved.size() - 1));
    List<Listed> missed = missedAfter(anchor.getKey(), last);
    addLater(missed);
    // Compression frees the inode, and a new log may have been given it.
    if (!listing.isLog(anchor.getKey()) && !anchor.getKey().isCompressed()) {
      markIfCopies(List.of(anchor.getKey()), last);
      markIfCopies(missed, last);
    }
  }

  /** If the log is still the file of that place, these rotations were not made by renaming it. */
  private void markIfCopies(List<Listed> names, Place original) {
    if (listing.log().filter(it -> it.inode().equals(original.inode())).isPresent()) {
      names.forEach(it -> Objects.requireNonNull(matched.get(it)).markAsCopyOf(original));
    }
  }

  /** Goes on where the user has said. */
  void restartAt(ResumePoint point, List<Place> saved) throws IOException, LostPlace {
    Listed first = point.findIn(listing);
    if (!listing.isLog(first)) {
      requireStatedOrder(first, modifiedOutOfOrderWith(first));
    }
    if (point.line().isEmpty() && !listing.isLog(first) && restartOutOfOrder(first, saved)) {
      return;
    }
    files.clear();
    matched.clear();
    addLater(listing.isLog(first) ? List.of() : rotationsFrom(first, saved.getLast()));
    point.moveTo(files.getFirst(), saved.getLast());
  }

  private List<Listed> rotationsFrom(Listed first, Place last) throws LostPlace {
    List<Listed> doubtful =
        outsideSeriesOf(
            first, unmatchedSince(Math.min(first.modifiedMillis(), last.sinceMillis())));
    if (!doubtful.isEmpty()) {
      throw LostPlace.unknownSuccessors(first.path(), doubtful.stream().map(Listed::path).toList());
    }
    var found = new ArrayList<>(namedAfter(first));
    found.removeIf(it -> !rotations.isSameSeries(first, it));
    found.addFirst(first);
    return found;
  }

  private List<Listed> outsideSeriesOf(Listed rotation, List<Listed> names) {
    return names.stream().filter(it -> !rotations.isSameSeries(rotation, it)).toList();
  }

  private List<Listed> modifiedOutOfOrderWith(Listed rotation) {
    List<Listed> all = listing.rotations();
    var found = new ArrayList<>(all.subList(0, all.indexOf(rotation)));
    found.removeIf(it -> BY_TIME.compare(it, rotation) <= 0);
    namedAfter(rotation).stream()
        .filter(it -> BY_TIME.compare(it, rotation) < 0)
        .forEach(found::add);
    return found;
  }

  /** Only the user knows whether numbers count up, or old files were changed. */
  private void requireStatedOrder(Listed rotation, List<Listed> outOfOrder) throws LostPlace {
    List<Listed> numbered = withLines(rotations.numberedLike(rotation, outOfOrder));
    if (rotations.numbering() == Numbering.UNSTATED && !numbered.isEmpty()) {
      throw LostPlace.unknownOrder(rotation.path(), numbered.getFirst().path());
    }
  }

  /** An empty rotation has nothing to lose or to repeat, so its age raises no doubt. */
  private List<Listed> withLines(List<Listed> names) {
    return names.stream().filter(it -> !rotations.isEmpty(it)).toList();
  }

  /** Returns false unless that is the anchor, and the names do not give the order. */
  private boolean restartOutOfOrder(Listed name, List<Place> saved) throws IOException, LostPlace {
    Place last = saved.getLast();
    Optional<LogFile> anchor = openIf(name, it -> last.hasSentAny() && it.resumeAt(last));
    if (anchor.isEmpty()) {
      return false;
    }
    add(0, name, anchor.get());
    reopenEarlier(saved.subList(0, saved.size() - 1));
    List<Listed> doubtful = ofUnknownAge(name, last);
    if (doubtful.isEmpty() && olderButNamedAfter(name, last.sinceMillis()).isEmpty()) {
      return false;
    }
    var missed = new ArrayList<>(unmatchedSince(last.sinceMillis()));
    missed.removeAll(doubtful);
    for (Listed skipped : outsideSeriesOf(name, doubtful)) {
      warnings.add(skipped.path() + " is skipped. If it is new, send it without --follow.");
    }
    missed.sort(BY_TIME);
    addLater(missed);
    return true;
  }

  /** Goes on from the files that are open, after the listing has changed. */
  void update(List<LogFile> held) throws IOException, LostPlace {
    LogFile last = held.getLast();
    LogFile anchor = FollowedLog.anchorOf(held).orElse(null);
    for (LogFile file : held) {
      if (file.isIntact()) {
        files.add(file);
        listing.all().stream().filter(file::hasInodeOf).forEach(it -> matched.forcePut(it, file));
      } else if (file.equals(anchor)) {
        files.add(file);
      }
    }
    Optional<Listed> found = anchor == null ? Optional.empty() : locate(anchor, last);
    if (found.filter(listing::isLog).isPresent()) {
      return;
    }
    long sinceMillis = last.place().sinceMillis();
    if (!unmatchedSince(sinceMillis).isEmpty()) {
      matchCompressedCopies(anchor, found.orElse(listing.all().getLast()));
    }
    List<Listed> missed;
    Optional<Listed> known = found.or(() -> rotationHeldAfter(anchor, held));
    if (known.isPresent()) {
      missed = missedAfter(known.get(), last.place());
    } else {
      missed = unmatchedSince(sinceMillis);
      // The anchor or an older file may be among these, as someone has edited it.
      if (anchor != null && !withLines(missed).isEmpty()) {
        throw LostPlace.noFile();
      }
    }
    if (!last.equals(anchor)) {
      settleUnsent(last, !missed.isEmpty());
    }
    addLater(missed);
    if (anchor == null) {
      keepStart(held.getFirst().place());
    }
    markIfCopies(missed, last.place());
  }

  /** Where the anchor is gone, such a file shows which rotations are older. */
  private Optional<Listed> rotationHeldAfter(@Nullable LogFile anchor, List<LogFile> held) {
    if (anchor == null) {
      return Optional.empty();
    }
    return held.subList(held.indexOf(anchor) + 1, held.size() - 1).reversed().stream()
        .filter(matched::containsValue)
        .map(this::nameOf)
        .findFirst();
  }

  /** Until there is an anchor, only the first start's time tells old rotations from new ones. */
  private void keepStart(Place start) throws IOException {
    if (!files.isEmpty() && files.getFirst().offset() == 0) {
      long sinceMillis = Math.min(start.sinceMillis(), System.currentTimeMillis());
      LogFile first = files.getFirst();
      first.resumeAt(
          Place.atStart(sinceMillis, first.place().highestName(), first.place().previousMillis()));
    }
  }

  /** Deals with the newest open file, from which nothing has been sent. */
  private void settleUnsent(LogFile last, boolean hasMissed) throws IOException, LostPlace {
    Listed name = matched.inverse().get(last);
    if (name != null && listing.isLog(name) && hasMissed) {
      // Those were copied from it, so it is opened again after them.
      files.remove(last);
      matched.remove(name);
    } else if (name == null
        && last.isIntact()
        && (!last.isEmpty() || (hasMissed && last.bytesOnDisk() > 0))) {
      // Its lines may also be in a file that has replaced it.
      throw LostPlace.noFile();
    } else if (!last.isIntact() && !hasMissed) {
      warnings.add(
          "it was emptied before any of it was sent, and no known rotation is a copy. Any records that it had are lost.");
    }
  }

  /** Finds the anchor again. Only one that has been rotated may be gone. */
  private Optional<Listed> locate(LogFile anchor, LogFile last) throws IOException, LostPlace {
    Place place = anchor.place();
    Listed own = matched.inverse().remove(anchor);
    boolean isLog = own != null && listing.isLog(own);
    List<Listed> candidates = anchor.equals(last) || isLog ? listing.all() : listing.rotations();
    Map<Listed, LogFile> fits = findAll(place, own == null || isLog ? candidates : List.of(own));
    if (isLog && fits.containsKey(own)) {
      for (var fit : List.copyOf(fits.entrySet())) {
        // A copy of the log, which is about to be emptied.
        if (rotatedSince(place.sinceMillis()).test(fit.getKey())
            && fit.getValue().isPrefixOf(anchor)) {
          anchor.recordCopy(fit.getValue());
          fits.remove(fit.getKey());
        }
      }
    } else if (fits.keySet().stream().anyMatch(rotatedSince(place.sinceMillis()))) {
      fits.keySet().removeIf(listing::isLog);
    }
    Map.Entry<Listed, LogFile> found = only(place, fits).orElse(null);
    if (found == null) {
      if (anchor.equals(last)) {
        throw LostPlace.noFile();
      }
      return Optional.empty();
    }
    Listed name = found.getKey();
    LogFile copy = found.getValue();
    if (name.equals(own)) {
      matched.put(name, anchor);
    } else if (!listing.isLog(name)
        && own == null
        && anchor.isIntact()
        && copy.isPrefixOf(anchor)) {
      // It was compressed. A late writer still has the original.
      anchor.recordCopy(copy);
      matched.put(name, anchor);
    } else {
      int at = files.indexOf(anchor);
      files.remove(at);
      add(at, name, copy);
      copy.standInFor(anchor);
      if (!listing.isLog(name) && !anchor.isIntact()) {
        copy.markAsCopyOf(place);
      }
    }
    return Optional.of(name);
  }

  /** Keeps the compressed copies of open files from being taken for missed ones. */
  private void matchCompressedCopies(@Nullable LogFile anchor, Listed next) throws IOException {
    for (LogFile file : files.reversed()) {
      if (!matched.containsValue(file) && !file.equals(anchor)) {
        Place place = file.place();
        var candidates = new ArrayList<>(unmatchedSince(place.sinceMillis()));
        if (file.isEmpty() && files.indexOf(file) < files.indexOf(anchor)) {
          // All empty files are alike, and one that is newer than the anchor is another.
          candidates.retainAll(listing.all().subList(0, listing.all().indexOf(next)));
        }
        var copy =
            place.hasSentAny()
                ? findEarlier(place, next)
                : findFirst(candidates, it -> it.isPrefixOf(file) && file.isPrefixOf(it));
        copy.ifPresent(it -> matched.put(it.getKey(), file));
      }
    }
  }

  /** Opens the files before the anchor, for any lines that came late. */
  private void reopenEarlier(List<Place> places) throws IOException, LostPlace {
    var found = new LogFile[places.size() + 1];
    found[places.size()] = files.getFirst();
    for (int at = places.size() - 1; at >= 0; at--) {
      Place place = places.get(at);
      var earlier =
          place.hasSentAny() ? findEarlier(place, nameOf(files.getFirst())).orElse(null) : null;
      if (earlier != null) {
        found[at] = earlier.getValue();
        add(0, earlier.getKey(), earlier.getValue());
      }
    }
    // A file from which nothing was sent has no hash, so it is known only by the one after it.
    for (int at = places.size() - 1; at >= 0; at--) {
      Place place = places.get(at);
      if (!place.hasSentAny() && found[at + 1] != null) {
        int next = listing.all().indexOf(nameOf(found[at + 1]));
        var candidate = new ArrayList<>(listing.all().subList(Math.max(0, next - 1), next));
        candidate.removeIf(rotatedSince(place.sinceMillis()).negate());
        var earlier = findFirst(candidate, it -> it.resumeAt(place)).orElse(null);
        if (earlier != null) {
          found[at] = earlier.getValue();
          add(files.indexOf(found[at + 1]), earlier.getKey(), earlier.getValue());
        }
      }
    }
  }

  /** Looks just before {@code next} first. */
  private Optional<Map.Entry<Listed, LogFile>> findEarlier(Place place, Listed next)
      throws IOException {
    var candidates = new ArrayList<>(listing.rotations());
    Collections.reverse(candidates.subList(0, listing.all().indexOf(next)));
    return findFirst(candidates, it -> it.resumeAt(place) || it.resumeInCopy(place));
  }

  private Listed nameOf(LogFile file) {
    return Objects.requireNonNull(matched.inverse().get(file));
  }

  /** The rotations that are newer than the anchor. It throws unless the files show which. */
  private List<Listed> missedAfter(Listed anchor, Place last) throws IOException, LostPlace {
    long sinceMillis = last.sinceMillis();
    if (listing.isLog(anchor)) {
      return List.of();
    }
    List<Listed> all = listing.rotations();
    List<Listed> before = all.subList(0, all.indexOf(anchor));
    var missed = new ArrayList<>(all);
    missed.removeIf(it -> matched.containsKey(it) || isOlder(it, anchor, sinceMillis));
    List<Listed> older = olderButNamedAfter(anchor, sinceMillis);
    requireStatedOrder(anchor, older);
    var doubtful = new ArrayList<>(ofUnknownAge(anchor, last));
    missed.removeAll(doubtful);
    doubtful.addAll(backdated(anchor, older));
    doubtful.removeAll(lastMatched);
    if (!doubtful.isEmpty()) {
      throw LostPlace.unknownAge(doubtful.stream().map(Listed::path).toList(), anchor.path());
    }
    List<Listed> higher = rotations.numberedLike(anchor, before);
    Place own = Objects.requireNonNull(matched.get(anchor)).place();
    if (own.highestName().isEmpty()) {
      // There was no rotation before this file, so the lower numbers cannot be older.
      requireStatedOrder(anchor, missed.stream().filter(before::contains).toList());
    } else if (higher.isEmpty()
        || higher.getLast().modifiedMillis() < own.previousMillis()
        || !isOlder(higher.getLast(), anchor, sinceMillis)) {
      // Only the previous file under the next number bears out logrotate's order.
      requireStatedOrder(anchor, missed);
    }
    if (older.stream().noneMatch(it -> rotations.isSameSeries(anchor, it))) {
      if (namedAfter(anchor).isEmpty()
          && !before.isEmpty()
          && missed.containsAll(before)
          && rotations.isSameSeries(anchor, before.getLast())
          && before.getLast().modifiedMillis() > anchor.modifiedMillis()) {
        warnings.add(
            "%s has changed, but is not sent, because its name makes it older than %s. If it is newer, send it and any like it without --follow."
                .formatted(before.getLast().path(), anchor.path()));
      }
      missed.removeIf(it -> before.contains(it) && rotations.isSameSeries(anchor, it));
    }
    if (!older.isEmpty() || !outsideSeriesOf(anchor, missed).isEmpty()) {
      missed.sort(BY_TIME);
    }
    return missed;
  }

  private List<Listed> namedAfter(Listed rotation) {
    List<Listed> all = listing.rotations();
    return all.subList(all.indexOf(rotation) + 1, all.size());
  }

  private List<Listed> olderButNamedAfter(Listed anchor, long sinceMillis) {
    return withLines(
        namedAfter(anchor).stream().filter(it -> isOlder(it, anchor, sinceMillis)).toList());
  }

  private boolean isOlder(Listed name, Listed anchor, long sinceMillis) {
    return matched.containsKey(name)
        ? files.indexOf(matched.get(name)) < files.indexOf(matched.get(anchor))
        : name.modifiedMillis() < sinceMillis && !isNewerByStatedOrder(name, anchor);
  }

  /** A clock can be set back, so the order that the user has stated wins over the files' times. */
  private boolean isNewerByStatedOrder(Listed name, Listed anchor) {
    return rotations.numbering() == Numbering.LOWEST_IS_NEWEST
        && isNewestOpen(anchor)
        && !rotations.numberedLike(anchor, List.of(name)).isEmpty()
        && namedAfter(anchor).contains(name);
  }

  private boolean isNewestOpen(Listed name) {
    return files.getLast().equals(matched.get(name));
  }

  /** Those with a later date in their names and an earlier time, unless they were there before. */
  private List<Listed> backdated(Listed anchor, List<Listed> older) {
    var dated = new ArrayList<>(older);
    dated.removeIf(it -> matched.containsKey(it) || !rotations.isSameSeries(anchor, it));
    dated.removeAll(rotations.numberedLike(anchor, older));
    long previousSeconds = files.getLast().place().previousMillis() / 1000;
    boolean wereThere =
        dated.stream().anyMatch(it -> it.modifiedMillis() / 1000 == previousSeconds);
    return isNewestOpen(anchor) && !wereThere ? dated : List.of();
  }

  /** Changed files among the old ones. Each was edited, or is new and has taken an old name. */
  private List<Listed> ofUnknownAge(Listed anchor, Place last) throws IOException {
    boolean isCycle =
        olderButNamedAfter(anchor, last.sinceMillis()).stream()
            .anyMatch(it -> rotations.isSameSeries(anchor, it));
    List<Listed> changed = unmatchedSince(last.sinceMillis());
    List<Listed> after = namedAfter(anchor);
    List<Listed> reusable =
        rotations.numbering() == Numbering.HIGHEST_IS_NEWEST
            ? rotations.numberedLike(anchor, changed)
            : List.of();
    var found = new ArrayList<Listed>();
    for (Listed name : changed) {
      boolean mayBeOld;
      if (!rotations.isSameSeries(anchor, name)) {
        // Nothing was sent before a log's first file, and an empty file has nothing to repeat.
        mayBeOld =
            (last.sinceMillis() > 0 || BY_TIME.compare(name, anchor) < 0)
                && openIf(name, it -> it.peek(1).length == 0).isEmpty();
      } else if (after.contains(name)) {
        boolean wasTaken = rotations.highestName(List.of(name)).compareTo(last.highestName()) <= 0;
        mayBeOld = isCycle || (wasTaken && reusable.contains(name));
      } else {
        mayBeOld = reusable.contains(name);
      }
      if (mayBeOld) {
        found.add(name);
      }
    }
    return found;
  }

  /** Adds those rotations and the log. */
  private void addLater(List<Listed> missed) throws LostPlace {
    if (missed.size() > MAX_MISSED_FILES) {
      throw LostPlace.tooMany(MAX_MISSED_FILES);
    }
    var later = new ArrayList<>(missed);
    listing.log().ifPresent(later::add);
    int end = files.size();
    var earlier = new ArrayList<>(listing.rotations());
    long sinceMillis = System.currentTimeMillis();
    if (listing.endsWithCopyOfLog() && missed.contains(listing.rotations().getLast())) {
      // The log may have grown since it was copied.
      sinceMillis = Math.min(sinceMillis, earlier.removeLast().modifiedMillis());
    }
    String highestBeforeLog = rotations.highestName(earlier);
    earlier.removeAll(missed);
    String highestEarlier = rotations.highestName(earlier);
    for (Listed name : later.reversed()) {
      sinceMillis = Math.min(sinceMillis, name.modifiedMillis());
      LogFile file = matched.get(name);
      if (file != null) {
        files.remove(file);
        files.add(--end, file);
        continue;
      }
      try {
        file = rotations.open(name);
        opened.add(file);
        file.resumeAt(
            Place.atStart(
                sinceMillis,
                listing.isLog(name) ? highestBeforeLog : highestEarlier,
                previousMillis(name)));
      } catch (IOException failure) {
        throw LostPlace.unreadable(name.path(), failure);
      }
      add(end, name, file);
    }
  }

  /** In whole seconds, since compression may keep no more of a file's time. */
  private long previousMillis(Listed name) {
    int at = listing.all().indexOf(name);
    int count = listing.isLog(name) && listing.endsWithCopyOfLog() ? 2 : 1;
    return listing.all().subList(Math.max(0, at - count), at).stream()
        .mapToLong(it -> it.modifiedMillis() / 1000 * 1000)
        .min()
        .orElse(0);
  }

  private void add(int at, Listed name, LogFile file) throws LostPlace {
    try {
      // The newest may still be being written. The others are verified when they are read.
      if (!listing.isLog(name) && name.equals(listing.rotations().getLast())) {
        file.verifyCompression();
      }
    } catch (IOException damage) {
      throw LostPlace.unreadable(name.path(), damage);
    }
    files.add(at, file);
    matched.put(name, file);
  }

  private List<Listed> unmatchedSince(long millis) {
    return listing.rotations().stream()
        .filter(rotatedSince(millis).and(it -> !matched.containsKey(it)))
        .toList();
  }

  private Predicate<Listed> rotatedSince(long millis) {
    return it -> !listing.isLog(it) && it.modifiedMillis() >= millis;
  }

  /** The one file that fits. Among several, rotations from before the file's time are ruled out. */
  private Optional<Map.Entry<Listed, LogFile>> only(Place place, Map<Listed, LogFile> fits)
      throws LostPlace {
    var left = new LinkedHashMap<>(fits);
    if (fits.size() > 1) {
      left.keySet().removeIf(rotatedSince(place.sinceMillis()).or(listing::isLog).negate());
      if (left.size() != 1) {
        throw LostPlace.severalFiles(fits.keySet().stream().map(Listed::path).toList());
      }
    }
    return left.entrySet().stream().findAny();
  }

  /** The files that begin with all that was sent, or else those that are its shorter copy. */
  private Map<Listed, LogFile> findAll(Place place, List<Listed> candidates) throws IOException {
    var fits = new LinkedHashMap<Listed, LogFile>();
    for (Listed name : candidates) {
      openIf(name, it -> it.resumeAt(place)).ifPresent(file -> fits.put(name, file));
    }
    if (fits.isEmpty() && place.copy().length() > 0) {
      for (Listed name : listing.rotations()) {
        openIf(name, it -> it.resumeInCopy(place)).ifPresent(file -> fits.put(name, file));
      }
    }
    return fits;
  }

  private Optional<Map.Entry<Listed, LogFile>> findFirst(List<Listed> candidates, Test test)
      throws IOException {
    for (Listed name : candidates) {
      Optional<LogFile> file = openIf(name, test);
      if (file.isPresent()) {
        return Optional.of(Map.entry(name, file.get()));
      }
    }
    return Optional.empty();
  }

  private Optional<LogFile> openIf(Listed name, Test test) throws IOException {
    if (matched.containsKey(name)) {
      return Optional.empty();
    }
    LogFile file;
    try {
      file = rotations.open(name);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
    if (!passes(file, test)) {
      file.close();
      return Optional.empty();
    }
    opened.add(file);
    return Optional.of(file);
  }

  private static boolean passes(LogFile file, Test test) {
    try {
      return test.passes(file);
    } catch (IOException unreadable) {
      return false;
    }
  }
}
