package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Reads what is still sound in a damaged segment, so that replicas which are damaged in different
 * places can mend each other. It never searches for a frame, since a sender could forge one inside
 * a name: it goes by the index, or else from the file's start to the first damage.
 *
 * @param limit its links from this position on are never read
 */
record DamagedSegment(Path path, SegmentName name, long limit) {
  static final String SUFFIX = ".damaged";

  private static final Pattern FORM =
      Pattern.compile("(.*\\.segment)(?:\\.(\\d{1,18}))?\\.damaged");

  static Optional<DamagedSegment> of(Path file) {
    Matcher form = FORM.matcher(String.valueOf(file.getFileName()));
    if (!form.matches()) {
      return Optional.empty();
    }
    long limit = form.group(2) == null ? Long.MAX_VALUE : Long.parseLong(form.group(2));
    return SegmentName.of(file.resolveSibling(form.group(1)))
        .map(name -> new DamagedSegment(file, name, limit));
  }

  /** Returns consecutive chunks from the start of a span on and within it, or none. */
  List<StoredChunk> read(PositionRange wanted, int maxLinks) {
    if (wanted.from() < name.from() || wanted.from() >= limit) {
      return List.of();
    }
    var span = new PositionRange(wanted.from(), Math.min(wanted.to(), limit));
    var page = new ReadResultBuilder(span, maxLinks);
    try (SegmentFile file = SegmentFile.open(path);
        SegmentFile side = hasSide(file) ? SegmentFile.open(sidePath()) : null) {
      BlockIndex index = indexFor(file, span.from());
      BlockIndex sideIndex = side == null ? index : indexFor(side, span.from());
      long end = Math.min(span.to(), Math.min(index.to(), sideIndex.to()));
      if (span.from() < end) {
        page = new ReadResultBuilder(new PositionRange(span.from(), end), maxLinks);
        page.addFrom(
            new SegmentReader(
                file.reader(index, span.from()),
                side == null ? null : side.reader(sideIndex, span.from())));
      }
    } catch (CorruptFileException _) {
      // The chunks before the damage are sound.
    }
    return page.chunks().stream().map(chunk -> chunk.within(span)).toList();
  }

  /**
   * Where its blocks begin, and sound frames after damaged ones. A {@link #read} from one of these
   * may pass the damage before it.
   */
  LongStream blockStarts() {
    try (SegmentFile file = SegmentFile.open(path)) {
      BlockIndex index = indexOf(file);
      for (int block = index.blocks() - 1; block >= 0; block--) {
        index = file.splitBehindDamage(index, block);
      }
      return Arrays.stream(index.positions(), 0, index.blocks());
    } catch (CorruptFileException _) {
      return LongStream.empty();
    }
  }

  /** Whether {@link #read} could ever give links at or after that position. */
  boolean mayReachBeyond(long position) {
    try (SegmentFile file = SegmentFile.open(path)) {
      return Math.min(limit, file.readFooter().contents().to()) > position;
    } catch (CorruptFileException _) {
      return limit > position;
    }
  }

  /** The name under which it is read only before that position. */
  Path limitedTo(long position) {
    return path.resolveSibling(name.in(path).getFileName() + "." + position + SUFFIX);
  }

  /** A side file keeps its name when its segment is found damaged. */
  Path sidePath() {
    return name.sideNextTo(path);
  }

  private boolean hasSide(SegmentFile file) {
    try {
      return file.readFooter().hasSide();
    } catch (CorruptFileException _) {
      return Files.exists(sidePath());
    }
  }

  private BlockIndex indexFor(SegmentFile file, long position) {
    BlockIndex index = indexOf(file);
    return position < index.to() ? file.splitBehindDamage(index, index.blockOf(position)) : index;
  }

  private BlockIndex indexOf(SegmentFile file) {
    try {
      BlockIndex stored = file.readIndex(file.readFooter());
      return stored.positions()[0] == name.from() ? stored : BlockIndex.startingAt(name.from());
    } catch (CorruptFileException _) {
      return file.indexSoundFrames(name.from());
    }
  }
}
