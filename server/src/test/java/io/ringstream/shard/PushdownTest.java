package io.ringstream.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.StoredView;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.metadata.ViewScope;
import io.ringstream.metadata.ViewSelection;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.Samples;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.index.IndexFiles;
import io.ringstream.shard.index.IndexPurge;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.read.MaterializedTags;
import io.ringstream.shard.read.Pushdown;
import io.ringstream.shard.read.ReadFilter;
import io.ringstream.shard.read.ShardReadService;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SpanList;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.Stores;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

/**
 * Counts, views and purges select exactly what a scan of all links does, whatever state the index
 * and the summaries are in.
 */
class PushdownTest {
  private static final List<String> RARE = List.of("a", "b", "ab", "é", "😀");
  private static final Indexer.Settings INDEXING = new Indexer.Settings(1, 200_000, 1_000, 500);
  private static final long HOUR = 3_600_000;

  @Property(tries = 40, edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void everyReaderSelectsWhatAFullScanDoes(
      @ForAll long seed, @ForAll("expressions") List<String> expressions) throws IOException {
    try (var world = new World(new Random(seed), expressions)) {
      for (int round = 0; round < 3; round++) {
        world.receiveLinks();
        world.workInTheBackground();
        world.endJobs();
        world.strike();
        world.checkReaders();
        if (round == 2 || world.random.nextBoolean()) {
          world.purgeAndCheck();
        }
      }
    }
  }

  @Provide
  Arbitrary<List<String>> expressions() {
    return Samples.expressions().list().ofSize(6);
  }

  @Example
  void aRareNameTagSensorOrHourNeedsFewOfTheChunksAlsoAfterAPurge() throws IOException {
    try (var world = new World(new Random(1), List.of())) {
      IntStream.range(0, 8).forEach(_ -> world.receiveLinks());
      world.replica.index();
      world.replica.summarize(Integer.MAX_VALUE);
      world.end(job(Job.Kind.CUT, compile("'b' in [src, dst]"), null));
      world.purgeAndCheck();

      for (String rare :
          List.of(
              "'a' in [src, dst]",
              "'a' in tags",
              "sensor.startsWith('é') && kind == 'a'",
              "time >= now + duration('20h') && time < now + duration('21h')",
              "dst == 'b' || src == 'hub' && dst == 'ab'")) {
        var found = new SpanList();
        var all = new PositionRange(0, world.replica.store().closedEnd());
        world.end(job(Job.Kind.TAGGING, compile(rare), "t"));
        Pushdown pushdown =
            world
                .rulesAfter(world.metadata.jobs().placed() - 1)
                .changesIn(world.replica.store(), world.replica.machine.index());
        for (long at = 0; at < all.to(); ) {
          at = pushdown.addCandidates(new PositionRange(at, all.to()), found);
        }
        assertThat(LongStream.range(0, all.to()).filter(at -> found.overlaps(at, at + 1)).count())
            .as(rare)
            .isLessThan(all.to() / 4);
      }
    }
  }

  private static Formula compile(String cel) {
    return PredicateCompiler.compile(cel, Samples.NOW);
  }

  private static JobSpec job(Job.Kind kind, Formula formula, @Nullable String tag) {
    return new JobSpec(kind, "job", "", formula, tag, "desk", 0);
  }

  /** One replica, and another with the same links that always purges and indexes first. */
  private static final class World implements AutoCloseable {
    final Random random;
    final List<String> expressions;
    final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
    final Replica replica = new Replica(disk.getPath("/replica"));
    final Replica ahead = new Replica(disk.getPath("/ahead"));
    final List<StoredChunk> sent = new ArrayList<>();
    final ManualEventLoop loop = new ManualEventLoop();
    final ManualRpc peers = new ManualRpc();
    final MetadataCache cache;
    final ShardReadService service;
    ClusterMetadata metadata = TestMetadata.founding(1);

    World(Random random, List<String> expressions) throws IOException {
      this.random = random;
      this.expressions = expressions;
      cache = TestMetadata.metadataCache(Files.createDirectory(disk.getPath("/node")), metadata);
      var rpc = new LoopRpc(peers, loop);
      service =
          new ShardReadService(
              rpc,
              loop,
              rpc,
              rpc,
              cache,
              _ -> replica.machine,
              new ForestMemoryLimits(4, 0, 0, 1_000));
    }

    /** Each chunk is mostly of one sensor, kind and hour, and some of its links may be late. */
    void receiveLinks() {
      for (int chunks = random.nextInt(5, 25); chunks > 0; chunks--) {
        Link usual = linkAt(Samples.NOW.toEpochMilli() + (sent.size() - 20) * HOUR, 0.1);
        var links = new ArrayList<Link>();
        for (int left = random.nextInt(4) == 0 ? 20 : random.nextInt(260, 700); left > 0; left--) {
          long millis = usual.time().toEpochMilli();
          links.add(
              random.nextInt(600) == 0
                  ? linkAt(millis - random.nextInt(3) * 15 * HOUR, 0.5)
                  : new Link(
                      "hub",
                      "leaf" + random.nextInt(5_000),
                      Instant.ofEpochMilli(millis + random.nextInt(1_000)),
                      usual.sensor(),
                      usual.tags(),
                      usual.kind(),
                      usual.sender(),
                      usual.received()));
        }
        PackedChunk packed = Chunks.pack(links);
        sent.add(StoredChunk.dense(replica.store().end(), packed));
        for (Replica each : List.of(replica, ahead)) {
          each.store().append(packed);
          each.store().commit();
          if (random.nextInt(6) == 0) {
            each.store().closeSegment();
          }
        }
      }
    }

    private Link linkAt(long millis, double rareShare) {
      Supplier<String> word = () -> random.nextDouble() < rareShare ? oneOf(RARE) : "usual";
      return new Link(
          word.get(),
          word.get(),
          Instant.ofEpochMilli(millis),
          word.get(),
          Stream.of(word.get(), word.get()).filter(RARE::contains).distinct().toList(),
          word.get(),
          word.get(),
          random.nextInt(10) == 0 ? null : Instant.ofEpochSecond(millis / 1_000 + 60));
    }

    void workInTheBackground() {
      if (random.nextInt(4) > 0) {
        replica.index();
      }
      if (random.nextInt(4) == 0) {
        replica.store().compactOnce();
      }
      replica.summarize(oneOf(List.of(0, 2, 100, 100)));
    }

    void endJobs() {
      for (int jobs = random.nextInt(1, 4); jobs > 0; jobs--) {
        end(
            switch (random.nextInt(5)) {
              case 0 -> job(Job.Kind.MUTE, formula(), null);
              case 1, 2 -> job(Job.Kind.TAGGING, formula(), oneOf(RARE));
              default ->
                  job(Job.Kind.CUT, new Formula.And(List.of(formula(), compile(atom()))), null)
                      .sparing(random.nextBoolean() ? formula() : null);
            });
      }
    }

    void end(JobSpec spec) {
      int number = metadata.jobs().placed() + 1;
      long[] scope = {replica.store().end() - random.nextInt(2) * random.nextInt(90)};
      var done = new JobRecord.Done(2L * number, 1, 0, false);
      metadata =
          metadata
              .with(new JobRecord(number, spec, 2L * number - 1, scope, done))
              .withVersion(metadata.version() + 1);
      cache.adopt(MetadataUpdate.of(metadata, 0));
    }

    void strike() throws IOException {
      switch (random.nextInt(5)) {
        case 0 -> damageOneOf(".index");
        case 1 -> damageOneOf(".summary");
        case 2 -> {
          ahead.index();
          purge(ahead, Integer.MAX_VALUE);
          replica.restartWithIndexOf(ahead);
        }
        default -> {}
      }
    }

    private void damageOneOf(String suffix) throws IOException {
      List<Path> files = replica.files(suffix);
      if (!files.isEmpty()) {
        Path file = oneOf(files);
        byte[] bytes = Files.readAllBytes(file);
        bytes[random.nextInt(bytes.length)] ^= 8;
        Files.write(file, bytes);
      }
    }

    /** The first try is given up halfway, as in a crash. */
    void purgeAndCheck() throws IOException {
      purge(replica, random.nextInt(40));
      checkReaders();
      purge(replica, Integer.MAX_VALUE);
      LinkStore store = replica.store();
      assertThat(Stores.linksIn(store, new PositionRange(0, store.end())))
          .isEqualTo(Stores.linksIn(survivors()));

      Set<String> names = new HashSet<>();
      Stores.linksIn(survivors()).values().forEach(it -> names.addAll(List.of(it.src(), it.dst())));
      assertThat(IndexFiles.namesUnder(replica.folder.resolve("index"))).isSubsetOf(names);
      for (Path summary : replica.files(".summary")) {
        assertThat(disk.getPath(summary.toString().replace(".summary", ".segment"))).exists();
      }
    }

    private void purge(Replica one, int maxSteps) {
      if (one.machine.purgedThrough() == metadata.jobs().placed()) {
        return;
      }
      one.store().closeSegment();
      ReadFilter rules = rulesAfter(one.machine.purgedThrough());
      var context =
          new IndexPurge.Context(
              one.store(), one.machine.index(), DiskLedger.unlimited(), 1, 100_000);
      try (var purge = new ReplicaPurge(0, rules, context, one.machine.pairCounts(), loop, false)) {
        for (int step = 0; step < maxSteps; step++) {
          if (purge.step() == ReplicaPurge.Outcome.DONE) {
            one.machine.notePurged(rules.jobsThrough(), rules.end());
            return;
          }
          assertThat(step).isLessThan(100_000);
        }
      }
    }

    ReadFilter rulesAfter(int purged) {
      return ReadFilter.toPurge(metadata, cache.archive(), 0, purged).orElseThrow();
    }

    /** What a scan of every link that was sent leaves. */
    private List<StoredChunk> survivors() {
      ReadFilter rules = rulesAfter(0);
      return sent.stream().flatMap(chunk -> rules.purged(chunk).stream()).toList();
    }

    void checkReaders() {
      List<StoredChunk> survivors = survivors();
      for (int question = 0; question < 3; question++) {
        Formula wanted = formula();
        Formula held = random.nextBoolean() ? formula() : new Formula.Constant(false);
        List<Long> matching = positionsOf(wanted, survivors);
        long spared = positionsOf(new Formula.And(List.of(wanted, held)), survivors).size();
        long links = survivors.stream().mapToLong(StoredChunk::links).sum();
        long end = replica.store().end();
        long dropped = matching.size() - spared;

        assertThat(count(wanted, held, null))
            .as("%s unless %s", wanted, held)
            .isEqualTo(new MatchTally(0, end, end, dropped, links - dropped, spared));
        assertThat(count(wanted, held, oneOf(List.of(CountMatches.Only.values()))))
            .returns(dropped, MatchTally::matching)
            .returns(spared, MatchTally::held);
        assertThat(viewOf(wanted)).as("%s", wanted).isEqualTo(matching);
      }
    }

    /** A turn without time stops within a slice, and makes no plan. */
    private MatchTally count(Formula wanted, Formula held, CountMatches.@Nullable Only only) {
      MatchTally tally = MatchTally.EMPTY.extendedTo(replica.store().end());
      while (!tally.isComplete()) {
        long budgetMillis = random.nextInt(3) == 0 ? 0 : 1_000;
        CompletableFuture<CountedMatches> reply =
            peers.ask(
                new CountMatches(
                    0,
                    tally,
                    1_000,
                    metadata.version(),
                    wanted,
                    held,
                    budgetMillis,
                    0,
                    null,
                    only));
        loop.runFor(0);
        tally = reply.resultNow().tally();
      }
      return tally;
    }

    private List<Long> viewOf(Formula wanted) {
      int jobs = metadata.jobs().placed();
      var selection = new ViewSelection(wanted, 0);
      var view = new StoredView("", null, "ann", 0, selection, 1, 0, 0, null, null, "ann", false);
      metadata =
          metadata
              .withView("v", view, Forest.NONE)
              .buildingView(jobs, new ViewScope("v", selection, jobs, List.of(), List.of(), 0))
              .withVersion(metadata.version() + 1);
      long id = requireNonNull(metadata.forests().forest("v").building()).id();
      cache.adopt(MetadataUpdate.of(metadata, 0));
      var found = new ArrayList<Long>();
      for (long at = 0, end = replica.store().end(); at < end; ) {
        at =
            service
                .readFor(
                    id, 0, new PositionRange(at, Math.min(end, at + 9_000)), 1_500, Reach.NOTHING)
                .filterInto(
                    (_, rows, positions) -> rows.stream().forEach(row -> found.add(positions[row])))
                .reached();
      }
      return found;
    }

    private List<Long> positionsOf(Formula formula, List<StoredChunk> chunks) {
      LinkPredicate predicate = LinkPredicate.of(formula);
      var found = new ArrayList<Long>();
      for (StoredChunk stored : chunks) {
        Chunk links =
            new MaterializedTags(stored.chunk().unpack())
                .visibleAfter(Integer.MAX_VALUE)
                .receivedByDefaultAt(metadata.inheritance().upgradedMillis());
        long[] positions = stored.positions();
        predicate.matches(links).stream().forEach(row -> found.add(positions[row]));
      }
      return found;
    }

    private Formula formula() {
      try {
        return compile(expression(random.nextInt(3)));
      } catch (Refusal tooCostly) {
        return compile(atom());
      }
    }

    private String expression(int depth) {
      if (depth == 0) {
        return expressions.isEmpty() || random.nextInt(8) > 0 ? atom() : oneOf(expressions);
      }
      return oneOf(
              List.of(
                  "(%s) && (%s)",
                  "(%s) && (%s)",
                  "(%s) || (%s)",
                  "(%s) && !(%s)",
                  "!(!(%s) && !(%s))",
                  "(%s) != (%s)",
                  "(%s) ? (%s) : (%s)"))
          .formatted(expression(depth - 1), expression(depth - 1), expression(depth - 1));
    }

    private String atom() {
      return oneOf(
              List.of(
                  "'W' in [src, dst]",
                  "src == 'W'",
                  "'W' == dst",
                  "dst in ['W', '', 'leafN']",
                  "dst == 'leafN'",
                  "['1', '2', '3', '4', '5', '6', '7', '8', 'N'].exists(n, dst == 'leaf' + n) || src == 'W'",
                  "'W' in tags",
                  "size(tags) == 0",
                  "tags == ['W']",
                  "sensor == 'W'",
                  "kind.startsWith('W')",
                  "sender != 'usual'",
                  "time < now + duration('Hh')",
                  "time >= now + duration('Hh')",
                  "received < now + duration('Hh')"))
          .replace("'W'", "'" + oneOf(RARE) + "'")
          .replace("N'", random.nextInt(5_000) + "'")
          .replace("'Hh", "'" + (random.nextInt(60) - 35) + "h");
    }

    private <T> T oneOf(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    @Override
    public void close() throws IOException {
      replica.machine.close();
      ahead.machine.close();
      disk.close();
    }
  }

  private static final class Replica {
    final Path folder;
    ShardStateMachine machine;

    Replica(Path folder) {
      this.folder = folder;
      machine = new ShardStateMachine(folder, 1);
      machine.open(null);
    }

    LinkStore store() {
      return machine.store();
    }

    void index() {
      var loop = new ManualEventLoop();
      new Indexer(
          loop,
          store(),
          machine.index(),
          INDEXING,
          DiskLedger.unlimited(),
          new Indexer.Copies() {});
      loop.runFor(5_000);
    }

    void summarize(int maxSteps) {
      for (int step = 0; step < maxSteps && store().summarizeSome(); ) {
        step++;
      }
    }

    /** Its runs then lack names that its segments still have, as after a copy. */
    void restartWithIndexOf(Replica other) throws IOException {
      byte[] snapshot = machine.snapshot();
      machine.close();
      DurableFiles.deleteTree(folder.resolve("index"));
      Files.createDirectory(folder.resolve("index"));
      for (Path file : other.files(".index")) {
        Files.copy(file, folder.resolve(other.folder.relativize(file)));
      }
      machine = new ShardStateMachine(folder, 1);
      machine.open(snapshot);
    }

    List<Path> files(String suffix) throws IOException {
      try (Stream<Path> files = Files.walk(folder)) {
        return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
      }
    }
  }
}
