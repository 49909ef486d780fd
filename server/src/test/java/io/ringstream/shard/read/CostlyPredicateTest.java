package io.ringstream.shard.read;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One full chunk, and a predicate that may cost far more for it than a question's may in one turn.
 * The time is up from the start, so a reader that gives way does not get to the chunk's end.
 */
class CostlyPredicateTest {
  private static final long LINKS = Chunk.MAX_LINKS;
  private static final String CEL =
      IntStream.range(0, 100)
          .mapToObj("src.contains('word-%d.')"::formatted)
          .collect(joining(" || "));

  private final Formula costly = PredicateCompiler.compile(CEL, Instant.EPOCH);
  private final ClusterMetadata founding = TestMetadata.founding(1);
  @TempDir private Path folder;
  private ShardStateMachine replica;

  @BeforeEach
  void storeTheChunk() {
    replica = new ShardStateMachine(folder, 1);
    replica.open(null);
    List<Link> links =
        IntStream.range(0, Chunk.MAX_LINKS)
            .mapToObj(number -> new Link("host:" + number, "hub", Instant.EPOCH, "s", List.of()))
            .toList();
    replica.store().append(Chunks.pack(links));
    replica.store().commit();
  }

  @AfterEach
  void close() {
    replica.close();
  }

  @Test
  void aCutGivesWayWithinAChunk() {
    assertThat(reachedInOneTurn(Job.Kind.CUT)).isLessThan(LINKS);
  }

  @Test
  void aMuteGivesWayWithinAChunk() {
    assertThat(reachedInOneTurn(Job.Kind.MUTE)).isLessThan(LINKS);
  }

  @Test
  void aDryRunGivesWayWithinAChunk() {
    var loop = new ManualEventLoop();
    MatchTally unread = MatchTally.EMPTY.extendedTo(LINKS);
    var request = new CountMatches(0, unread, 1, 1, costly, null, 0, 0, null, null);
    ReadFilter rules = filter(founding);
    var plan = new CountPlan(replica.store(), replica.index(), rules, request);

    var seen =
        new LinkSampler(loop, replica.store(), rules, plan, unread, 0)
            .feed(new MatchCounter(request));
    loop.runFor(0);

    assertThat(seen.resultNow()).isLessThan(LINKS);
  }

  @Test
  void thePartsOfAChunkAddUpToTheWhole() {
    String cel = CEL + " || src.endsWith('7')";
    var spec =
        new JobSpec(
            Job.Kind.CUT, "c", cel, PredicateCompiler.compile(cel, Instant.EPOCH), null, "root", 0);
    ReadFilter rules =
        filter(
            founding.with(new JobRecord(1, spec, 2, new long[] {LINKS}, new JobRecord.Running())));
    var span = new PositionRange(10, LINKS - 10);
    List<StoredChunk> chunks = ShardReadService.read(replica.store(), span, Chunk.MAX_LINKS);
    var parts = new ArrayList<ReadFilter.Filtered>();

    long reached = rules.applyFilterUntil(() -> false, chunks, span, List.of(), parts::add);

    ReadFilter.Filtered whole = rules.applyFilter(chunks.getFirst(), span);
    assertThat(reached).isEqualTo(span.to());
    assertThat(parts).hasSizeGreaterThan(1);
    assertThat(parts.stream().flatMapToInt(part -> part.rows().stream()).toArray())
        .isEqualTo(whole.rows().stream().toArray());
    assertThat(JobMatchCounts.sum(parts.stream().map(ReadFilter.Filtered::counts).toList()))
        .isEqualTo(whole.counts());
  }

  private long reachedInOneTurn(Job.Kind kind) {
    var spec = new JobSpec(kind, "costly", CEL, costly, null, "root", 0);
    var job = new JobRecord(1, spec, 2, new long[] {LINKS}, new JobRecord.Running());
    var all = new PositionRange(0, LINKS);
    List<StoredChunk> chunks = ShardReadService.read(replica.store(), all, Chunk.MAX_LINKS);
    return filter(founding.with(job)).applyFilterUntil(() -> true, chunks, all, List.of(), _ -> {});
  }

  private ReadFilter filter(ClusterMetadata metadata) {

    return new ReadFilter(metadata, 0, metadata.jobs().placed(), 0);
  }
}
