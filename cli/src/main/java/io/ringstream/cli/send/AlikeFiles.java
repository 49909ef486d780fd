package io.ringstream.cli.send;

import io.ringstream.cli.send.FileFinder.Search;
import io.ringstream.cli.send.LogFolder.RotatingException;
import io.ringstream.cli.send.LogFolder.Sibling;
import io.ringstream.cli.send.PassedFiles.End;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart the files of a followed log that begin with the same records, as sorted dumps do. Two
 * such files differ if they do where the shorter one ends. A file is read to its end only if it may
 * have been missed, so the rotations of an ordinary log are not.
 */
final class AlikeFiles {
  private static final long CHEAP_BYTES = 16 << 20;

  private final FileFinder finder;
  private final PassedFiles passed;
  private final Consumer<String> onLoss;

  /** The files that need not be compared again, unless they change. */
  private final Set<Version> compared = new HashSet<>();

  /** The files like which no other rotation began, so that all need not be listed at each poll. */
  private final Set<Version> withoutTwin = new HashSet<>();

  private final List<Copy> copies = new ArrayList<>();

  private record Copy(Version version, End end, LogFile original) {}

  private record Version(String key, long modifiedMillis, long size) {
    static Version of(Sibling sibling) {
      return new Version(sibling.key(), sibling.modifiedMillis(), sibling.size());
    }
  }

  /**
   * What the follower has before it at one listing.
   *
   * @param held the open files, which may lack {@code named}
   */
  record View(
      List<Sibling> rotations, List<LogFile> held, @Nullable LogFile named, boolean wasAway) {
    Stream<LogFile> open() {
      return Stream.concat(held.stream(), Stream.ofNullable(named));
    }

    /** Whether another file that exists now begins as this one does. */
    boolean hasTwinOf(Sibling sibling) {
      return (named != null && named.isSameAs(LogFile.NO_KEY, sibling.head()))
          || rotations.stream()
              .anyMatch(
                  it ->
                      !it.key().equals(sibling.key()) && Arrays.equals(it.head(), sibling.head()));
    }
  }

  AlikeFiles(FileFinder finder, PassedFiles passed, Consumer<String> onLoss) {
    this.finder = finder;
    this.passed = passed;
    this.onLoss = onLoss;
  }

  /** Notes where the rotations from before the first start end, if later ones may begin alike. */
  void passOlder(View view) throws IOException {
    int newer = view.rotations().size();
    for (Sibling older : view.rotations()) {
      newer--;
      boolean matters =
          newer < PassedFiles.MAX_PRESENT
              && (view.hasTwinOf(older) || (newer == 0 && older.size() <= CHEAP_BYTES));
      if (Fingerprint.isFull(older.head())) {
        Optional<Fingerprint> end = matters ? finder.endOf(older) : Optional.empty();
        passed.add(
            end.map(it -> new End(it, false, older.modifiedMillis()))
                .orElse(End.unknown(Fingerprint.hash(older.head()), older.modifiedMillis())));
      }
    }
  }

  /**
   * Opens a rotation that begins as a known file does, if it is a different one.
   *
   * @param all lists the older rotations too, which {@code recent} lacks
   */
  Optional<LogFile> openIfDifferent(Sibling sibling, View recent, Search<List<Sibling>> all)
      throws IOException {
    if (!Fingerprint.isFull(sibling.head())
        || compared.contains(Version.of(sibling))
        || recent.open().anyMatch(it -> it.key().equals(sibling.key()))) {
      return Optional.empty();
    }
    if (recent.wasAway() || recent.hasTwinOf(sibling)) {
      return openIfDifferent(sibling, recent);
    }
    if (!withoutTwin.contains(Version.of(sibling))) {
      var whole = new View(all.run(), recent.held(), recent.named(), false);
      if (whole.hasTwinOf(sibling)) {
        return openIfDifferent(sibling, whole);
      }
      withoutTwin.add(Version.of(sibling));
    }
    return Optional.empty();
  }

  private Optional<LogFile> openIfDifferent(Sibling sibling, View view) throws IOException {
    LogFile file = finder.openIfReadable(sibling).orElse(null);
    if (file == null) {
      return Optional.empty();
    }
    Verdict verdict;
    try {
      verdict = compare(file, sibling, view);
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
    End end = End.now(file.end(), false, sibling.modifiedMillis());
    switch (verdict) {
      case Verdict.Different() -> {
        return Optional.of(file);
      }
      case Verdict.Continues(LogFile shorter) -> {
        shorter.moveTo(file);
        return Optional.empty();
      }
      case Verdict.PartOf(LogFile whole) -> copies.add(new Copy(Version.of(sibling), end, whole));
      case Verdict.Passed() -> passed.add(end);
      case Verdict.Unsure() -> {
        passed.add(end);
        onLoss.accept(
            sibling.path()
                + " is not sent, as it begins like an earlier file, and may be that one or a changed copy. If it has records that are new, send them by hand.");
      }
    }
    compared.add(Version.of(sibling));
    file.close();
    return Optional.empty();
  }

  /**
   * A copy must stay known after its original is closed. Until its part of that has been taken, a
   * restart may need the copy itself.
   */
  void passCopies() {
    for (Copy copy : List.copyOf(copies)) {
      if (copy.original().place().offset() >= copy.end().at().offset()) {
        passed.add(copy.end());
        copies.remove(copy);
      }
    }
  }

  void forgetAllExcept(List<Sibling> rotations, List<LogFile> open) {
    passCopies();
    Predicate<Copy> isOrphan = it -> !open.contains(it.original());
    copies.stream().filter(isOrphan).map(Copy::version).forEach(compared::remove);
    copies.removeIf(isOrphan);
    Set<Version> listed = rotations.stream().map(Version::of).collect(Collectors.toSet());
    compared.retainAll(listed);
    withoutTwin.retainAll(listed);
  }

  private sealed interface Verdict {
    record Passed() implements Verdict {}

    record PartOf(LogFile whole) implements Verdict {}

    /** It has all of an open file, and more. */
    record Continues(LogFile shorter) implements Verdict {}

    record Different() implements Verdict {}

    record Unsure() implements Verdict {}
  }

  private Verdict compare(LogFile file, Sibling sibling, View view) throws IOException {
    List<LogFile> twins =
        view.open().filter(it -> it.isSameAs(LogFile.NO_KEY, sibling.head())).toList();
    // The log may have grown before it was copied, and may be emptied while it is compared.
    requireIntact(twins);
    Verdict verdict = judge(file, sibling, twins, view);
    requireIntact(Stream.concat(twins.stream(), Stream.of(file)).toList());
    return verdict;
  }

  private Verdict judge(LogFile file, Sibling sibling, List<LogFile> twins, View view)
      throws IOException {
    long size = file.end().offset();
    boolean differs = false;
    boolean mayBePart = false;
    long longestPassedPart = -1;
    for (End end : endsLike(sibling, twins)) {
      long offset = end.at().offset();
      if (offset > size && end.mayHaveShorterCopy()) {
        mayBePart = true;
      } else if (offset > size || !file.has(end.at())) {
        differs = true;
      } else if (offset == size) {
        return new Verdict.Passed();
      } else {
        longestPassedPart = Math.max(longestPassedPart, offset);
      }
    }
    LogFile shorter = null;
    for (LogFile twin :
        twins.stream()
            .filter(it -> !it.isDestroyed())
            .sorted(Comparator.comparingLong(it -> it.end().offset()))
            .toList()) {
      if (file.isContinuedBy(twin)) {
        return new Verdict.PartOf(twin);
      }
      // No copy is longer than the log itself.
      if (!twin.equals(view.named()) && twin.isContinuedBy(file) && file.has(twin.place())) {
        shorter = twin;
      } else {
        differs = true;
      }
    }
    if (!mayBePart && shorter != null && shorter.end().offset() >= longestPassedPart) {
      return new Verdict.Continues(shorter);
    }
    if (!differs && longestPassedPart < 0 && shorter == null) {
      return new Verdict.Passed();
    }
    // Without a twin, it may be the file that was sent, after someone has edited it.
    return mayBePart || longestPassedPart >= 0 || !view.hasTwinOf(sibling)
        ? new Verdict.Unsure()
        : new Verdict.Different();
  }

  private List<End> endsLike(Sibling sibling, List<LogFile> twins) {
    return Stream.concat(
            passed.endsAfter(sibling.head()),
            twins.stream().filter(LogFile::isDestroyed).map(End::of))
        .toList();
  }

  private static void requireIntact(List<LogFile> files) throws IOException {
    for (LogFile file : files) {
      if (!file.look()) {
        throw new RotatingException();
      }
    }
  }
}
