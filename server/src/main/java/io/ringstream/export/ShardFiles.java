package io.ringstream.export;

import io.ringstream.api.GraphExport;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.build.ExportOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.metadata.StoredExport;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Cuts one shard's rows into files, and puts each into the store while the build waits. */
public final class ShardFiles implements ExportOutput {
  /** About 250,000 usual rows, which take 3 MB once compressed. */
  private static final long MAX_PLAIN_CHARS = 16 << 20;

  private static final int CHARS_BESIDE_NAME = 40;

  /** Time for another replica to take the task over, if only this node cannot write. */
  private static final long HOPELESS_MILLIS = 15_000;

  private final ExportContext context;
  private final StoredExport export;
  private final TaskId task;
  private final Runnable wake;
  private final EventLoop loop;
  private final List<GraphExport.Part> parts = new ArrayList<>();
  private final Queue<Unwritten> unwritten = new ConcurrentLinkedQueue<>();
  private PartFile file;
  private long rows;
  private long plainChars;
  private volatile boolean isFailing;

  /** Only {@link #loop} uses it. */
  private @Nullable ExportFolder folder;

  private record Unwritten(String path, byte[] bytes) {}

  public ShardFiles(ExportContext context, StoredExport export, TaskId task, Runnable wake) {
    this.context = context;
    this.export = export;
    this.task = task;
    this.wake = wake;
    this.loop = context.loop().get();
    this.file = PartFile.of(export.format());
  }

  @Override
  public void add(String name, Label group, long size) {
    file.add(name, group.text(), size);
    rows++;
    plainChars += name.length() + CHARS_BESIDE_NAME;
    if (plainChars >= MAX_PLAIN_CHARS) {
      endFile();
    }
  }

  @Override
  public void end() {
    if (rows > 0) {
      endFile();
    }
    put(ExportFolder.listPath(task.inputs(), task.task()), ExportFolder.json(parts));
  }

  private void endFile() {
    byte[] bytes = file.finish();
    String path = ExportFolder.partPath(task.inputs(), task.task(), parts.size(), file.extension());
    parts.add(ExportFolder.part(path, rows, bytes));
    put(path, bytes);
    file = PartFile.of(export.format());
    rows = 0;
    plainChars = 0;
  }

  private void put(String path, byte[] bytes) {
    unwritten.add(new Unwritten(path, bytes));
    loop.execute(this::writeNext);
  }

  private void writeNext() {
    Unwritten next = unwritten.peek();
    if (next == null) {
      return;
    }
    try {
      folder = folder == null ? new ExportFolder(context.stores(), export) : folder;
      folder.put(next.path(), next.bytes());
      isFailing = false;
      context.failures().succeeded();
      unwritten.poll();
    } catch (BackupStoreException failure) {
      isFailing = true;
      if (context.failures().failedForMillis(export, task.task(), loop.nowMillis())
          >= (failure.isPermanent() ? HOPELESS_MILLIS : ExportContext.PATIENCE_MILLIS)) {
        context.fail(export, failure.getMessage());
      }
      loop.after(ExportContext.RETRY_MILLIS, this::writeNext);
    }
    wake.run();
  }

  @Override
  public boolean isBehind() {
    return !unwritten.isEmpty();
  }

  @Override
  public boolean isFailing() {
    return isFailing;
  }

  @Override
  public void close() {
    unwritten.clear();
    loop.execute(
        () -> {
          if (folder != null) {
            folder.close();
          }
        });
  }
}
