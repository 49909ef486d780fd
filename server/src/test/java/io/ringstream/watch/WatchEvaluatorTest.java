package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WatchEvaluatorTest {
  private final FakeControl control = new FakeControl();

  @Test
  void aTimeThatIsInDoubtExpiresNoName() {
    control.doubtfulMillis = 1_000;
    PackedNameList names = PackedNameList.of(List.of("expired", "unsure"));
    control.put(
        "w",
        new WatchLists(
            names, PackedNameList.of(List.of("vault")), null, null, new long[] {-1_500, -500}));
    control.join("expired", "unsure", "vault");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("unsure");
  }

  @Test
  void aLabelThatChangesBetweenTwoBatchesDoesNotPassForAnEndedConnection() {
    // The target is in the first batch, and this name sorts into the second.
    List<String> feed = Stream.concat(names(15_000).stream(), Stream.of("zed")).toList();
    control.put("w", feed, List.of("vault"));
    control.join("zed", "vault");
    control.loop.runFor(1_000);

    control.cutAll();
    control.addAlone(names(15_000));
    control.join("zed", "vault");
    control.afterEachBatch = () -> control.join("newcomer-" + control.watermark, "vault");
    control.loop.runFor(2_000);
    control.afterEachBatch = () -> {};
    control.loop.runFor(2_000);

    assertThat(control.alertedNames()).containsExactly("zed");
  }

  @Test
  void anEndedConnectionIsNoticedThoughNoPassHasOneWatermark() {
    control.put(
        "w", Stream.concat(names(15_000).stream(), Stream.of("zed")).toList(), List.of("vault"));
    control.join("zed", "vault");
    control.loop.runFor(1_000);
    control.afterEachBatch = () -> control.join("elsewhere");

    control.cutAll();
    control.addAlone(names(15_000));
    control.join("zed");
    control.join("vault");
    control.loop.runFor(1_000);
    control.join("zed", "vault");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("zed", "zed");
  }

  @Test
  void aGroupIsAskedAboutOnceAndAMatchedNameOrAnIdleGraphNotAtAll() {
    control.put("w", names(100), List.of("vault"));
    control.join(names(100).toArray(String[]::new));
    control.loop.runFor(1_000);
    assertThat(control.labelsAsked).isEqualTo(100);

    control.join("vault", "name-7");
    control.loop.runFor(1_000);
    control.join("elsewhere");
    control.loop.runFor(1_000);

    assertThat(control.labelsAsked).isEqualTo(100 + 2);
    assertThat(control.namesSearchedFor).isEqualTo(101 + 1);
    assertThat(control.alertedNames()).containsExactlyInAnyOrderElementsOf(names(100));
  }

  @Test
  void unseenNamesStayOutOfTheRingAndOnlyANewListIsSearchedForInOldStages() {
    control.put("w", names(100), List.of("name-7"));
    control.loop.runFor(1_000);
    control.join("name-7");
    control.loop.runFor(1_000);
    assertThat(control.labelsAsked).as("the name and the target").isEqualTo(2);
    assertThat(control.searchesFromTheStart).isEqualTo(1);

    control.put("other", List.of("older"), List.of("older"));
    control.loop.runFor(1_000);

    assertThat(control.searchesFromTheStart).isEqualTo(2);
    assertThat(control.alertedNames()).containsExactly("name-7");
  }

  @Test
  void aNewRingEpochIsSearchedFromItsFirstStage() {
    var searched = new GroupLookup.SearchedStages(3, 7);

    assertThat(searched.nextIn(3)).isEqualTo(7);
    assertThat(searched.nextIn(4)).isZero();
  }

  @Test
  void aPassThatWaitsForASilentHeadEndsWithItsRingEpoch() {
    control.silent = true;
    control.put("w", List.of("a"), List.of("a"));
    control.loop.runFor(1_000);

    control.silent = false;
    control.ringEpoch++;
    control.join("a");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("a");
  }

  @Test
  void aReplacedListAlertsOnlyAboutItsNewNames() {
    control.join("a", "b", "c", "d");
    control.put("w", List.of("b", "d"), List.of("a"));
    control.loop.runFor(1_000);

    control.put("w", List.of("a", "b", "c"), List.of("a"));
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("b", "d", "a", "c");
  }

  @Test
  void aWatchThatIsLengthenedDuringEveryPassStillAlerts() {
    control.lookupMillis = 500;
    control.join("bad", "vault");
    for (int length = 1; length <= 20; length++) {
      List<String> feed = Stream.concat(Stream.of("bad"), names(length).stream()).toList();
      control.put("seen", feed, List.of("bad"));
      control.put(
          "reached", feed, Stream.concat(Stream.of("vault"), names(length).stream()).toList());
      control.loop.runFor(300);
    }

    assertThat(control.state.alerts().after(0, 10))
        .extracting(StoredAlert::watch, StoredAlert::a, StoredAlert::b)
        .containsExactlyInAnyOrder(tuple("seen", "bad", "bad"), tuple("reached", "bad", "vault"));
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(i -> "name-" + i).toList();
  }
}
