package io.ringstream.query.links;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.model.LinkAddress;
import io.ringstream.query.links.EarliestLinks.Edge;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.simulation.GroupsOverTime;
import io.ringstream.simulation.Subgraph;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Random graphs with tied times, self-links, hubs and long chains. Replies come in small pieces and
 * in any order, and memory and time may run out anywhere.
 */
class FloodSearchTest implements FloodSearch.Source {
  private static final int GRAPHS = Integer.getInteger("graphs", 3_000);
  private static final int BYTES_PER_NAME = 180;

  private final List<Runnable> replies = new ArrayList<>();
  private SplittableRandom random;
  private List<Link> links;
  private int entities;
  private long maxBytes;
  private int stepsLeft;
  private int requests;

  @Test
  void theClosingLinkIsRightOrMissingOnlyForLackOfTimeOrMemory() {
    int foundInLittleMemory = 0;
    for (int seed = 0; seed < GRAPHS; seed++) {
      draw(seed);
      String a = anyName();
      String b = anyName();
      if (a.equals(b) || !new Subgraph(links).hopsFrom(a, Integer.MAX_VALUE).containsKey(b)) {
        continue;
      }
      Optional<Link> link = await(FloodSearch.closingLink(this, maxBytes, a, b)).map(this::linkOf);

      var answer =
          new Answer.When(
              0,
              false,
              List.of(),
              true,
              List.of(),
              link.map(Link::time).orElse(null),
              link.orElse(null),
              link.isPresent());
      new GroupsOverTime(links).judge(a, b, answer);
      assertThat(link.isPresent() || !hasTime() || !fitsAll()).as("seed %d", seed).isTrue();
      foundInLittleMemory += link.isPresent() && maxBytes < entities * BYTES_PER_NAME ? 1 : 0;
    }
    assertThat(foundInLittleMemory).isGreaterThan(GRAPHS / 20);
  }

  @Test
  void aHistoryIsRightUpToWhereItSaysThatItStopped() {
    int stoppedEarly = 0;
    for (int seed = 0; seed < GRAPHS; seed++) {
      draw(seed);
      String entity = anyName();
      int maxSize = random.nextBoolean() ? 1_000 : random.nextInt(1, 30);
      FloodSearch.Growth growth = await(FloodSearch.growth(this, maxBytes, entity, maxSize));
      if (growth.until() == EarliestLinks.ALWAYS) {
        assertThat(hasTime()).isFalse();
      } else if (new GroupsOverTime(links).judge(entity, maxSize, historyOf(growth))) {
        assertThat(hasTime() && maxBytes / 2 > (long) maxSize * BYTES_PER_NAME)
            .as("seed %d", seed)
            .isFalse();
        stoppedEarly++;
      }
    }
    assertThat(stoppedEarly).isBetween(GRAPHS / 20, GRAPHS / 2);
  }

  @Test
  void aLongChainTakesFewRequestsOnceItsMembersAreKnown() {
    draw(0);
    entities = 2_000;
    links = IntStream.range(1, entities).mapToObj(i -> link(i - 1, i, i)).toList();
    stepsLeft = Integer.MAX_VALUE;

    FloodSearch.Growth growth = await(FloodSearch.growth(this, 1 << 22, "n0", entities));

    assertThat(growth.members()).hasSize(entities);
    assertThat(requests).isLessThan(30);
  }

  @Test
  @ExpectedToFail(
      value = "two hubs fill both sides before the chain between them is read",
      withExceptions = KnownBug.class)
  void oneMachineThatJoinsALargeGroupIsDated() {
    draw(0);
    int site = 300;
    var all = new ArrayList<Link>();
    for (int account = 0; account < 2 * site; account++) {
      all.add(link(10 + account, account % 2, account));
    }
    all.addAll(List.of(link(2, 0, 700), link(2, 3, 701), link(4, 3, 702), link(4, 1, 703)));
    all.add(link(10, 5, 1_000));
    links = all;
    entities = -5; // No member is hinted at, as in any large group.
    stepsLeft = Integer.MAX_VALUE;

    Optional<EarliestLinks.Edge> closing =
        await(FloodSearch.closingLink(this, site * BYTES_PER_NAME, "n5", "n11"));

    KnownBug.showsIn(() -> assertThat(closing).isPresent());
  }

  @Override
  public CompletableFuture<Boolean> expand(FrontierExpansion.Listener listener) {
    requests++;
    var finished = new CompletableFuture<Boolean>();
    scan(listener, 0, finished);
    return finished;
  }

  @Override
  public CompletableFuture<List<String>> likelyMembers() {
    var names = new CompletableFuture<List<String>>();
    replies.add(
        () -> names.complete(IntStream.range(0, entities + 5).mapToObj(i -> "n" + i).toList()));
    return names;
  }

  @Override
  public boolean hasTime() {
    return stepsLeft > 0;
  }

  private void scan(FrontierExpansion.Listener listener, int from, CompletableFuture<Boolean> end) {
    var names = new HashSet<>(listener.wanted());
    long before = listener.beforeMillis();
    if (names.isEmpty() || from == links.size() || !hasTime()) {
      end.complete(names.isEmpty() || from == links.size());
      return;
    }
    int to = random.nextInt(from, links.size()) + 1;
    replies.add(
        () -> {
          stepsLeft--;
          for (int at = from; at < to; at++) {
            Link link = links.get(at);
            long millis = link.time().toEpochMilli();
            if (millis < before && names.contains(link.src())) {
              listener.found(link.src(), 0, new ScanMessages.Edge(0, link.dst(), at, millis));
            }
            if (millis < before && names.contains(link.dst())) {
              listener.found(link.dst(), 0, new ScanMessages.Edge(0, link.src(), at, millis));
            }
          }
          scan(listener, to, end);
        });
  }

  private void draw(long seed) {
    random = new SplittableRandom(seed);
    replies.clear();
    entities = random.nextInt(2, 200);
    int times = List.of(1, 3, 20, 10_000).get(random.nextInt(4));
    int hubs = random.nextInt(4);
    int span = random.nextBoolean() ? 3 : entities;
    links = new ArrayList<>();
    for (int count = random.nextInt(1, 4 * entities); count > 0; count--) {
      int src = random.nextInt(entities);
      int dst =
          random.nextInt(10) < hubs
              ? random.nextInt(hubs)
              : (src + random.nextInt(span)) % entities;
      links.add(link(src, dst, random.nextInt(times) - 1));
    }
    maxBytes = random.nextBoolean() ? 1 << 20 : random.nextInt(4, 200) * BYTES_PER_NAME;
    stepsLeft = random.nextInt(4) == 0 ? random.nextInt(60) : 5_000;
  }

  private boolean fitsAll() {
    return maxBytes / 4 > (entities + 5L) * BYTES_PER_NAME;
  }

  private String anyName() {
    return "n" + random.nextInt(entities);
  }

  private static Link link(int src, int dst, long millis) {
    return new Link("n" + src, "n" + dst, Instant.ofEpochMilli(millis), "", List.of());
  }

  private Link linkOf(Edge edge) {
    return links.get((int) LinkAddress.position(edge.address));
  }

  private Answer.History historyOf(FloodSearch.Growth growth) {
    List<Answer.Event> events =
        TimeQuestions.stepsOf(growth).stream()
            .map(
                it ->
                    new Answer.Event(
                        Instant.ofEpochMilli(it.link().millis),
                        it.size(),
                        it.joined(),
                        linkOf(it.link())))
            .toList();
    Instant until =
        growth.until() == EarliestLinks.NEVER ? null : Instant.ofEpochMilli(growth.until());
    return new Answer.History(0, false, List.of(), events, until, List.of());
  }

  private <T> T await(CompletableFuture<T> answer) {
    while (!answer.isDone()) {
      replies.remove(random.nextInt(replies.size())).run();
    }
    return answer.join();
  }
}
