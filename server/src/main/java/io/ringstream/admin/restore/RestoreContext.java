package io.ringstream.admin.restore;

import io.ringstream.backup.store.BackupStore;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.service.ClusterApi;
import java.time.InstantSource;

/**
 * What a restore needs of its node.
 *
 * @param questions they answer while {@code node} still refuses to
 */
public record RestoreContext(
    ClusterApi node,
    ClusterApi.Questions questions,
    LoopRpc endpoint,
    MetadataCache metadata,
    ControllerClient controller,
    BackupStore.Factory stores,
    InstantSource calendar) {}
