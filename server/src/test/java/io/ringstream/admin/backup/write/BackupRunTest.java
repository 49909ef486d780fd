package io.ringstream.admin.backup.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.store.FolderStore;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    var begun = new BackupRecord.Running(0, null, List.of(), 0, null, List.of());
    var backup = new BackupRecord("b", "file:///store", false, "ann", 5, begun);

    BackupRecord.State next =
        new BackupRun(context, () -> 0, backup)
            .nextState(BackupCatalog.EMPTY, backup, begun)
            .orElseThrow();

    assertThat(next).isInstanceOf(BackupRecord.Failed.class);
    assertThat(backup.in(next).hasFiles()).isFalse();
  }

  @Test
  void aCopyOfTheClusterLeavesARunningBackupToTheOriginal(
      @TempDir Path data, @TempDir Path folder) {
    var context =
        new BackupContext(
            new OnDataFolder(2),
            TestMetadata.metadataCache(
                data, TestMetadata.founding(1).withFeatureLevel(FeatureLevels.SECOND)),
            null,
            null,
            new ClusterClock(InstantSource.fixed(Instant.EPOCH), () -> 0),
            _ -> new FolderStore(folder));
    var begun = new BackupRecord.Running(0, "5-0.settings", List.of(), 0, null, List.of(1));
    var backup = new BackupRecord("b", "file:///store", false, "ann", 5, begun);

    BackupRecord.State next =
        new BackupRun(context, () -> 0, backup)
            .nextState(BackupCatalog.EMPTY, backup, begun)
            .orElseThrow();

    assertThat(next).isInstanceOf(BackupRecord.Failed.class);
    assertThat(backup.in(next).hasFiles()).isFalse();
  }

  /** A node that only says which data folder it has. */
  private record OnDataFolder(int hash) implements Rpc {
    @Override
    public int self() {
      return 0;
    }

    @Override
    @SuppressWarnings("unchecked") // It is asked nothing else.
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      return CompletableFuture.completedFuture((R) new DataFolderIds.DataFolderId(hash));
    }

    @Override
    public <R, Q extends RpcRequest<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}

    @Override
    public void meet(Collection<NodeAddress> members) {}
  }
}
