package io.ringstream.query.links;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer.Reached;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Link;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.index.IndexService;
import io.ringstream.shard.scan.ScanService;
import io.ringstream.shard.state.LocalShards;
import io.ringstream.simulation.Subgraph;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares paths and reaches with a plain search over every pair of an entity and a time. */
class ChainRuleTest {
  private static final int SHARDS = 3;
  private static final int ENTITIES = 120;
  private static final int ANY = Integer.MAX_VALUE;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final LoopRpc endpoint = new LoopRpc(new Loopback(), loop);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Link> links = new ArrayList<>();
  private MetadataCache metadataCache;
  private LocalShards shards;
  private Subgraph graph;

  private record Visit(String entity, Instant time) {}

  @BeforeEach
  void fill(@TempDir Path folder) {
    var indexLoop = new ManualEventLoop();
    metadataCache = TestMetadata.metadataCache(folder, TestMetadata.founding(SHARDS));
    shards = new LocalShards(folder, metadataCache, indexLoop);
    for (int batch = 0; batch < 20; batch++) {
      List<Link> some = Stream.generate(this::randomLink).limit(20).toList();
      shards.append(batch % SHARDS, some);
      links.addAll(some);
      indexLoop.runFor(batch < 15 ? 1_000 : 0);
    }
    graph = new Subgraph(links);
    new ScanService(endpoint, shards, 4 << 20);
    new IndexService(endpoint, endpoint, metadataCache, shards::index);
  }

  @AfterEach
  void close() {
    shards.close();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aPathIsAShortestChainThatTheRuleAllows(boolean directed, boolean timeOrdered) {
    var rule = new ChainRule(directed, timeOrdered);
    int longChains = 0;
    for (int start = 0; start < 15; start++) {
      String a = "n" + start;
      Map<String, Integer> fewest = fewestHops(a, rule, ANY);
      for (int end = 15; end < ENTITIES; end += 3) {
        String b = "n" + end;
        var search = new ShortestPathSearch(context(), rule, a, b, 100, ReplyMemory.unlimited());
        ShortestPathSearch.Result result = await(search.find(ANY));

        if (result instanceof ShortestPathSearch.Found found) {
          assertThat(found.links()).hasSize(fewest.get(b)).isSubsetOf(links);
          assertThat(walk(a, found.links(), rule)).doesNotHaveDuplicates().endsWith(b);
          longChains += found.links().size() > 3 ? 1 : 0;
        } else {
          assertThat(result).isEqualTo(new ShortestPathSearch.NoChain());
          assertThat(fewest).doesNotContainKey(b);
        }
      }
    }
    assertThat(longChains).isGreaterThan(10);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aReachHasTheFewestHopsThatTheRuleAllows(boolean directed, boolean timeOrdered) {
    var rule = new ChainRule(directed, timeOrdered);
    for (int start = 0; start < 30; start++) {
      int maxDegree = start % 2 == 0 ? ANY : 7;
      ReachSearch.Result found =
          await(new ReachSearch(context(), rule, 100, maxDegree, 1_000).from("n" + start));

      assertThat(found.complete()).isTrue();
      assertThat(found.rows().stream().collect(Collectors.toMap(Reached::entity, Reached::hops)))
          .isEqualTo(fewestHops("n" + start, rule, maxDegree));
    }
  }

  private Map<String, Integer> fewestHops(String start, ChainRule rule, int maxDegree) {
    var hops = new HashMap<>(Map.of(new Visit(start, Instant.MIN), 0));
    var fewest = new HashMap<String, Integer>();
    for (var queue = new ArrayDeque<>(hops.keySet()); !queue.isEmpty(); ) {
      Visit at = queue.remove();
      fewest.putIfAbsent(at.entity(), hops.get(at));
      if (at.entity().equals(start) || graph.neighborsOf(at.entity()).size() <= maxDegree) {
        for (Link link : links) {
          Visit next = follow(at, link, rule);
          if (next != null && hops.putIfAbsent(next, hops.get(at) + 1) == null) {
            queue.add(next);
          }
        }
      }
    }
    return fewest;
  }

  private static List<String> walk(String start, List<Link> chain, ChainRule rule) {
    var entities = new ArrayList<>(List.of(start));
    var at = new Visit(start, Instant.MIN);
    for (Link link : chain) {
      at = follow(at, link, rule);
      assertThat(at).as("%s in %s", link, chain).isNotNull();
      entities.add(at.entity());
    }
    return entities;
  }

  /** Null if the link cannot be followed from there. */
  private static Visit follow(Visit at, Link link, ChainRule rule) {
    if (rule.timeOrdered() && link.time().isBefore(at.time())) {
      return null;
    }
    if (link.src().equals(at.entity())) {
      return new Visit(link.dst(), link.time());
    }
    return !rule.directed() && link.dst().equals(at.entity())
        ? new Visit(link.src(), link.time())
        : null;
  }

  private LinkQueryContext context() {
    var snapshot = new QuerySnapshot(1, false, List.of(), 1, shards.ends(), List.of());
    var limits = new LinkQueryContext.Limits(Long.MAX_VALUE, Long.MAX_VALUE, 50_000, false, "ann");
    return new LinkQueryContext(endpoint, metadataCache, snapshot, null, false, limits);
  }

  private <T> T await(CompletableFuture<T> answer) {
    loop.runFor(100_000);
    return answer.getNow(null);
  }

  /** Many links share a time, and half are from before 1970. */
  private Link randomLink() {
    Instant time = Instant.ofEpochMilli(random.nextInt(-10, 10));
    return new Link(
        "n" + random.nextInt(ENTITIES), "n" + random.nextInt(ENTITIES), time, "", List.of());
  }
}
