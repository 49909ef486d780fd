package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.client.Producer;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A forest with homes, beside one without. */
@Tag("long")
class HomesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final ClusterSpec SPEC = ClusterSpec.ofNodes(3).withForestMemory("16m");
  private static final int LINKS_PER_PART = 60_000;
  private static final int SAMPLED_NAMES = 3_000;
  private static final int PAGE = 1_000;

  private final List<Link> stored = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(42);
  private int names = 1;

  /**
   * Fingerprints differ from one cluster to another, so a group goes by the first sampled name that
   * it has.
   */
  private record Answers(
      List<Long> summary,
      List<Answer.Bucket> histogram,
      List<Long> largest,
      List<Long> small,
      List<String> groups,
      List<List<String>> members) {}

  @Test
  void bothForestsGiveTheSameAnswersThroughAKillAndACut() {
    LocalCluster stagedNodes = start(false);
    LocalCluster homeNodes = start(true);
    try (Ringstream staged = connect(stagedNodes);
        Ringstream homes = connect(homeNodes)) {
      sendPart("early", staged, homes);
      Await.until("a retired era", homes::status, status -> Ring.retiredStages(status) > 0);
      assertThat(Ring.serving(homes.status()).homes()).isNotEmpty();
      assertThat(Ring.serving(staged.status()).homes()).isEmpty();
      assertThat(answers(homes)).isEqualTo(answers(staged));

      sendPart("middle", staged, homes);
      int victim = Ring.builder(homes.status()).host();
      List.of(homeNodes, stagedNodes).forEach(cluster -> cluster.kill(victim));
      sendPart("late", staged, homes);
      assertThat(answers(homes)).isEqualTo(answers(staged));
      assertThat(Ring.serving(homes.status()).homes()).isNotEmpty().doesNotContain(victim);

      List.of(staged, homes).forEach(client -> client.cut("middle", "sensor == 'middle'"));
      stored.removeIf(link -> link.sensor().equals("middle"));
      sendPart("last", staged, homes);
      List.of(staged, homes).forEach(client -> client.cuts().await("middle", _ -> {}));
      assertThat(homes.summary().links()).isEqualTo(stored.size());
      assertThat(answers(homes)).isEqualTo(answers(staged));
      assertThat(Ring.serving(homes.status()).homes()).isNotEmpty();
    }
  }

  private static LocalCluster start(boolean hasHomes) {
    return clusters.start(Saboteur.preloading(SPEC, Path.of(""), "RINGSTREAM_HOMES=" + hasHomes));
  }

  private void sendPart(String sensor, Ringstream... clients) {
    List<Link> links = Stream.generate(() -> nextLink(sensor)).limit(LINKS_PER_PART).toList();
    stored.addAll(links);
    for (Ringstream client : clients) {
      try (Producer producer = client.producer()) {
        links.forEach(producer::send);
      }
    }
  }

  /** New pairs, leaves of a few hubs, chains, leaves of any name, and links between known names. */
  private Link nextLink(String sensor) {
    int kind = random.nextInt(20);
    int src =
        kind < 4
            ? names++
            : kind < 7
                ? random.nextInt(Math.min(names, 20))
                : kind < 16 ? names - 1 : random.nextInt(names);
    int dst = kind < 18 ? names++ : random.nextInt(names);
    return new Link("n" + src, "n" + dst, Instant.EPOCH, sensor, List.of());
  }

  private Answers answers(Ringstream client) {
    List<String> sample =
        IntStream.range(0, SAMPLED_NAMES)
            .mapToObj(i -> "n" + i * (names / SAMPLED_NAMES + 1))
            .toList();
    var firstNames = new HashMap<String, String>();
    var groups = new ArrayList<String>();
    var members = new ArrayList<List<String>>();
    Set<List<String>> pairs =
        stored.stream().map(link -> List.of(link.src(), link.dst())).collect(Collectors.toSet());
    for (Answer.Entity entity : client.lookup(sample).entities()) {
      String first = firstNames.computeIfAbsent(entity.group(), _ -> entity.entity());
      groups.add(first + " " + entity.size());
      if (entity.group() != null && groups.size() % 100 == 0) {
        assertIsAPath(client.path(first, entity.entity(), PAGE), first, entity.entity(), pairs);
        if (entity.size() <= PAGE) {
          members.add(client.members(entity.entity(), PAGE).members().stream().sorted().toList());
        }
      }
    }
    assertThat(members).isNotEmpty();
    Answer.Summary summary = client.summary();
    return new Answers(
        List.of(summary.links(), summary.entities(), summary.groups(), summary.largest()),
        client.histogram().buckets(),
        client.largestGroups(20).groups().stream().map(Answer.Listed::size).toList(),
        sizesOfSmallGroups(client),
        groups,
        members);
  }

  private static List<Long> sizesOfSmallGroups(Ringstream client) {
    Answer.Groups page = client.smallGroups(3, PAGE);
    var groups = new HashSet<>(page.groups());
    while (page.next() != null) {
      page = client.smallGroupsAfter(page, 3, PAGE);
      groups.addAll(page.groups());
    }
    return groups.stream().map(Answer.Listed::size).sorted().toList();
  }

  private static void assertIsAPath(
      Answer.Path path, String from, String to, Set<List<String>> pairs) {
    String at = from;
    for (Link link : path.links()) {
      assertThat(pairs.contains(List.of(link.src(), link.dst()))).as("%s is stored", link).isTrue();
      assertThat(at).isIn(link.src(), link.dst());
      at = at.equals(link.src()) ? link.dst() : link.src();
    }
    assertThat(path.connected()).isTrue();
    assertThat(at.equals(to)).isNotEqualTo(path.truncated());
  }

  private static Ringstream connect(LocalCluster cluster) {
    return Ringstream.at(cluster.client().nodes().stream().map(Endpoint::url).toList())
        .token(cluster.token())
        .timeout(Await.LIMIT)
        .connect();
  }
}
