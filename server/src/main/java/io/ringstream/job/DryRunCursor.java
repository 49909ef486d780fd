package io.ringstream.job;

import io.ringstream.api.DryRun;
import io.ringstream.api.Job;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.VanishedLinks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.shard.protocol.MatchTally;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How far a dry run has counted. The client carries it from one request to the next, so any node
 * can go on, and no node keeps anything. It is encoded as one CBOR array of numbers:
 *
 * <pre>
 * now | hash of the holds | requests | watermark | metadata version
 *     | for each shard: from, to, positions read, matching, others, held
 * </pre>
 *
 * @param unfinishedRequests how many requests ran out of time
 */
record DryRunCursor(
    long nowMillis,
    long holdsHash,
    long unfinishedRequests,
    long watermark,
    long metadataVersion,
    List<MatchTally> shards) {
  private static final int HEADER_NUMBERS = 5;
  private static final int SHARD_NUMBERS = 6;

  /** A count that has read nothing, and has yet to be {@link #extendedTo} a watermark. */
  static DryRunCursor empty(long nowMillis, long holdsHash) {
    return new DryRunCursor(nowMillis, holdsHash, 0, 0, 0, List.of());
  }

  boolean isComplete() {
    return shards.stream().allMatch(MatchTally::isComplete);
  }

  /**
   * Where the next request counts from. An unfinished count stays at its watermark, and a complete
   * one moves to the present. Either begins again if a job has outdated its tallies.
   *
   * @param metadata at least as new as {@code present}
   */
  DryRunCursor resumedAt(ReadResponse present, ClusterMetadata metadata, boolean readsTags) {
    if (VanishedLinks.anyAfter(metadata, watermark)
        || (isComplete() && readsTags && hasLaterTagging(metadata))) {
      return empty(nowMillis, holdsHash).extendedTo(present);
    }
    return isComplete() ? extendedTo(present) : this;
  }

  private boolean hasLaterTagging(ClusterMetadata metadata) {
    return metadata.jobs().all().stream()
        .anyMatch(
            job ->
                job.kind() == Job.Kind.TAGGING
                    && job.state() instanceof JobRecord.Done done
                    && done.watermark() > watermark);
  }

  /** Reopens a complete count for the links that were saved since its watermark. */
  private DryRunCursor extendedTo(ReadResponse present) {
    long[] ends = present.positions();
    return new DryRunCursor(
        nowMillis,
        holdsHash,
        unfinishedRequests,
        present.watermark(),
        present.metadataVersion(),
        IntStream.range(0, ends.length)
            .mapToObj(
                i -> (i < shards.size() ? shards.get(i) : MatchTally.EMPTY).extendedTo(ends[i]))
            .toList());
  }

  /** The same count after one more request, which has brought the shards that far. */
  DryRunCursor advancedTo(List<MatchTally> tallies) {
    int unfinished = tallies.stream().allMatch(MatchTally::isComplete) ? 0 : 1;
    return new DryRunCursor(
        nowMillis, holdsHash, unfinishedRequests + unfinished, watermark, metadataVersion, tallies);
  }

  DryRun describe(String cursor) {
    long positions = sum(MatchTally::to);
    long read = sum(MatchTally::positionsRead);
    long atLeast = sum(MatchTally::matching);
    // Links come in clumps, so nothing short of this is sure of the slices that were not read.
    long atMost = atLeast + positions - read;
    // The cut has a later now and a later watermark than the count, the more so if that took long.
    long limit = atMost + atMost / (unfinishedRequests == 0 ? 20 : 4) + 100;
    return new DryRun(
        watermark,
        sum(shard -> shard.scaleUp(shard.matching())),
        sum(shard -> shard.scaleUp(shard.others())),
        sum(shard -> shard.scaleUp(shard.held())),
        isComplete(),
        atLeast,
        atMost,
        limit,
        isComplete() ? 1 : (double) read / positions,
        cursor);
  }

  byte[] encode() {
    LongStream header =
        LongStream.of(nowMillis, holdsHash, unfinishedRequests, watermark, metadataVersion);
    LongStream tallies =
        shards.stream()
            .flatMapToLong(
                it ->
                    LongStream.of(
                        it.from(),
                        it.to(),
                        it.positionsRead(),
                        it.matching(),
                        it.others(),
                        it.held()));
    return CborCodec.encode(LongStream.concat(header, tallies).toArray());
  }

  static DryRunCursor decode(byte[] bytes) {
    long[] in = CborCodec.decode(bytes, long[].class);
    var shards = new ArrayList<MatchTally>();
    for (int i = HEADER_NUMBERS; i < in.length; i += SHARD_NUMBERS) {
      shards.add(new MatchTally(in[i], in[i + 1], in[i + 2], in[i + 3], in[i + 4], in[i + 5]));
    }
    return new DryRunCursor(in[0], in[1], in[2], in[3], in[4], shards);
  }

  private long sum(ToLongFunction<MatchTally> count) {
    return shards.stream().mapToLong(count).sum();
  }
}
