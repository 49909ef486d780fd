package io.ringstream.node;

import io.ringstream.backup.store.BackupStore;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.os.CoreLoad;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.shard.dedup.DedupSettings;
import io.ringstream.watch.WebhookSender;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A node's external dependencies, which a simulation replaces with its own.
 *
 * @param random for the main loop alone; it must be fit to make secrets
 * @param calendar the time of day, which dates jobs, tokens and the audit log, and times policies
 * @param newBlockingLoop makes a loop of that name, for work that waits for a store
 * @param coreLoad how busy the cores have been since its last call
 */
public record NodeEnvironment(
    Rpc peers,
    EventLoops loops,
    ReplicatedLog.Factory logs,
    RandomGenerator random,
    ClusterClock calendar,
    Supplier<NodeReport.Disk> disk,
    DiskLedger ledger,
    WebhookSender webhooks,
    Function<String, EventLoop> newBlockingLoop,
    BackupStore.Factory backupStores,
    LatencyProbes.Machine machine,
    Supplier<CoreLoad.Shares> coreLoad,
    Counters counters,
    ForestMemoryLimits forest,
    DedupSettings dedup) {

  NodeEnvironment with(Rpc other) {
    return new NodeEnvironment(
        other,
        loops,
        logs,
        random,
        calendar,
        disk,
        ledger,
        webhooks,
        newBlockingLoop,
        backupStores,
        machine,
        coreLoad,
        counters,
        forest,
        dedup);
  }
}
