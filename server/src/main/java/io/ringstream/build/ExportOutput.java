package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.forest.bulk.ExportTask;
import io.ringstream.metadata.StoredExport;

/**
 * Writes one shard's files of an export, on a thread of its own. The same rows give the same files.
 */
public interface ExportOutput extends ExportTask.Rows {
  /** {@code wake} may be called on any thread, when the output is no longer behind. */
  interface Factory {
    ExportOutput open(StoredExport export, TaskId task, Runnable wake);
  }

  /** Whether it is still writing a file, so that more rows would only pile up. */
  boolean isBehind();

  /** Whether its last try to write has failed. */
  boolean isFailing();

  /** All rows are in the store once it is no longer behind. */
  void end();

  void close();
}
