package io.ringstream.controller;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Link;
import io.ringstream.api.Token;
import io.ringstream.controller.RandomLogs.Log;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Spellings;
import io.ringstream.model.search.AnySite;
import io.ringstream.model.search.PatternTable;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Author;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A record that would have matched a watch under the names from when it was set still does. */
class WatchedThroughRenamingsTest extends RenamingFixture {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final Log CONNECTION =
      new Log(BodyFormat.CSV, "src_ip,dst_ip,time\n10.0.0.5,203.0.113.9,2026-01-01T00:00:00Z\n");

  @BeforeEach
  void createTheSensor() {
    calendarAheadMillis = Instant.parse("2026-06-01T00:00:00Z").toEpochMilli();
    createSensor(sender.token(), "");
  }

  static IntStream seeds() {
    // The last ones have each shown a miss.
    return IntStream.concat(IntStream.range(0, 200), IntStream.of(271, 290, 737, 991));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSeriesOfChangesSilencesAWatch(int seed) {
    var draw = new RandomLogs(new Random(seed * 7_919L), false);
    if (draw.random().nextBoolean()) {
      createSensor("headquarters", "");
    }
    List<Log> logs = draw.logs();
    for (int i = draw.random().nextInt(4); i > 0; i--) {
      renameAtRandom(draw);
    }
    List<String> names =
        logs.stream()
            .flatMap(it -> send(it, nowMillis()).stream())
            .flatMap(WatchedThroughRenamingsTest::ends)
            .distinct()
            .toList();
    calendarAheadMillis += HOUR;
    ClusterMetadata settings = metadata();
    Sender from = sender;
    List<String> padding = seed % 10 == 0 ? addresses(1_001) : List.of();
    List<String> watched = Stream.generate(() -> draw.oneOf(names)).limit(4).distinct().toList();
    watched.forEach(
        it -> put(idOf(watched, it), Stream.concat(Stream.of(it), padding.stream()).toList()));

    for (int step = 0; step < 5; step++) {
      calendarAheadMillis += HOUR;
      renameAtRandom(draw);
      for (Log log : logs) {
        List<Link> links = send(log, nowMillis());
        settle();
        List<String> were = named(log, settings, from).stream().flatMap(it -> ends(it)).toList();
        for (String name : watched) {
          if (were.contains(name) && !links.isEmpty()) {
            assertThat(links.stream().flatMap(it -> ends(it)))
                .as("%s, watched as %s, from %s", log, name, sender)
                .anyMatch(it -> matches(idOf(watched, name), it));
          }
        }
      }
    }
  }

  @Test
  void manyAddressesAtManySitesGainNoNames() {
    IntStream.range(0, 20).forEach(it -> createSensor("branch-" + it, "s" + it));
    change(it -> it.withAccessTokens(it.access().tokens().without(sender.token())));
    rename(withAssets("name,address,site\ndb1,10.1.0.7,s3\n"));
    put("w", addresses(9_000));

    assertThat(lists("w").atAnySite()).as("in the round that sets a long watch").isFalse();
    assertThat(holdsBackJobs()).isTrue();
    settle();
    assertThat(lists("w").names()).isEqualTo(9_001);
    assertThat(Stream.of("host:s19/10.1.0.9", "host:db1")).allMatch(it -> matches("w", it));

    var again = new WatchLists(PackedNameList.of(addresses(10)), null);
    assertThat(again.replacing(rounds.state().watches().watches().get("w")).atAnySite()).isTrue();
  }

  @Test
  void sitesAndRealmsBeyondTheirLimitAreMatchedToo() {
    createSensor("headquarters", "");
    for (int site = 0; site < Spellings.MAX_USES_OF_A_SENDER; site++) {
      state(Declarations.SITE, "s" + site);
      send(CONNECTION, nowMillis());
    }
    calendarAheadMillis += HOUR;
    put("w", List.of("host:10.0.0.5", "account:ann@corp"));
    state(Declarations.SITE, "oslo");

    assertThat(matches("w", send(CONNECTION, nowMillis()).getFirst().src())).isTrue();
    assertThat(matches("w", "account:ann@corp.two.example")).isTrue();
    assertThat(matches("w", "account:ann@mill.example")).isFalse();
  }

  @Test
  void aHuntersWatchGainsNoNamesBeyondItsQuota() {
    var token = new Token("kim", Token.Role.HUNTER, "kim's", null, "test", Instant.EPOCH);
    change(it -> it.withAccessTokens(it.access().tokens().with(token)));
    var lists = new WatchLists(PackedNameList.of(addresses(900)), PackedNameList.of(names(11_500)));
    var kim = new Author("kim", Token.Role.HUNTER, "kim's");
    await(watches.put(new PutWatch("w", lists, null, null, null, null, null, kim))).resultNow();

    state(Declarations.SITE, "oslo");
    send(CONNECTION, nowMillis());
    settle();

    assertThat(lists("w").names()).isEqualTo(12_400);
    assertThat(matches("w", "host:oslo/10.1.0.9")).isTrue();
  }

  @Test
  void theFinalizeGivesEarlierWatchesTheNamesOfTheNewRules() {
    change(it -> it.withFeatureLevel(FeatureLevels.THIRD));
    rename(it -> it.withRealms(realmsOf(it).set("corp.example", "corp").realms()));
    var names =
        List.of("host:pc1.corp.example", "account:ann@srv01", "account:bob@corp", "account:102.0");
    put("old", names);
    assertThat(lists("old").names()).isEqualTo(4);

    change(it -> it.withFeatureLevel(FeatureLevels.FOURTH));
    calendarAheadMillis += HOUR;
    put("new", names);

    assertThat(lists("old").followed().added())
        .containsExactlyInAnyOrder("account:pc1$@corp", "account:ann@srv01.*");
    assertThat(matches("old", "account:ann@srv01.mill.example")).isTrue();
    assertThat(lists("new").names()).isEqualTo(4);
  }

  @Test
  void aPatternThatCannotBeSoughtUntilTheFinalizeIsRefused() {
    change(it -> it.withFeatureLevel(FeatureLevels.SECOND));
    var lists =
        new WatchLists(PackedNameList.of(List.of("*.bad.example")), PackedNameList.of(names(1)));

    assertThat(
            await(watches.put(new PutWatch("w", lists, null, null, null, null, null, ADMIN)))
                .exceptionNow())
        .hasMessageContaining("once the upgrade is finalized");
  }

  @Test
  @ExpectedToFail(
      value = "A new token's other site looks like a new branch",
      withExceptions = KnownBug.class)
  void aWatchFollowsASensorFromOneSiteToANewTokensSite() {
    createSensor("old", "oslo");
    calendarAheadMillis += HOUR;
    put("w", List.of("host:oslo/10.0.0.5"));

    createSensor("new", "rome");
    change(it -> it.withAccessTokens(it.access().tokens().without("old")));
    settle();

    KnownBug.showsIn(() -> assertThat(matches("w", "host:rome/10.0.0.5")).isTrue());
  }

  private boolean holdsBackJobs() {
    return watches.renamings().follower().holdsBackJobs(new NextControllerState(rounds.state()));
  }

  private void settle() {
    for (int round = 0; round < 100 && holdsBackJobs(); round++) {
      decide(_ -> {});
    }
    assertThat(holdsBackJobs()).isFalse();
  }

  private boolean matches(String id, String name) {
    PackedNameList list = lists(id).a();
    byte[] bytes = name.getBytes(UTF_8);
    byte[] bare = lists(id).atAnySite() ? AnySite.withoutSite(bytes, 0, bytes.length) : null;
    var isFound =
        new AtomicBoolean(
            list.contains(name) || (bare != null && list.contains(new String(bare, UTF_8))));
    new PatternTable(list.likePatterns().boxed().collect(Collectors.toMap(it -> it, list::get)))
        .forEachMatch(bytes, 0, bytes.length, _ -> isFound.set(true));
    return isFound.get();
  }

  private void put(String id, List<String> names) {
    var lists = new WatchLists(PackedNameList.of(names), null);
    await(watches.put(new PutWatch(id, lists, null, null, null, null, null, ADMIN))).resultNow();
  }

  private WatchLists lists(String id) {
    return rounds.state().watches().watches().get(id).lists();
  }

  private static String idOf(List<String> watched, String name) {
    return "w" + watched.indexOf(name);
  }

  private static Stream<String> ends(Link link) {
    return Stream.of(link.src(), link.dst());
  }

  private static List<String> addresses(int count) {
    return IntStream.range(0, count)
        .mapToObj(it -> "host:10.1." + it / 256 + "." + it % 256)
        .toList();
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(it -> "domain:" + it + ".example").toList();
  }
}
