package io.ringstream.shard.store;

import static io.ringstream.shard.store.Stores.dropping;
import static io.ringstream.shard.store.Stores.linksIn;
import static io.ringstream.shard.store.Stores.saveSegment;
import static io.ringstream.shard.store.Stores.segmentFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.disk.NewerFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DamageTest {
  private static final PositionRange ALL = new PositionRange(0, 2);

  private final FileSystem memory = Stores.memory();
  private final Path directory = memory.getPath("/shard");
  private final LinkStore store = LinkStore.open(directory, 0);
  private final SegmentInfo segment = saveSegment(store, 2, 1);
  private final Path file = segmentFiles(directory).getFirst();

  @AfterEach
  void freeMemory() throws IOException {
    memory.close();
  }

  @Test
  void aFlippedBitInAnyByteMakesAGap() throws IOException {
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << at % Byte.SIZE);
      assertBecomesGap(flipped);
    }
  }

  @Test
  void aTruncationAtAnyByteMakesAGap() throws IOException {
    byte[] sound = Files.readAllBytes(file);
    for (int length = 0; length < sound.length; length++) {
      assertBecomesGap(Arrays.copyOf(sound, length));
    }
  }

  @Test
  void aSoundChunkInTheWrongPlaceMakesAGap() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int first = ByteBuffer.wrap(bytes).getInt(0);
    int second = ByteBuffer.wrap(bytes).getInt(first);

    assertBecomesGap(
        ByteBuffer.wrap(bytes.clone()).put(bytes, first, second).put(bytes, 0, first).array());
  }

  @Test
  void aScrubFindsDamageThatReadsPassBy() throws IOException {
    List<StoredChunk> copy = store.read(ALL, 2);
    assertThat(store.scrub(segment)).isTrue();
    flip(file, Files.size(file) - 1);
    assertThat(linksIn(store, ALL)).hasSize(2);

    assertThat(store.scrub(segment)).isFalse();

    assertThat(store.gaps()).containsExactly(ALL);
    store.fill(ALL, copy);
    assertThat(linksIn(store, ALL)).isEqualTo(linksIn(copy));
  }

  @Test
  void aRewriteNeverGivesDamageANewChecksum() throws IOException {
    flip(file, 40);

    assertThatThrownBy(() -> store.rewrite(segment, dropping(p -> p == 1)))
        .isInstanceOf(MissingLinksException.class);
    assertThat(store.gaps()).containsExactly(ALL);
  }

  @Test
  void aMergeThatMeetsDamageSparesTheNeighbours() throws IOException {
    SegmentInfo damaged = saveSegment(store, 1, 5);
    Path damagedFile = segmentFiles(directory).getLast();
    flip(damagedFile, 40);

    assertThat(store.compactOnce()).isTrue();

    assertThat(store.segments()).containsExactly(segment);
    assertThat(store.gaps()).containsExactly(damaged.span());
    assertThat(Stores.files(directory))
        .containsExactlyInAnyOrder(
            file, memory.getPath(damagedFile + ".damaged"), directory.resolve("open"));
  }

  @Test
  void aDamagedFileIsKeptUntilAnotherCopyHasReplacedIt() throws IOException {
    List<StoredChunk> copy = store.read(ALL, 2);
    flip(file, 40);
    byte[] damaged = Files.readAllBytes(file);

    assertThat(LinkStore.open(directory, ALL.to()).scrub(segment)).isFalse();

    LinkStore reopened = LinkStore.open(directory, ALL.to());
    assertThat(reopened.gaps()).containsExactly(ALL);
    assertThat(reopened.discardDamaged()).isFalse();
    assertThat(Files.readAllBytes(memory.getPath(file + ".damaged"))).isEqualTo(damaged);

    reopened.fill(ALL, copy);
    assertThat(reopened.discardDamaged()).isTrue();
    assertThat(memory.getPath(file + ".damaged")).doesNotExist();
  }

  @Test
  void damageInTheOpenSegmentIsNeverReturnedAndCallsForAReplay() throws IOException {
    Stores.save(store, 20, 1000);
    flip(directory.resolve("open"), 40);

    assertThatThrownBy(() -> store.read(new PositionRange(2, 3), 1))
        .isInstanceOf(MissingLinksException.class);
    assertThat(store.isOpenSegmentDamaged()).isTrue();
  }

  @Test
  void aSegmentFromALaterReleaseIsRefusedAndKept() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int end = bytes.limit();
    bytes.putInt(end - 8, 4).putInt(end - 4, FileIo.checksum(bytes, end - 12, end - 4));
    Files.write(file, bytes.array());

    assertThatThrownBy(() -> LinkStore.open(directory, ALL.to()))
        .isInstanceOf(NewerFormatException.class);
    assertThat(file).exists();
  }

  private void assertBecomesGap(byte[] damaged) throws IOException {
    Files.write(file, damaged);
    assertThatThrownBy(() -> SegmentFile.check(file)).isInstanceOf(CorruptFileException.class);
    try (LinkStore reopened = LinkStore.open(directory, ALL.to())) {
      assertThatThrownBy(() -> linksIn(reopened, ALL)).isInstanceOf(MissingLinksException.class);
      assertThat(reopened.gaps()).containsExactly(ALL);
      assertThat(file).doesNotExist();
    }
  }

  private static void flip(Path file, long at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) at] ^= 1;
    Files.write(file, bytes);
  }
}
