package io.ringstream.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path directory;

  @Test
  void deletingATreeSparesWhatItLinksTo() throws IOException {
    Path outside = Files.writeString(directory.resolve("outside"), "kept");
    Path tree = directory.resolve("tree");
    DurableFiles.createDirectories(tree.resolve("a/b"));
    Files.createSymbolicLink(tree.resolve("a/b/link"), directory);

    DurableFiles.deleteTree(tree);
    DurableFiles.deleteTree(tree);

    assertThat(tree).doesNotExist();
    assertThat(outside).hasContent("kept");
  }

  @Test
  void aDirectoryThatCannotBeSyncedIsAFailure() {
    assertThatThrownBy(() -> DurableFiles.syncDirectory(directory.resolve("absent")))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aFileInMemoryCanBeReplaced() throws IOException {
    try (FileSystem memory = Jimfs.newFileSystem()) {
      Path file = memory.getPath("state");
      DurableFiles.write(file, new byte[] {1, 2});
      DurableFiles.write(file, new byte[] {3});

      assertThat(Files.readAllBytes(file)).containsExactly(3);
    }
  }
}
