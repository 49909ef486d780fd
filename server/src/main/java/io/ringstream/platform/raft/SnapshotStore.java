package io.ringstream.platform.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteSource;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.FileContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * A group's one snapshot file. Ratis's own storage would prefer an older snapshot that came from
 * the leader, with an MD5 file beside it, to any newer one of ours; these carry their own checksum.
 */
final class SnapshotStore implements StateMachineStorage {
  static final int MAGIC = 0x52535350; // RSSP

  /** The leader can replace a small snapshot within moments, so that is read at once. */
  private static final long MAX_HELD_BYTES = 8 << 20;

  private @Nullable Path folder;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  @Override
  public void init(RaftStorage storage) {
    folder = storage.getStorageDir().getStateMachineDir().toPath();
  }

  /** Looks for the newest on disk, and verifies it. */
  synchronized @Nullable ByteSource load() throws IOException {
    SingleFileSnapshotInfo newest = newestOnDisk();
    latest = newest;
    if (newest == null) {
      return null;
    }
    Path file = newest.getFile().getPath();
    return Files.size(file) <= MAX_HELD_BYTES
        ? ByteSource.wrap(ChecksummedFile.read(file, MAGIC))
        : ChecksummedFile.verify(file, MAGIC);
  }

  /**
   * Writes a snapshot durably, and then removes all others, unless the leader's has overtaken it.
   */
  synchronized void save(TermIndex at, FileContent snapshot) throws IOException {
    SingleFileSnapshotInfo newest = newestOnDisk();
    if (newest != null && newest.getIndex() > at.getIndex()) {
      return;
    }
    Path file =
        requireNonNull(folder)
            .resolve(SimpleStateMachineStorage.getSnapshotFileName(at.getTerm(), at.getIndex()));
    ChecksummedFile.write(file, MAGIC, snapshot);
    latest = describe(file, at);
    for (Path other : files()) {
      if (!other.equals(file)) {
        Files.deleteIfExists(other);
      }
    }
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  private @Nullable SingleFileSnapshotInfo newestOnDisk() throws IOException {
    return files().stream()
        .filter(RaftLogVerifier::isSnapshot)
        .map(
            file ->
                describe(
                    file, SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())))
        .max(Comparator.comparingLong(SingleFileSnapshotInfo::getIndex))
        .orElse(null);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(requireNonNull(folder))) {
      return files.toList();
    }
  }

  private static SingleFileSnapshotInfo describe(Path file, TermIndex at) {
    return new SingleFileSnapshotInfo(new FileInfo(file, null), at);
  }
}
