package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void aFileThatIsTruncatedWhileItIsReadFailsEvenIfItGrowsAgain(int newRows, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("log"), "old,row\n".repeat(100_000));
    try (var in = new Input(file, true).open()) {
      in.skipNBytes(100);
      Files.writeString(file, "new,row\n".repeat(newRows));

      assertThatThrownBy(in::readAllBytes).hasMessageContaining("truncated");
    }
  }

  @Test
  void gzipFilesThatWereJoinedAreReadToTheEnd() throws IOException {
    assertThat(read(Bytes.concat(gzip("a b\n"), gzip("c d\n")))).isEqualTo("a b\nc d\n");
  }

  @Test
  void aDamagedSecondGzipMemberIsAnErrorAndNotTheEnd() throws IOException {
    byte[] second = gzip("c d\n");
    second[0] ^= 1;
    byte[] file = Bytes.concat(gzip("a b\n"), second);

    assertThatIOException().isThrownBy(() -> read(file));
  }

  @Test
  void nothingIsReadFromAFileWhoseChecksumIsWrong(@TempDir Path dir) throws IOException {
    byte[] file = gzip("a b\n".repeat(100_000));
    var input = new Input(Files.write(dir.resolve("log.gz"), file), true);
    try (var whole = input.open()) {
      assertThat(whole.readAllBytes()).hasSize(400_000);
    }
    file[file.length - 5] ^= 1;
    Files.write(input.path(), file);

    assertThatThrownBy(input::open).hasMessageContaining("none of it was sent");
  }

  private static String read(byte[] file) throws IOException {
    return new String(Input.decompressed(new ByteArrayInputStream(file)).readAllBytes(), UTF_8);
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
