package io.ringstream.shard;

import io.ringstream.api.Link;
import io.ringstream.link.Chunks;
import io.ringstream.net.Loop;
import io.ringstream.plan.Briefing;
import io.ringstream.shard.index.Indexer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** One indexed replica of each shard, without logs, for tests that read them. */
public final class LocalShards implements SnapshotReader.Factory, AutoCloseable {
  private final Briefing briefing;
  private final List<ShardMachine> replicas;

  public LocalShards(Path folder, Briefing briefing, Loop indexLoop) {
    this.briefing = briefing;
    int shards = briefing.plan().shards().size();
    replicas =
        IntStream.range(0, shards)
            .mapToObj(shard -> new ShardMachine(folder.resolve("shard-" + shard), shards))
            .toList();
    for (ShardMachine replica : replicas) {
      replica.open(null);
      new Indexer(indexLoop, replica.store(), replica.index(), Indexer.Settings.of(1, 100_000));
    }
  }

  public void append(int shard, List<Link> links) {
    replicas.get(shard).store().append(Chunks.pack(links));
    replicas.get(shard).store().commit();
  }

  public long[] ends() {
    return replicas.stream().mapToLong(replica -> replica.store().end()).toArray();
  }

  @Override
  public SnapshotReader open(int shard, long watermark, long planVersion) {
    return new SnapshotReader(briefing, briefing.plan(), shard, replicas.get(shard), watermark);
  }

  @Override
  public void close() {
    replicas.forEach(ShardMachine::close);
  }
}
