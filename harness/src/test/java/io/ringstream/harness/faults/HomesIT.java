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
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The forest, beside a plain union-find over the same links. */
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
      Map<Long, Long> histogram,
      List<Long> largest,
      List<Long> small,
      List<String> groups,
      List<List<String>> members) {}

  @Test
  void bothGiveTheSameAnswersThroughAKillAndACut() {
    LocalCluster cluster = clusters.start(SPEC);
    try (Ringstream client = connect(cluster)) {
      sendPart("early", client);
      Await.until("a retired era", client::status, status -> Ring.retiredStages(status) > 0);
      assertThat(answers(client)).isEqualTo(plainAnswers());

      sendPart("middle", client);
      int victim = Ring.builder(client.status()).host();
      cluster.kill(victim);
      sendPart("late", client);
      assertThat(answers(client)).isEqualTo(plainAnswers());
      assertThat(Ring.serving(client.status()).homes()).isNotEmpty().doesNotContain(victim);

      client.cut("middle", "sensor == 'middle'");
      stored.removeIf(link -> link.sensor().equals("middle"));
      sendPart("last", client);
      client.cuts().await("middle", _ -> {});
      assertThat(answers(client)).isEqualTo(plainAnswers());
      assertThat(Ring.serving(client.status()).homes()).isNotEmpty();
    }
  }

  private void sendPart(String sensor, Ringstream client) {
    List<Link> links = Stream.generate(() -> nextLink(sensor)).limit(LINKS_PER_PART).toList();
    stored.addAll(links);
    try (Producer producer = client.producer()) {
      links.forEach(producer::send);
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

  private List<String> sample() {
    return IntStream.range(0, SAMPLED_NAMES)
        .mapToObj(i -> "n" + i * (names / SAMPLED_NAMES + 1))
        .toList();
  }

  /** The members of each name's group. All of them share one list. */
  private Map<String, List<String>> plainGroups() {
    var groups = new HashMap<String, List<String>>();
    for (Link link : stored) {
      List<List<String>> ends =
          Stream.of(link.src(), link.dst())
              .map(name -> groups.computeIfAbsent(name, _ -> new ArrayList<>(List.of(name))))
              .sorted(Comparator.comparingInt(List::size))
              .toList();
      if (!ends.getFirst().getFirst().equals(ends.getLast().getFirst())) {
        ends.getLast().addAll(ends.getFirst());
        ends.getFirst().forEach(name -> groups.put(name, ends.getLast()));
      }
    }
    return groups;
  }

  private Answers plainAnswers() {
    Map<String, List<String>> byName = plainGroups();
    var firstNames = new HashMap<String, String>();
    var groups = new ArrayList<String>();
    var members = new ArrayList<List<String>>();
    for (String name : sample()) {
      List<String> group = byName.getOrDefault(name, List.of());
      String id = group.isEmpty() ? "" : group.getFirst();
      groups.add(firstNames.computeIfAbsent(id, _ -> name) + " " + group.size());
      if (!group.isEmpty() && groups.size() % 100 == 0 && group.size() <= PAGE) {
        members.add(group.stream().sorted().toList());
      }
    }
    List<Long> sizes =
        byName.entrySet().stream()
            .filter(entry -> entry.getKey().equals(entry.getValue().getFirst()))
            .map(entry -> (long) entry.getValue().size())
            .sorted()
            .toList();
    return new Answers(
        List.of((long) stored.size(), (long) byName.size(), (long) sizes.size(), sizes.getLast()),
        sizes.stream().collect(Collectors.groupingBy(Long::highestOneBit, Collectors.counting())),
        sizes.reversed().subList(0, 20),
        sizes.stream().filter(size -> size <= 3).toList(),
        groups,
        members);
  }

  private Answers answers(Ringstream client) {
    var firstNames = new HashMap<String, String>();
    var groups = new ArrayList<String>();
    var members = new ArrayList<List<String>>();
    Set<List<String>> pairs =
        stored.stream().map(link -> List.of(link.src(), link.dst())).collect(Collectors.toSet());
    for (Answer.Entity entity : client.lookup(sample()).entities()) {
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
        client.histogram().buckets().stream()
            .filter(bucket -> bucket.groups() > 0)
            .collect(Collectors.toMap(Answer.Bucket::minSize, Answer.Bucket::groups)),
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
