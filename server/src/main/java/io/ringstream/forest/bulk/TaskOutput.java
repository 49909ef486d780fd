package io.ringstream.forest.bulk;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;

/** Where one task writes. If a method throws, the task can only be closed. */
public interface TaskOutput {
  /**
   * Sends whole records, at most 64 KB, to the task with that number in each step that reads them.
   * The block is reused when this returns.
   */
  void send(Channel channel, int task, ByteBuffer block);

  /** A task asks for one only if its memory is full. */
  ScratchFile newScratchFile();

  /** The task commits and closes the file. */
  PagedFileWriter newBaseFile(ForestFileId.Kind kind);

  /**
   * Opens this partition's file in the base of an earlier generation. The task closes it.
   *
   * @throws io.ringstream.forest.file.CorruptPageException if it is missing or damaged
   */
  PagedFile openEarlier(long generation, ForestFileId.Kind kind);

  /** A file that only its task uses. It need not be synced, and the task checksums its contents. */
  interface ScratchFile extends AutoCloseable {
    void append(ByteBuffer bytes);

    /** Fills the buffer. */
    void read(long offset, ByteBuffer into);

    /** Deletes the file. */
    @Override
    void close();
  }
}
