package io.ringstream.shard.index;

import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads every byte of an index from the disk, a step at a time, and discards the damaged runs. */
public final class IndexScrubber implements AutoCloseable {
  private final LinkIndex index;
  private final Queue<IndexRun> runsLeft = new ArrayDeque<>();
  private @Nullable RunVerifier verifier;

  public IndexScrubber(LinkIndex index) {
    this.index = index;
  }

  /** Starts a pass, unless the last one is still going on. */
  public void startPass() {
    if (runsLeft.isEmpty()) {
      runsLeft.addAll(index.runs());
    }
  }

  public void step() {
    IndexRun run = runsLeft.peek();
    if (run == null) {
      return;
    }
    try {
      if (verifier == null) {
        index.filesOf(run).forEach(PageCache::evict);
        verifier = new RunVerifier(index.filesOf(run));
      }
      if (!verifier.step()) {
        return;
      }
    } catch (IOException failure) {
      index.discard(run, failure);
    }
    runsLeft.remove();
    close();
  }

  /** Closes the file that it is reading. The next step starts that run again. */
  @Override
  public void close() {
    try (var _ = verifier) {
      verifier = null;
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot close a file of the index", failure);
    }
  }
}
