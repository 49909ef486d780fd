package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.metadata.ClusterId;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.node.check.DataFolderChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage to small files that a node writes again, which {@code check} does not report. */
class UncheckedFilesTest {
  @TempDir private Path data;

  @BeforeEach
  void makeFolder() throws IOException {
    Files.createFile(data.resolve("lock"));
    new DataFolderIdentity("c", 0).write(data.resolve("identity"));
    TestMetadata.metadataCache(data, TestMetadata.founding(1));
  }

  @Test
  void aClusterIdThatIsCutShortIsReported() throws IOException {
    Files.write(data.resolve(ClusterId.FILE), new byte[3]);

    assertReported(ClusterId.FILE);
  }

  @Test
  @ExpectedToFail(
      value = "A folder without that file passes for one of an earlier release",
      withExceptions = KnownBug.class)
  void soIsOneThatIsMissing() throws IOException {
    Files.delete(data.resolve(ClusterId.FILE));

    KnownBug.showsIn(() -> assertReported(ClusterId.FILE));
  }

  @Test
  @ExpectedToFail(value = "The last time is not checked", withExceptions = KnownBug.class)
  void soIsALastTimeThatIsCutShort() throws IOException {
    Files.writeString(data.resolve(LastTimeFile.NAME), "0000000176");

    KnownBug.showsIn(() -> assertReported(LastTimeFile.NAME));
  }

  private void assertReported(String name) throws IOException {
    assertThat(DataFolderChecker.of(data).damage())
        .anyMatch(it -> it.toString().contains(data.resolve(name).toString()));
  }
}
