package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameHuntTest {
  @Test
  void findsANameThatOnlyACompressedEntryInTheMiddleOfALogHolds(@TempDir Path dir)
      throws IOException {
    String entry = compressed(Handmade.lines(500, i -> "account:user-" + i + "@example"));
    String falseStart = entry.substring(0, 6);
    assertThat(entry).doesNotContain("user-377@");
    Path log =
        Files.writeString(dir.resolve("log"), falseStart + "head" + entry + "tail", ISO_8859_1);
    Files.writeString(dir.resolve("other"), compressed("account:user-1@example"), ISO_8859_1);

    assertThat(new NameHunt("user-377@").filesUnder(dir)).containsExactly(log);
  }

  private static String compressed(String text) {
    return new String(Zstd.compress(text.getBytes(ISO_8859_1)), ISO_8859_1);
  }
}
