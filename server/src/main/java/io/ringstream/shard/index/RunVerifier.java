package io.ringstream.shard.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Verifies the checksums of all bytes in a run's files, a few megabytes at a time. */
final class RunVerifier implements AutoCloseable {
  private static final int STEP_BLOCKS = 1024;

  private final Queue<Path> paths;
  private @Nullable IndexRunFile file;
  private @Nullable IndexFileCursor cursor;

  RunVerifier(Collection<Path> paths) {
    this.paths = new ArrayDeque<>(paths);
  }

  /** True once all is verified. Throws {@link CorruptFileException} at the first damage. */
  boolean step() throws IOException {
    boolean more = true;
    if (cursor == null) {
      file = IndexRunFile.open(paths.remove());
      file.counts();
      cursor = IndexFileCursor.aboveLeaves(file);
      more = cursor.seek(new byte[0], 0, 0) && file.height() > 1;
    }
    for (int i = 0; more && i < STEP_BLOCKS; i++) {
      cursor.verifyChild();
      more = cursor.next();
    }
    if (!more) {
      close();
    }
    return !more && paths.isEmpty();
  }

  @Override
  public void close() throws IOException {
    cursor = null;
    if (file != null) {
      file.close();
    }
  }
}
