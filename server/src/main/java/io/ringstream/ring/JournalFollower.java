package io.ringstream.ring;

import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.plan.Generation;
import io.ringstream.ring.RingMessages.Copied;
import io.ringstream.ring.RingMessages.Follow;

/** Copies a stage's journal from its host, for as long as one layout lasts. */
final class JournalFollower {
  private static final long TIMEOUT_MILLIS = 20_000;

  private final Site site;
  private final Generation generation;
  private final int index;
  private final Journal journal;
  private final Runnable onTruncated;
  private final Runnable onCaughtUp;
  private State state = State.SCANNING;
  private boolean requesting;

  private enum State {
    /** It is finding out how much of the local file is sound. */
    SCANNING,
    /** The host has not yet confirmed that the file is a prefix of its own. */
    UNCONFIRMED,
    FOLLOWING,
    /** The stage is sealed, and the file has all of it. */
    COMPLETE,
    CLOSED
  }

  JournalFollower(
      Site site,
      Generation generation,
      int index,
      Journal journal,
      Runnable onTruncated,
      Runnable onCaughtUp) {
    this.site = site;
    this.generation = generation;
    this.index = index;
    this.journal = journal;
    this.onTruncated = onTruncated;
    this.onCaughtUp = onCaughtUp;
    site.loop().execute(() -> scan(Extent.EMPTY));
  }

  boolean isConfirmed() {
    return state == State.FOLLOWING || state == State.COMPLETE;
  }

  /** Asks the host for whatever is new, unless a request is under way. */
  void poll() {
    if (requesting || (state != State.UNCONFIRMED && state != State.FOLLOWING)) {
      return;
    }
    requesting = true;
    var request = new Follow(generation.layoutId(), index, journal.end());
    site.loop()
        .when(
            site.endpoint()
                .peers()
                .call(generation.ring().post(index).host(), request, TIMEOUT_MILLIS),
            copied -> {
              requesting = false;
              if (state != State.CLOSED && journal.end().equals(request.from())) {
                append(copied);
              }
            },
            _ -> requesting = false);
  }

  void truncate(Extent extent) {
    journal.keep(extent);
    state = State.UNCONFIRMED;
    onTruncated.run();
  }

  void close() {
    state = State.CLOSED;
  }

  /** Nothing sound is removed until the host says that it differs: this may be the last copy. */
  private void scan(Extent sound) {
    if (state == State.CLOSED) {
      return;
    }
    Journal.Frames frames = journal.read(sound, Long.MAX_VALUE, StageReplica.SLICE_BYTES);
    if (frames.bytes().length > 0) {
      site.loop().execute(() -> scan(frames.end()));
    } else {
      truncate(sound);
      poll();
    }
  }

  private void append(Copied copied) {
    Journal.Frames frames = copied.frames();
    if (frames == null) {
      Extent base = generation.base().extent(index);
      truncate(journal.holds(base) && !journal.end().equals(base) ? base : Extent.EMPTY);
    } else if (!journal.appendCopied(frames)) {
      truncate(Extent.EMPTY);
    } else {
      state = copied.isFinal() ? State.COMPLETE : State.FOLLOWING;
      if (copied.isCurrent()) {
        onCaughtUp.run();
      } else {
        poll();
      }
    }
  }
}
