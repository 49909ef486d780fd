package io.ringstream.cli.send;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.ringstream.cli.send.LogFolder.Sibling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The files of a followed log that must not be sent again, though they may no longer be open. */
final class PassedFiles {
  private static final int MAX_HEADS = 2 * FinishedFiles.MAX_FILES;

  /** The state is written with every batch, so it cannot have the files of any archive. */
  static final int MAX_PRESENT = 4096;

  private final List<String> heads = new ArrayList<>();
  private final Map<String, Long> listedMillis = new HashMap<>();

  /** By inode, the ends of the files that were closed though a writer could still add to them. */
  private final Map<String, Fingerprint> closed = new HashMap<>();

  /** Of the files that are no longer open. Several may have the same head. */
  private final List<End> ends = new ArrayList<>();

  private int reviewedCount;

  /**
   * Where a file ended, by which {@link AlikeFiles} tells it from others that begin alike.
   *
   * @param mayHaveShorterCopy whether it was gone before its copies could be compared with it
   * @param millis no earlier than its last modification
   */
  record End(Fingerprint at, boolean mayHaveShorterCopy, long millis) {
    static End of(LogFile file) {
      return now(file.end(), file.isDestroyed(), file.bornMillis());
    }

    static End now(Fingerprint at, boolean mayHaveShorterCopy, long modifiedMillis) {
      return new End(at, mayHaveShorterCopy, Math.max(modifiedMillis, System.currentTimeMillis()));
    }

    /** Every file with that head may be a copy. */
    static End unknown(String headHash, long millis) {
      var at = new Fingerprint(0, Fingerprint.HEAD_BYTES, headHash, Long.MAX_VALUE, "");
      return new End(at, true, millis);
    }
  }

  void restore(Place place) {
    if (place.ends() == null) {
      place.finishedHeads().forEach(it -> add(End.unknown(it, System.currentTimeMillis())));
    } else {
      ends.addAll(place.ends());
    }
    heads.addAll(place.finishedHeads());
    closed.putAll(place.closed());
  }

  List<String> heads() {
    return List.copyOf(heads);
  }

  Map<String, Fingerprint> closed() {
    return Map.copyOf(closed);
  }

  List<End> ends() {
    return List.copyOf(ends);
  }

  /** A shorter head is all of its file, and needs no end. */
  void add(End end) {
    if (end.at().headBytes() >= Fingerprint.HEAD_BYTES) {
      Predicate<End> isSame =
          it -> it.at().equals(end.at()) && it.mayHaveShorterCopy() == end.mayHaveShorterCopy();
      long millis =
          ends.stream().filter(isSame).mapToLong(End::millis).reduce(end.millis(), Math::max);
      ends.removeIf(isSame);
      ends.add(new End(end.at(), end.mayHaveShorterCopy(), millis));
    }
  }

  /** Of the files that began so, also by the first bytes that older versions stored. */
  Stream<End> endsAfter(byte[] head) {
    String whole = Fingerprint.hash(head);
    return ends.stream()
        .filter(it -> it.at().headHash().equals(whole) || it.at().hasWholeHead(head));
  }

  void remember(String headHash) {
    heads.remove(headHash);
    heads.add(headHash);
  }

  /** Notes the heads that a listing from that time on would have, which must not be forgotten. */
  void noteListed(List<Sibling> rotations, long sinceMillis) {
    rotations.forEach(
        it -> listedMillis.merge(Fingerprint.hash(it.head()), it.modifiedMillis(), Math::max));
    listedMillis.values().removeIf(millis -> millis < sinceMillis);
  }

  /** Whether enough has been added to be worth a listing of all rotations. */
  boolean needsReview() {
    return heads.size() + ends.size() >= reviewedCount + 2 * MAX_HEADS;
  }

  /**
   * Keeps the last few files, and those that are still there: a copy or a script may give any of
   * them a new time, and it would then pass for one that was missed.
   *
   * @param all the rotations of any time, oldest first
   */
  void forgetAllExcept(List<Sibling> all, long sinceMillis) {
    Multiset<String> present = HashMultiset.create();
    all.reversed().stream()
        .limit(MAX_PRESENT)
        .forEach(it -> present.add(Fingerprint.hash(it.head())));
    heads
        .subList(0, Math.max(0, heads.size() - MAX_HEADS))
        .removeIf(it -> !present.contains(it) && !listedMillis.containsKey(it));
    // A head is enough to know a file by, unless another begins alike.
    Multiset<String> later = HashMultiset.create();
    for (int at = ends.size() - 1, age = 0; at >= 0; at--, age++) {
      String head = ends.get(at).at().headHash();
      int laterCount = later.add(head, 1);
      boolean mayBePresent =
          present.count(head) > 1 && laterCount < present.count(head) + MAX_HEADS;
      if (age >= MAX_HEADS && !mayBePresent && ends.get(at).millis() < sinceMillis) {
        ends.remove(at);
      }
    }
    reviewedCount = heads.size() + ends.size();
  }

  /**
   * Older versions stored only a head's first bytes. If an open file has those too, they are a
   * header, and prove nothing.
   */
  boolean hasOlderHead(byte[] head, Stream<LogFile> open) {
    byte[] start = Arrays.copyOf(head, Math.min(head.length, Fingerprint.HEAD_BYTES));
    return heads.contains(Fingerprint.hash(start))
        && open.noneMatch(file -> file.isSameAs(LogFile.NO_KEY, start));
  }

  /** An inode is used again, so a file that has given nothing could not be told from a new one. */
  void rememberEnd(LogFile file) {
    if (file.place().offset() > 0) {
      closed.put(file.key(), file.place());
    }
  }

  void forgetEndsExcept(Set<String> keys) {
    closed.keySet().retainAll(keys);
  }

  boolean hasHeadOf(Sibling sibling) {
    return heads.contains(Fingerprint.hash(sibling.head()));
  }

  /** Whether it is a file that was closed. Says once what has been added to it since. */
  boolean checkClosed(Sibling sibling, Consumer<String> onLoss) {
    Fingerprint end = closed.get(sibling.key());
    if (end == null || !end.matchesHead(sibling.head())) {
      return false;
    }
    if (sibling.size() > end.offset()) {
      onLoss.accept(
          "%s is no longer read, so what came late to it after its first %d bytes is not sent. Send that by hand, and make its writer reopen the log."
              .formatted(sibling.path(), end.offset()));
      closed.put(sibling.key(), end.movedTo(sibling.size()));
    }
    return true;
  }
}
