package io.ringstream.migration;

import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One replica that is being migrated, whose links from before the upgrade lie before {@code end}.
 */
record OldReplica(
    int shard, long end, ShardStateMachine machine, OldJobs jobs, MigrationReport report) {
  LinkStore store() {
    return machine.store();
  }

  /** The first segment with old links at or after that position. */
  Optional<SegmentInfo> segmentFrom(long position) {
    return store().segments().stream()
        .filter(
            segment ->
                Math.max(position, segment.span().from()) < Math.min(end, segment.span().to()))
        .findFirst();
  }

  /** Writes the outcome of all old jobs into a segment, of which the first few were purged. */
  void purge(SegmentInfo segment, int purgedThrough) {
    if (jobs.hasCutAfter(purgedThrough)) {
      machine.index().deleteRunsIn(segment.span());
    }
    if (jobs.mayTouch(shard, segment)) {
      store().replaceChunks(segment, chunk -> purged(chunk, purgedThrough));
    }
  }

  /** Stores chunks in place of what the segment has in their spans, which must be in order. */
  void patch(SegmentInfo segment, List<StoredChunk> patches) {
    machine.index().deleteRunsIn(segment.span());
    store().replaceChunks(segment, chunk -> patched(chunk, patches));
  }

  private List<StoredChunk> purged(StoredChunk chunk, int purgedThrough) {
    List<StoredChunk> repeated = jobs.repeatPurged(shard, chunk, purgedThrough);
    if (!repeated.equals(List.of(chunk))) {
      report.add(LinkPage.of(chunk.span(), List.of(chunk)), LinkPage.of(chunk.span(), repeated));
      machine.index().deleteRunsIn(chunk.span());
    }
    return repeated.stream()
        .flatMap(part -> jobs.finishPurge(shard, part, purgedThrough).stream())
        .toList();
  }

  private static List<StoredChunk> patched(StoredChunk chunk, List<StoredChunk> patches) {
    var parts = new ArrayList<StoredChunk>();
    long next = chunk.from();
    for (StoredChunk patch : patches) {
      if (patch.span().overlaps(chunk.span())) {
        if (next < patch.from()) {
          parts.add(chunk.within(new PositionRange(next, patch.from())));
        }
        parts.add(patch.within(chunk.span()));
        next = parts.getLast().to();
      }
    }
    if (next < chunk.to()) {
      parts.add(chunk.within(new PositionRange(next, chunk.to())));
    }
    return parts;
  }
}
