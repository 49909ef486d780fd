package io.ringstream.shard.index;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.index.IndexMessages.FetchIndexFile;
import io.ringstream.shard.index.IndexMessages.IndexFilePart;
import io.ringstream.shard.index.IndexMessages.IndexLag;
import io.ringstream.shard.index.IndexMessages.IndexRuns;
import io.ringstream.shard.index.IndexMessages.ListIndexRuns;
import io.ringstream.shard.index.IndexMessages.ReadIndexLag;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.IntFunction;

/** Serves the {@link IndexMessages} for this node's replicas. */
public final class IndexService {
  private static final int PART_BYTES = 1 << 20;

  private final MetadataCache metadataCache;
  private final IntFunction<LinkIndex> indexes;

  /** {@code quick} answers what a question waits for, and {@code slow} reads the files. */
  public IndexService(
      LoopRpc quick, LoopRpc slow, MetadataCache metadataCache, IntFunction<LinkIndex> indexes) {
    this.metadataCache = metadataCache;
    this.indexes = indexes;
    quick.answerReadOnly(
        ReadIndexLag.class,
        request -> new IndexLag(indexes.apply(request.shard()).unindexed(request.end())));
    slow.answer(ListIndexRuns.class, this::list);
    slow.answer(FetchIndexFile.class, this::fetch);
  }

  private IndexRuns list(ListIndexRuns request) {
    metadataCache.inEpoch(request.shard(), request.epoch());
    List<IndexRun> runs = indexes.apply(request.shard()).runsPurgedThrough(request.purgedThrough());
    return new IndexRuns(runs, metadataCache.metadata().version());
  }

  private IndexFilePart fetch(FetchIndexFile request) {
    metadataCache.inEpoch(request.shard(), request.epoch());
    LinkIndex index = indexes.apply(request.shard());
    try (FileChannel file = FileChannel.open(index.fileOf(request.run(), request.layer()))) {
      ByteBuffer part =
          ByteBuffer.allocate(Math.clamp(file.size() - request.offset(), 0, PART_BYTES));
      if (FileIo.readIntact(file, request.offset(), part)
          && index.runsPurgedThrough(0).contains(request.run())) {
        return new IndexFilePart(part.array(), file.size());
      }
    } catch (IOException _) {
      // The run has been merged, or is damaged. Either way the caller lists the runs again.
    }
    throw RpcException.declined("this replica no longer has that run");
  }
}
