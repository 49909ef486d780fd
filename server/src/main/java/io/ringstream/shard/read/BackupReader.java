package io.ringstream.shard.read;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.ChunkMerger;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.protocol.ShardMessages.Export;
import io.ringstream.shard.protocol.ShardMessages.Exported;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.List;
import java.util.function.IntFunction;

/** Reads links for a backup: tagged and cut as they were at its watermark, muted ones too. */
record BackupReader(
    EventLoop clock, MetadataCache metadataCache, IntFunction<ShardStateMachine> replicas) {
  private static final int PAGE_LINKS = 131_072;

  Exported export(Export request) {
    ClusterMetadata metadata = metadataCache.atLeast(request.metadataVersion());
    requireNoLaterCut(request.watermark());
    ShardStateMachine replica = replicas.apply(request.shard());
    var rules =
        new ReadFilter(
            metadata,
            request.shard(),
            AppliedJobs.at(metadata, request.watermark()),
            replica.purgedThrough());
    var span = new PositionRange(request.from(), request.to());
    List<StoredChunk> chunks = ShardReadService.read(replica.store(), span, PAGE_LINKS);
    requireNoLaterCut(request.watermark());
    var survivors = new ChunkMerger();
    long reached =
        rules.applyFilterBriefly(
            clock,
            chunks,
            span,
            filtered ->
                filtered.rows().stream().forEach(row -> survivors.add(filtered.chunk(), row)));
    return new Exported(reached, survivors.finish());
  }

  private void requireNoLaterCut(long watermark) {
    JobRecord cut = metadataCache.metadata().cutAfter(watermark).orElse(null);
    if (cut != null) {
      throw new Refusal(
          Code.CONFLICT,
          (cut.kind() == Job.Kind.CUT ? "The cut " : "A long series of jobs, up to ")
              + cut.spec().id()
              + " has overtaken this backup: make it again.");
    }
  }
}
