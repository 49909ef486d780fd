package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A hub has a tenth of 37 days of links, enough for two windows of stored counts. Some are late.
 */
class BusyEntityIT extends ConsoleFixture {
  private static final int BATCH = 4_000;
  private static final int SAVED = 280 * BATCH;
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final Instant CUT = START.plus(Duration.ofDays(7));
  private static final String HUB = "hub";
  private static final NameHunt DOOMED = new NameHunt("doomed-name");

  /** It is true of no link, and so slow that the hub's links cannot be counted in one request. */
  private static final String SLOW = "src.matches(r'(?i)(\\w{1,60}x|\\w{1,60}y)$')";

  private final List<Link> ofHub = new ArrayList<>();

  @Override
  ClusterSpec spec() {
    return ClusterSpec.ofNodes(1).withForestMemory("4m");
  }

  @BeforeAll
  void fill() {
    for (int first = 0; first < SAVED; first += BATCH) {
      List<Link> batch =
          IntStream.range(first, first + BATCH).mapToObj(BusyEntityIT::link).toList();
      client.save(lines(BATCH, i -> lineOf(batch.get(i))));
      batch.stream().filter(it -> it.src().equals(HUB) || it.dst().equals(HUB)).forEach(ofHub::add);
    }
    awaitCounts();
  }

  @Test
  void countsAreExactUnderPredicatesMutesAndTaggings() {
    assertNeighbors("", _ -> true);
    assertNeighbors(where("src == 'hub'"), link -> link.src().equals(HUB));
    assertNeighbors(where("time >= timestamp('" + CUT + "')"), link -> !link.time().isBefore(CUT));

    order("/v1/taggings/case", Map.of("tag", "case", "where", "sensor == 'tap-1'"));
    assertNeighbors(where("'case' in tags"), link -> link.sensor().equals("tap-1"));

    order("/v1/mutes/some", Map.of("where", "dst.endsWith('7')"));
    assertThat(neighbors("")).isEqualTo(expected(link -> !link.dst().endsWith("7")));
    assertNeighbors("", _ -> true);
  }

  @Test
  void aCutKeepsTheCountsOfLaterWindowsAndLeavesNoDroppedName() {
    List<Path> before = countFiles("pairs");
    assertThat(DOOMED.filesUnder(cluster.data(0).resolve("shard-0/pairs"))).hasSize(1);
    assertThat(DOOMED.filesUnder(cluster.data(0).resolve("shard-0/late-pairs"))).hasSize(2);

    client.jobCut("week", "time < timestamp('" + CUT + "')");
    client.awaitCut("week", job -> job.state() == Job.State.DONE);
    ofHub.removeIf(link -> link.time().isBefore(CUT));
    assertNeighbors("", _ -> true);
    client.awaitCut("week", Job::purged);

    assertThat(DOOMED.filesUnder(cluster.dir())).isEmpty();
    awaitCounts();
    assertThat(countFiles("pairs")).filteredOn(before::contains).hasSize(1);
    assertNeighbors("", _ -> true);
  }

  @Test
  void anApproximatePageSaysSoAndHasOnlyTrueNeighbours() {
    String slow = where("!" + SLOW + " || sensor == ''");
    var whole =
        expected(_ -> true).stream()
            .collect(Collectors.toMap(Answer.Neighbor::entity, Answer.Neighbor::links));

    Answer.Neighbors page = page("&approximate=true" + slow);

    assertThat(page.approximate()).isTrue();
    assertThat(page.neighbors())
        .isNotEmpty()
        .allMatch(row -> row.links() <= whole.getOrDefault(row.entity(), 0L));
    assertThat(
            Script.run(
                    "neighbors",
                    HUB,
                    "--approximate",
                    "--where",
                    "!" + SLOW + " || sensor == ''",
                    "--dir",
                    cluster.dir())
                .output())
        .contains("counts may be low");
  }

  @Test
  void theCommandAndTheConsoleListLinksByTime() {
    List<Link> oldestFirst = ofHub.stream().sorted(Comparator.comparing(Link::time)).toList();

    assertListed("oldest", oldestFirst);
    assertListed("newest", oldestFirst.reversed());
    assertThat(client.send(Request.get("/v1/links?order=time")).body())
        .contains("oldest or newest");

    lookAt(HUB);
    browser.await("#newest-links", "latest");
    browser.click("#newest-links");
    browser.await("[aria-label=Links]", "The latest 200 stored links");
    assertThat(browser.texts(LINKS).getFirst()).contains(otherEnd(oldestFirst.getLast()));
  }

  private void assertListed(String order, List<Link> links) {
    int rows = 25_000;
    String output =
        Script.run(
                "links", HUB, "--muted", "--order", order, "--limit", rows, "--dir", cluster.dir())
            .output();
    assertThat(
            output
                .lines()
                .filter(row -> row.contains(" -> "))
                .map(row -> row.substring(0, row.indexOf("  ")))
                .toList())
        .isEqualTo(
            links.stream().limit(rows).map(link -> link.src() + " -> " + link.dst()).toList());
  }

  private void assertNeighbors(String terms, Predicate<Link> passes) {
    assertThat(neighbors("&muted=true" + terms)).isNotEmpty().isEqualTo(expected(passes));
  }

  private List<Answer.Neighbor> neighbors(String terms) {
    var rows = new ArrayList<Answer.Neighbor>();
    for (String cursor = ""; cursor != null; ) {
      Answer.Neighbors page = page(terms + "&cursor=" + cursor);
      assertThat(page.approximate()).isFalse();
      rows.addAll(page.neighbors());
      cursor = page.next();
    }
    return rows;
  }

  private Answer.Neighbors page(String terms) {
    return client
        .send(Request.get("/v1/neighbors?limit=10000&entity=hub" + terms))
        .as(Answer.Neighbors.class);
  }

  private List<Answer.Neighbor> expected(Predicate<Link> passes) {
    var times = new TreeMap<String, List<Instant>>();
    ofHub.stream()
        .filter(passes)
        .sorted(Comparator.comparing(Link::time))
        .forEach(
            link -> times.computeIfAbsent(otherEnd(link), _ -> new ArrayList<>()).add(link.time()));
    var rows = new ArrayList<Answer.Neighbor>();
    times.forEach(
        (name, its) ->
            rows.add(new Answer.Neighbor(name, its.size(), its.getFirst(), its.getLast())));
    return rows;
  }

  private void order(String target, Map<String, String> body) {
    client.send(Request.put(target, body));
    Await.until(
        target,
        () -> client.send(Request.get(target)).as(Job.class),
        job -> job.state() == Job.State.DONE);
  }

  private void awaitCounts() {
    Await.until("the stored counts", () -> countFiles("late-pairs"), files -> files.size() == 2);
  }

  private List<Path> countFiles(String folder) {
    return cluster.files(".index").keySet().stream()
        .filter(file -> file.getParent().endsWith(folder))
        .toList();
  }

  private static String where(String predicate) {
    return "&where=" + URLEncoder.encode(predicate, StandardCharsets.UTF_8);
  }

  private static String otherEnd(Link link) {
    return link.src().equals(HUB) ? link.dst() : link.src();
  }

  private static String lineOf(Link link) {
    return line(link.src(), link.dst(), link.time(), link.sensor());
  }

  /** The hub has more neighbours in a window than one pass keeps in memory. */
  private static Link link(int i) {
    Instant sent = START.plusMillis(Duration.ofDays(37).toMillis() / SAVED * i);
    Instant time = sent.minus(Duration.ofDays(i % 1_000 == 500 ? i / 1_000 % 31 : 0));
    String other =
        i % 3 != 0 ? "usual:" + i % 101 : (time.isBefore(CUT) ? "doomed-name-" : "rare:") + i / 10;
    List<String> ends =
        i % 10 != 0
            ? List.of("host:" + "0".repeat(60) + i % 211, "server")
            : List.of(HUB, i % 1_010 == 0 ? HUB : other);
    ends = i % 70 == 0 ? ends.reversed() : ends;
    return new Link(ends.getFirst(), ends.getLast(), time, "tap-" + i % 11, List.of());
  }
}
