package io.ringstream.admin.backup.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.store.FolderStore;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.TestMetadata;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRunTest {
  @Test
  void aControllerThatHasGoneBackLeavesAFinishedBackupAlone(
      @TempDir Path data, @TempDir Path folder) {
    var store = new FolderStore(folder);
    var context =
        new BackupContext(
            null,
            TestMetadata.metadataCache(data, TestMetadata.founding(1)),
            null,
            null,
            new ClusterClock(InstantSource.fixed(Instant.EPOCH), () -> 0),
            _ -> store);
    new BackupRepository(store)
        .write(
            BackupRepository.manifestKey(context.cluster(), 5),
            new BackupManifest(context.cluster(), "b", 5, 99, "5-0.settings", List.of()));
    var begun = new BackupRecord.Running(0, null, List.of(), 0, null);
    var backup = new BackupRecord("b", "file:///store", false, "ann", 5, begun);

    BackupRecord.State next =
        new BackupRun(context, () -> 0, backup)
            .nextState(BackupCatalog.EMPTY, backup, begun)
            .orElseThrow();

    assertThat(next).isInstanceOf(BackupRecord.Failed.class);
    assertThat(backup.in(next).hasFiles()).isFalse();
  }
}
