package io.ringstream.shard.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ShardGaps;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkMerger;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.protocol.ShardMessages.Export;
import io.ringstream.shard.protocol.ShardMessages.Exported;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/** Reads links for a backup: tagged and cut as they were at its watermark, muted ones too. */
record BackupReader(
    EventLoop clock, MetadataCache metadataCache, IntFunction<ShardStateMachine> replicas)
    implements BackupSource {
  private static final int PAGE_LINKS = 131_072;
  private static final int STEP_LINKS = 32_768;

  /** A smaller chunk is worth packing again with its neighbours. */
  private static final int MIN_COPIED_LINKS = 256;

  private record Read(
      ReadFilter rules, AppliedJobs jobs, PositionRange span, List<StoredChunk> chunks) {
    long reached() {
      return Math.min(span.to(), chunks.getLast().to());
    }

    List<StoredChunk> withLinks() {
      return chunks.stream().filter(chunk -> chunk.links() > 0).toList();
    }
  }

  /** For a copy through the command, which every later cut overtakes. */
  Exported export(Export request) {
    Read read = read(request, PAGE_LINKS);
    Optional<JobRecord> cut = metadataCache.metadata().jobs().dropAfter(request.watermark());
    if (cut.isPresent()) {
      throw overtakenBy(cut.get());
    }
    var survivors = new ChunkMerger();
    long reached =
        read.rules()
            .applyFilterBriefly(
                clock,
                read.chunks(),
                read.span(),
                filtered ->
                    filtered.rows().stream().forEach(row -> survivors.add(filtered.chunk(), row)));
    return new Exported(reached, survivors.finish());
  }

  @Override
  public BackupSource.Links links(Export request) {
    Read read = read(request, STEP_LINKS);
    LongStream.Builder positions = LongStream.builder();
    var chunks = new ArrayList<PackedChunk>();
    ChunkMerger changed = null;
    for (StoredChunk stored : read.withLinks()) {
      Chunk links = stored.chunk().unpack();
      ReadFilter.Filtered filtered = read.rules().applyFilter(stored, links, read.span(), _ -> {});
      positionsOf(filtered, filtered.rows()).forEach(positions);
      if (filtered.chunk().equals(links)
          && filtered.rows().cardinality() == links.size()
          && links.size() >= MIN_COPIED_LINKS) {
        chunks.addAll(changed == null ? List.of() : changed.finish());
        changed = null;
        chunks.add(stored.chunk());
      } else {
        changed = changed == null ? new ChunkMerger() : changed;
        for (int row : filtered.rows().stream().toArray()) {
          changed.add(filtered.chunk(), row);
        }
      }
    }
    chunks.addAll(changed == null ? List.of() : changed.finish());
    return new BackupSource.Links(read.reached(), positions.build().toArray(), chunks);
  }

  @Override
  public BackupSource.Survivors survivors(Export request, int knownTaggings) {
    Read read = read(request, STEP_LINKS);
    LongStream.Builder positions = LongStream.builder();
    var tagged = new ArrayList<BackupSource.Tagged>();
    long tagBytes = 0;
    for (StoredChunk stored : read.withLinks()) {
      Chunk links = stored.chunk().unpack();
      var additions =
          new ArrayList<>(
              new MaterializedTags(links)
                  .addedBetween(knownTaggings, read.jobs().taggingsThrough()));
      ReadFilter.Filtered filtered =
          read.rules().applyFilter(stored, links, read.span(), additions::add);
      positionsOf(filtered, filtered.rows()).forEach(positions);
      tagBytes += tagBytesOf(filtered.chunk(), filtered.rows());
      for (ReadFilter.Addition added : additions) {
        long[] at = positionsOf(filtered, added.rows()).toArray();
        if (added.order() > knownTaggings && at.length > 0) {
          tagged.add(new BackupSource.Tagged(added.order(), added.tag(), at));
        }
      }
    }
    return new BackupSource.Survivors(
        read.reached(), positions.build().toArray(), tagged, tagBytes);
  }

  private static long tagBytesOf(Chunk chunk, BitSet rows) {
    int[] bytesOfSet =
        chunk.tagSets().stream()
            .mapToInt(tags -> tags.stream().mapToInt(tag -> tag.getBytes(UTF_8).length).sum())
            .toArray();
    return rows.stream().mapToLong(row -> bytesOfSet[chunk.tagSet()[row]]).sum();
  }

  /** The positions of those rows that survive. */
  private static LongStream positionsOf(ReadFilter.Filtered filtered, BitSet rows) {
    return rows.stream().filter(filtered.rows()::get).mapToLong(row -> filtered.positions()[row]);
  }

  private Read read(Export request, int maxLinks) {
    ClusterMetadata metadata = metadataCache.atLeast(request.metadataVersion());
    requireNoLaterCut(request.watermark());
    ShardStateMachine replica = replicas.apply(request.shard());
    AppliedJobs jobs = AppliedJobs.at(metadata, request.watermark());
    var rules = new ReadFilter(metadata, request.shard(), jobs, replica.purgedThrough());
    var span = new PositionRange(request.from(), request.to());
    List<StoredChunk> chunks = ShardReadService.read(replica.store(), span, maxLinks);
    requireNoLaterCut(request.watermark());
    return new Read(rules, jobs, span, chunks);
  }

  /** A later cut does no harm while a backup that the nodes write keeps it from being purged. */
  private void requireNoLaterCut(long watermark) {
    if (ShardGaps.anyAfter(metadataCache.metadata(), watermark)) {
      throw new Refusal(
          Code.CONFLICT, "Lost links were given up since this backup began: make it again.");
    }
    JobRecord cut = metadataCache.metadata().jobs().dropAfter(watermark).orElse(null);
    if (cut != null && cut.number() <= metadataCache.metadata().purgeableJobs()) {
      throw overtakenBy(cut);
    }
  }

  private static Refusal overtakenBy(JobRecord cut) {
    return new Refusal(
        Code.CONFLICT,
        (cut.kind() == Job.Kind.CUT ? "The cut " : "A long series of jobs, up to ")
            + cut.spec().id()
            + " has overtaken this backup: make it again.");
  }
}
