package io.ringstream.store;

import io.ringstream.disk.DamagedFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every change to closed segments, made by one thread. Each writes a new file, makes its name
 * durable, and only then deletes the files that it replaces, so a crash at any step loses nothing.
 */
final class Upkeep {
  private final SegmentDirectory directory;
  private final Tiling tiling;

  Upkeep(SegmentDirectory directory, Tiling tiling) {
    this.directory = directory;
    this.tiling = tiling;
  }

  void fill(Span span, List<StoredChunk> chunks) {
    try (SegmentWriter draft = directory.startDraft(Contents.startingAt(span.from(), false))) {
      for (StoredChunk chunk : chunks) {
        var wanted = new Span(draft.nextPosition(), span.to());
        if (chunk.span().overlaps(wanted)) {
          draft.append(chunk.within(wanted));
        }
      }
      if (draft.nextPosition() != span.to()) {
        throw new IllegalArgumentException("The chunks do not cover " + span);
      }
      publish(draft);
    }
  }

  boolean rewrite(Span span, Function<StoredChunk, List<StoredChunk>> change) {
    if (!tiling.at(span.from()).span().equals(span)) {
      throw new MissingLinks(span.from());
    }
    try (var purge = new Purge(span.from(), change)) {
      forEachChunk(span, purge::add);
      return purge.finish();
    }
  }

  boolean compactOnce() {
    Optional<Span> due = Compaction.next(tiling.segments());
    due.ifPresent(this::repack);
    return due.isPresent();
  }

  /** A merge may have joined segments from both sides of the last snapshot's end. */
  void trimTo(long end) {
    for (ClosedSegment segment : tiling.segments()) {
      if (segment.span().to() > end) {
        repack(new Span(segment.span().from(), end));
      }
    }
  }

  boolean scrub(Span span) {
    boolean sound = true;
    for (ClosedSegment segment : tiling.segments()) {
      if (segment.span().overlaps(span)) {
        sound &= scrub(segment);
      }
    }
    return sound;
  }

  private boolean scrub(ClosedSegment segment) {
    try {
      SegmentFile.check(directory.fileOf(segment));
      return true;
    } catch (DamagedFile damage) {
      tiling.condemn(segment, damage);
      return false;
    }
  }

  private void repack(Span span) {
    try (var replacement = new Replacement(span.from())) {
      forEachChunk(span, replacement::add);
      replacement.publish();
    } catch (MissingLinks damaged) {
      // The damaged segment is a gap now, and its neighbours are as they were.
    }
  }

  private void forEachChunk(Span span, Consumer<StoredChunk> action) {
    for (long from = span.from(); from < span.to(); ) {
      long to = Math.min(span.to(), tiling.at(from).span().to());
      tiling.read(
          from,
          reader -> {
            StoredChunk chunk;
            do {
              chunk = reader.next();
              action.accept(chunk.within(span));
            } while (chunk.to() < to);
          });
      from = to;
    }
  }

  private void publish(SegmentWriter draft) {
    draft.commit();
    ClosedSegment segment = draft.finish(directory.nextSerial());
    directory.admit(draft, segment);
    directory.sync();
    List<ClosedSegment> replaced = tiling.put(segment);
    if (!replaced.isEmpty()) {
      replaced.forEach(directory::delete);
      directory.sync();
    }
  }

  /** A repacked segment under way. Unless it is published, closing it leaves no trace. */
  private final class Replacement implements AutoCloseable {
    private final SegmentWriter draft;
    private final Repacker repacker;

    Replacement(long from) {
      draft = directory.startDraft(Contents.startingAt(from, true));
      repacker = new Repacker(from, draft::append);
    }

    void add(StoredChunk chunk) {
      repacker.add(chunk);
    }

    void publish() {
      repacker.flush();
      Upkeep.this.publish(draft);
    }

    @Override
    public void close() {
      draft.close();
    }
  }

  /** Asks about each chunk once, and starts a replacement only at the first that changes. */
  private final class Purge implements AutoCloseable {
    private final long from;
    private final Function<StoredChunk, List<StoredChunk>> change;
    private @Nullable Replacement replacement;

    Purge(long from, Function<StoredChunk, List<StoredChunk>> change) {
      this.from = from;
      this.change = change;
    }

    void add(StoredChunk chunk) {
      List<StoredChunk> changed = chunk.links() == 0 ? List.of(chunk) : change.apply(chunk);
      if (replacement == null && !changed.equals(List.of(chunk))) {
        replacement = new Replacement(from);
        forEachChunk(new Span(from, chunk.from()), replacement::add);
      }
      if (replacement != null) {
        changed.forEach(replacement::add);
      }
    }

    boolean finish() {
      if (replacement != null) {
        replacement.publish();
      }
      return replacement != null;
    }

    @Override
    public void close() {
      if (replacement != null) {
        replacement.close();
      }
    }
  }
}
