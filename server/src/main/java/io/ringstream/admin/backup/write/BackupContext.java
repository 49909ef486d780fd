package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.BackupMessages.AdvanceBackup;
import io.ringstream.controller.protocol.BackupMessages.BackupsResponse;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.ClusterApi;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** What the coordinator of backups works with. Its methods block. */
public record BackupContext(
    Rpc peers,
    MetadataCache metadataCache,
    ControllerClient controller,
    ClusterApi node,
    ClusterClock calendar,
    BackupStore.Factory stores) {
  static final long TIMEOUT_MILLIS = 5_000;

  /** The name of this cluster's folders in a store. */
  String cluster() {
    return HexFormat.of().toHexDigits(metadataCache.clusterId());
  }

  BackupRepository open(String url) {
    return new BackupRepository(stores.open(BackupLocation.parse(url)));
  }

  BackupsResponse ask(RpcRequest<BackupsResponse> request) {
    return controller.call(request, TIMEOUT_MILLIS).join();
  }

  /** Does nothing if the backup has changed meanwhile. */
  void advance(BackupRecord backup, BackupRecord.@Nullable State next) {
    if (!backup.state().equals(next)) {
      ask(new AdvanceBackup(backup, next));
    }
  }
}
