package io.ringstream.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
  private static final int MAGIC = 0x54455354;

  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void writeSmallFile() {
    file = directory.resolve("state");
    ChecksummedFile.write(file, MAGIC, new byte[] {1, 2, 3});
  }

  @Test
  void aLaterWriteReplacesTheFileAndLeavesNoOther() throws IOException {
    byte[] payload = new byte[1_000_000];
    new Random(1).nextBytes(payload);
    ChecksummedFile.write(file, MAGIC, payload);

    assertThat(ChecksummedFile.read(file, MAGIC)).isEqualTo(payload);
    assertThat(directory.toFile().list()).containsExactly("state");
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsDamage() throws IOException {
    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
      byte[] flipped = sound.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertDamaged(flipped);
      assertDamaged(Arrays.copyOf(sound, bit / Byte.SIZE));
    }
  }

  @Test
  void anotherKindOfFileIsDamage() {
    assertThatThrownBy(() -> ChecksummedFile.read(file, MAGIC + 1))
        .isInstanceOf(CorruptFileException.class);
  }

  @Test
  void aNewerVersionIsNotDamage() throws IOException {
    ByteBuffer newer = ByteBuffer.allocate(12).putInt(MAGIC).putInt(3);
    Files.write(file, newer.putInt(FileIo.checksum(newer, 0, 8)).array());

    assertThatThrownBy(() -> ChecksummedFile.read(file, MAGIC))
        .isInstanceOf(NewerFormatException.class)
        .hasMessageContaining("format 3");
  }

  @Test
  void aFileThatCannotBeReadIsNotDamage() {
    assertThatThrownBy(() -> ChecksummedFile.read(directory.resolve("absent"), MAGIC))
        .isInstanceOf(UncheckedIOException.class);
  }

  private void assertDamaged(byte[] bytes) throws IOException {
    Files.write(file, bytes);
    assertThatThrownBy(() -> ChecksummedFile.read(file, MAGIC))
        .isInstanceOf(CorruptFileException.class);
  }
}
