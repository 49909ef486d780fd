package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Changes;
import io.ringstream.api.Changes.Gap;
import io.ringstream.api.Changes.Step;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.faults.Role;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The feed of changes, held against groups that are merged in the plainest way. */
class ChangesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private final Random random = new Random(77);
  private final Deque<Saved> unapplied = new ArrayDeque<>();
  private final Map<String, Set<String>> groups = new HashMap<>();
  private final Map<String, String> ids = new HashMap<>();
  private LocalCluster cluster;
  private int batches;

  private record Saved(long watermark, List<List<String>> pairs) {}

  /** No step can be full, since it waits for the feed after every 1,000 links. */
  @Test
  void itIsExactAndHasNoGapWhileTheBuilderTheHeadAndTheControllerAreKilled() {
    cluster = clusters.start(ClusterSpec.ofNodes(5).withForestMemory("4m"));
    var steps = new ArrayList<Step>();
    long reached = 0;
    for (Role role : List.of(Role.BUILDER, Role.HEAD, Role.CONTROL_LEADER)) {
      cluster.client().awaitHealthy();
      reached = readUpTo(reached, saveSome(), steps);
      saveSome();
      int victim =
          Await.until("a " + role, () -> role.in(cluster.client().status()), it -> it.isPresent())
              .orElseThrow();
      cluster.kill(victim);
      reached = readUpTo(reached, saveSome(), steps);
      cluster.restart(victim);
    }

    assertThat(steps).allMatch(step -> step.gap() == null && step.omitted() == 0);
    steps.forEach(this::judge);
    assertThat(apply(reached)).isEmpty();
    assertThat(steps.stream().flatMap(step -> step.groups().stream()))
        .anyMatch(it -> it.was().size() > 1);
    groups.keySet().stream()
        .limit(50)
        .forEach(name -> assertThat(ids.get(name)).isEqualTo(cluster.client().group(name).group()));

    cluster.killAll();
    cluster.startAll();
    var again = new ArrayList<Step>();
    readUpTo(0, reached, again);
    assertThat(again).isEqualTo(steps);
  }

  @Test
  void jobsLeaveGapsAndAFullStepCountsWhatItOmits() throws IOException {
    cluster = clusters.start(ClusterSpec.ofNodes(1).withSetting("question-log=asked"));
    Client client = cluster.client();
    long first =
        client.save(line("a", "b", Instant.now(), "s1") + line("c", "d", Instant.now(), "s0"));
    run("view create odd --where sensor=='s1'");
    first = readUpTo(0, first, new ArrayList<>());
    String pairs =
        IntStream.range(0, 6_000)
            .mapToObj(i -> line("x" + i, "y" + i, Instant.now(), "s2"))
            .collect(joining());
    long second = client.save(line("b", "c", Instant.now(), "s1") + pairs);

    var steps = new ArrayList<Step>();
    second = readUpTo(first, second, steps);
    assertThat(steps).singleElement().extracting(Step::omitted).isEqualTo(1_003L);
    assertThat(steps.getFirst().groups()).hasSize(4_998);
    assertThat(run("changes --min-size 3"))
        .contains("4 = 2 + 2", "b -> c", "1,003")
        .doesNotContain("x1");
    Await.until(
        "the view's step", () -> run("changes --view odd"), it -> it.contains("3 = 2 + 1 new"));
    assertThat(run("changes --view odd")).contains("GAP", "the feed began");

    run("mute --id quiet --where sensor=='s2'");
    assertThat(page(second).steps()).extracting(Step::gap).containsExactly(Gap.MUTE);
    assertThat(page(first).steps()).startsWith(steps.getFirst());

    client.jobCut("old", "src == 'b'");
    Job cut = client.awaitCut("old", Client::hasEnded);
    long third = client.save(line("d", "a", Instant.now(), "s0"));
    steps.clear();
    readUpTo(0, third, steps);
    assertThat(steps).hasSize(2).startsWith(new Step(0, cut.watermark(), Gap.CUT, null, null));
    assertThat(steps.getLast().groups()).singleElement().matches(it -> it.was().size() == 2);
    assertThat(run("changes --view odd")).contains("GAP").doesNotContain("b -> c");

    assertThat(page(third)).isEqualTo(new Changes(third, List.of()));
    assertThat(ask("after", 1L << 40).status()).isEqualTo(422);
    assertThat(ask("view", "none").status()).isEqualTo(404);
    for (Reply bad :
        List.of(
            ask("after", -1),
            ask("after", "x"),
            ask("min_size", 0),
            ask("limit", 1_001),
            ask("view", "(main)"))) {
      assertThat(bad.status()).isEqualTo(422);
    }
    Path log = cluster.data(0).resolveSibling("asked").resolve("questions-000000001.jsonl");
    assertThat(Files.readString(log)).contains("\"path\":\"/v1/changes\"");

    client.save(
        IntStream.range(0, 6_000)
            .mapToObj(i -> line("hub" + i / 3, "leaf" + i, Instant.now(), "s0"))
            .collect(joining()));
    steps.clear();
    readUpTo(third, client.summary().watermark(), steps);
    assertThat(steps.getLast().groups()).hasSize(2_000).allMatch(it -> it.links().size() == 1);
  }

  /** Returns the last watermark. */
  private long saveSome() {
    for (int batch = 0; batch < 10; batch++) {
      List<List<String>> pairs =
          Stream.generate(() -> List.of("n" + random.nextInt(6_000), "n" + random.nextInt(6_000)))
              .limit(50)
              .toList();
      String lines =
          pairs.stream()
              .map(it -> line(it.getFirst(), it.getLast(), Instant.now(), "s"))
              .collect(joining());
      Reply reply = cluster.client().send(Request.links(lines).from("test", ++batches));
      unapplied.add(new Saved(reply.json().get("watermark").asLong(), pairs));
    }
    return unapplied.getLast().watermark();
  }

  private void judge(Step step) {
    assertThat(apply(step.from())).as("what changed before %s", step.from()).isEmpty();
    var before = new HashMap<>(groups);
    var arrived = new HashSet<List<String>>();
    unapplied.stream()
        .filter(it -> it.watermark() <= step.to())
        .forEach(it -> arrived.addAll(it.pairs()));
    Set<Set<String>> changed = apply(step.to());
    assertThat(step.groups()).hasSameSizeAs(changed);
    for (Changes.Group group : step.groups()) {
      Set<String> members = groups.get(group.links().getFirst().src());
      assertThat(changed.remove(members)).isTrue();
      assertThat(group.size()).isEqualTo(members.size());
      assertThat(group.added())
          .isEqualTo(members.stream().filter(it -> !before.containsKey(it)).count());
      assertThat(group.was())
          .containsExactlyInAnyOrderElementsOf(
              members.stream()
                  .filter(before::containsKey)
                  .map(it -> new Changes.Earlier(ids.get(it), before.get(it).size()))
                  .distinct()
                  .toList());
      for (Link link : group.links()) {
        assertThat(
                members.contains(link.src()) && arrived.contains(List.of(link.src(), link.dst())))
            .isTrue();
      }
      members.forEach(member -> ids.put(member, group.group()));
    }
  }

  /** Joins the links up to that watermark, and returns the groups that they changed. */
  private Set<Set<String>> apply(long watermark) {
    var touched = new HashSet<String>();
    while (!unapplied.isEmpty() && unapplied.element().watermark() <= watermark) {
      for (List<String> pair : unapplied.remove().pairs()) {
        if (!groups.getOrDefault(pair.getFirst(), Set.of()).contains(pair.getLast())) {
          var joined = new HashSet<>(pair);
          pair.forEach(name -> joined.addAll(groups.getOrDefault(name, Set.of())));
          joined.forEach(name -> groups.put(name, joined));
          touched.add(pair.getFirst());
        }
      }
    }
    return new HashSet<>(touched.stream().map(groups::get).toList());
  }

  private long readUpTo(long after, long watermark, List<Step> steps) {
    long[] reached = {after};
    return Await.until(
        "the changes up to " + watermark,
        () -> {
          Changes page = page(reached[0]);
          steps.addAll(page.steps());
          reached[0] = page.watermark();
          return reached[0];
        },
        it -> it >= watermark);
  }

  private Changes page(long after) {
    return ask("after", after).as(Changes.class);
  }

  private Reply ask(String parameter, Object value) {
    return cluster.client().send(Request.get("/v1/changes").with(parameter, value));
  }

  private String run(String words) {
    Command command = Script.run((Object[]) (words + " --dir " + cluster.dir()).split(" "));
    command.requireSuccess();
    return command.output();
  }
}
