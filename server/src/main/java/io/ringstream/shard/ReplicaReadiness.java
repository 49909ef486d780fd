package io.ringstream.shard;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.shard.state.ReplicaMigration;
import io.ringstream.shard.state.ShardStateMachine;

/** Judges whether a node's replicas have caught up with the purges and the migration. */
record ReplicaReadiness(int node, MetadataCache metadataCache) {

  /** Reads apply only the jobs in the metadata, so a replica must have purged the retired ones. */
  boolean canServeAll(int shard, ShardStateMachine replica) {
    return !missedTheMigration(shard, replica)
        && !mayHaveGivenUpLinks(shard, replica)
        && replica.store().gaps().isEmpty()
        && replica.purgedThrough() >= metadataCache.metadata().jobs().retired();
  }

  boolean mayHaveGivenUpLinks(int shard, ShardStateMachine replica) {
    return replica.clearedHoles()
        < metadataCache.metadata().placements().placement(shard).epoch().holes().size();
  }

  /** Such a replica may have other links than the rest, until it has copied theirs. */
  boolean missedTheMigration(int shard, ShardStateMachine replica) {
    return awaitsMigration(shard, replica)
        && !metadataCache.metadata().inheritance().migration().trustsOldLinksOf(node);
  }

  boolean awaitsMigration(int shard, ShardStateMachine replica) {
    return ReplicaMigration.pendingEnd(metadataCache.metadata(), shard, replica.store()) > 0;
  }

  /** The migration purges the segments, but no damaged file. */
  int purgedThrough(int shard, ShardStateMachine replica) {
    int purged = replica.purgedThrough();
    boolean keepsOldFiles =
        purged == metadataCache.metadata().migratedJobs() && replica.store().damagedBytes() > 0;
    return keepsOldFiles || awaitsMigration(shard, replica) ? 0 : purged;
  }
}
