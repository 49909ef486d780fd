package io.ringstream.ring.stage;

import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.FetchJournal;
import io.ringstream.ring.protocol.RingMessages.JournalChunk;
import java.util.Optional;

/** Replicates a stage's journal from its host, during one ring epoch. */
final class JournalFollower {
  private static final long TIMEOUT_MILLIS = 20_000;

  private final RingContext context;
  private final ForestGeneration generation;
  private final int index;
  private final StageJournal journal;
  private final Runnable onTruncated;
  private final Runnable onCaughtUp;
  private State state = State.SCANNING;
  private boolean requesting;

  /** The size of the frames that the disk last had no room for, or 0 if it took the last. */
  private long refusedBytes;

  private enum State {
    /** The follower is finding the valid prefix of its local file. */
    SCANNING,
    /** The host has not yet confirmed that the file is a prefix of its own. */
    UNCONFIRMED,
    FOLLOWING,
    /** The stage is sealed, and the file has all of it. */
    COMPLETE,
    CLOSED
  }

  JournalFollower(
      RingContext context,
      ForestGeneration generation,
      int index,
      StageJournal journal,
      Runnable onTruncated,
      Runnable onCaughtUp) {
    this.context = context;
    this.generation = generation;
    this.index = index;
    this.journal = journal;
    this.onTruncated = onTruncated;
    this.onCaughtUp = onCaughtUp;
    context.loop().execute(() -> scan(JournalOffset.EMPTY));
  }

  boolean isConfirmed() {
    return state == State.FOLLOWING || state == State.COMPLETE;
  }

  /** Whether it waits for room on the disk. Checkpoints then do not wait for it. */
  boolean isPaused() {
    return refusedBytes > 0 && refusedBytes > context.ledger().availableBytes(Priority.JOURNAL);
  }

  /** Asks the host for whatever is new, unless a request is under way. */
  void poll() {
    if (requesting || (state != State.UNCONFIRMED && state != State.FOLLOWING) || isPaused()) {
      return;
    }
    requesting = true;
    var request = new FetchJournal(generation.ringEpochId(), index, journal.end());
    context
        .loop()
        .when(
            context
                .endpoint()
                .peers()
                .call(generation.ring().assignment(index).host(), request, TIMEOUT_MILLIS),
            copied -> {
              requesting = false;
              if (state != State.CLOSED && journal.end().equals(request.from())) {
                appendIfItFits(copied);
              }
            },
            _ -> requesting = false);
  }

  void truncate(JournalOffset extent) {
    journal.keep(extent);
    state = State.UNCONFIRMED;
    onTruncated.run();
  }

  void close() {
    state = State.CLOSED;
  }

  /** Nothing valid is removed until the host says that it differs: this may be the last copy. */
  private void scan(JournalOffset sound) {
    if (state == State.CLOSED) {
      return;
    }
    StageJournal.Frames frames = journal.read(sound, Long.MAX_VALUE, StageReplica.SLICE_BYTES);
    if (frames.bytes().length > 0) {
      context.loop().execute(() -> scan(frames.end()));
    } else {
      truncate(sound);
      poll();
    }
  }

  private void appendIfItFits(JournalChunk copied) {
    long bytes = copied.frames() == null ? 0 : copied.frames().bytes().length;
    Optional<Reservation> room = context.ledger().tryReserve(Priority.JOURNAL, bytes);
    refusedBytes = room.isEmpty() ? bytes : 0;
    if (room.isPresent()) {
      try (var _ = room.get()) {
        append(copied);
      }
    }
  }

  private void append(JournalChunk copied) {
    StageJournal.Frames frames = copied.frames();
    if (frames == null) {
      JournalOffset base = generation.base().extent(index);
      truncate(journal.holds(base) && !journal.end().equals(base) ? base : JournalOffset.EMPTY);
    } else if (!journal.appendCopied(frames)) {
      truncate(JournalOffset.EMPTY);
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
