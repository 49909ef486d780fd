package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads what is still sound in a damaged segment, so that replicas which are damaged in different
 * places can mend each other. It never searches for a frame, since a sender could forge one inside
 * a name: it goes by the index, or else from the file's start to the first damage.
 */
record DamagedSegment(Path path, SegmentName name) {
  /** Returns consecutive chunks from the start of a span on, or none. They may reach beyond it. */
  List<StoredChunk> read(PositionRange span, int maxLinks) {
    var page = new ReadResultBuilder(span, maxLinks);
    try (SegmentFile file = SegmentFile.open(path)) {
      if (name.from() <= span.from()) {
        BlockIndex index = indexOf(file);
        if (span.from() < index.to()) {
          page.addFrom(new SegmentReader(file, index, file::read, span.from()));
        }
      }
    } catch (CorruptFileException _) {
      // The chunks before the damage are sound.
    }
    return page.chunks();
  }

  /** A position at and after which {@link #read} gives nothing. */
  long reach() {
    try (SegmentFile file = SegmentFile.open(path)) {
      return indexOf(file).to();
    } catch (CorruptFileException _) {
      return name.from();
    }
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
