package io.ringstream.forest.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadSectorTest {
  /** A folder in a file's place fails every read, as a bad sector does. */
  @Test
  void aFileOfTheForestThatCannotBeReadCountsAsDamaged(@TempDir Path folder) {
    ForestFileId id = ForestFileId.ofStage(1, 0, ForestFileId.Kind.RUN, 0);

    assertThatThrownBy(() -> new PagedFile(folder, id)).isInstanceOf(CorruptPageException.class);
  }
}
