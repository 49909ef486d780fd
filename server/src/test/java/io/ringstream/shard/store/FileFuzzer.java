package io.ringstream.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ringstream.forest.journal.JournalSample;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.Tampering;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Whatever is in a file, even under sound checksums, its reader reads it or calls it damaged. */
class FileFuzzer {
  private static final String LIMIT = "1m";
  private static final int MAGIC = 7;
  private static final int FOOTER_BYTES = 61;
  private static final int STAMP_BYTES = 12;
  private static final StoredChunk CHUNK = StoredChunk.dense(0, Stores.numbered(0, 3));

  private final Path file = Stores.memory().getPath("/file");

  @FuzzTest(maxDuration = LIMIT)
  void segment(byte[] edits) throws IOException {
    int frameBytes = SegmentFile.frameBytes(CHUNK);
    BlockIndex index = BlockIndex.startingAt(0).plus(CHUNK.to(), frameBytes);
    SegmentSummary contents = SegmentSummary.startingAt(0, false).plus(CHUNK);
    ByteBuffer ending = SegmentFile.ending(SegmentFile.Footer.of(contents, index, false), index);
    var sound = ByteBuffer.allocate(frameBytes + ending.remaining());
    SegmentFile.putFrame(sound, CHUNK);
    byte[] bytes = Tampering.apply(edits, sound.put(ending).array());
    int footer = sound.capacity() - STAMP_BYTES - FOOTER_BYTES;
    Tampering.reseal(bytes, 0, frameBytes);
    Tampering.reseal(bytes, frameBytes, footer);
    Tampering.reseal(bytes, footer, footer + FOOTER_BYTES);
    Files.write(file, bytes);

    SegmentFile.forEachLink(file, _ -> {});
    try {
      SegmentFile.check(file);
    } catch (CorruptFileException damage) {
      assertThat(bytes).isNotEqualTo(sound.array());
    }
  }

  @FuzzTest(maxDuration = LIMIT)
  void journal(byte[] edits) throws IOException {
    byte[] sound = JournalSample.write(file);
    byte[] bytes = Tampering.apply(edits, sound);
    Files.write(file, bytes);
    try (var journal = new StageJournal(file)) {
      int believed = (int) journal.verify().bytes();
      assertThat(believed == sound.length).isEqualTo(Arrays.equals(bytes, sound));
      assertThat(Arrays.copyOf(bytes, believed)).isEqualTo(Arrays.copyOf(sound, believed));
    }
  }

  @FuzzTest(maxDuration = LIMIT)
  void checked(byte[] edits) throws IOException {
    byte[] payload = new byte[20];
    ChecksummedFile.write(file, MAGIC, payload);
    byte[] sound = Files.readAllBytes(file);
    byte[] bytes = Tampering.apply(edits, sound);
    Files.write(file, bytes);
    try {
      assertThat(ChecksummedFile.read(file, MAGIC)).isEqualTo(payload);
    } catch (CorruptFileException damage) {
      assertThat(bytes).isNotEqualTo(sound);
    }
  }
}
