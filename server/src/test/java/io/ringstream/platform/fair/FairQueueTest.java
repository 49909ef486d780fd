package io.ringstream.platform.fair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<Waiting> queue = new FairQueue<>();

  private record Waiting(ClientKey sender, long weight, long sinceMillis)
      implements FairQueue.Item {}

  private record Retry(ClientKey sender, long weight, OptionalLong firstTryMillis)
      implements FairQueue.Item {}

  @Test
  void theLongestWaitersGoFirstButAQuietClientGetsATurn() {
    assertThat(orderOfRetries(100)).startsWith(1L, 2L, 3L, 0L, 4L, 5L, 6L);
    assertThat(orderOfRetries(16 << 20)).startsWith(1L, 0L, 2L);
  }

  /** A quiet client's first try is 0. A flood's retries follow it, the youngest first. */
  private static List<Long> orderOfRetries(long weight) {
    var retries = new FairQueue<Retry>();
    retries.add(new Retry(client("quiet"), 100, OptionalLong.empty()));
    for (long since = 9; since > 0; since--) {
      retries.add(new Retry(client("flood"), weight, OptionalLong.of(since)));
    }
    var order = new ArrayList<Long>();
    while (!retries.isEmpty()) {
      order.add(retries.takeNext().firstTryMillis().orElse(0));
    }
    assertThat(order).hasSize(10).doesNotHaveDuplicates();
    return order;
  }

  @Test
  void retriesTakeNoTurnFromAnotherToken() {
    var retries = new FairQueue<Retry>();
    retries.add(new Retry(client("flood"), 1, OptionalLong.of(1)));
    retries.add(new Retry(client("flood"), 1, OptionalLong.of(1)));
    var other = new Retry(new ClientKey("another", "quiet"), 1, OptionalLong.empty());
    retries.add(other);
    retries.takeNext();
    assertThat(retries.takeNext()).isEqualTo(other);
  }

  @Test
  void sendersTakeTurnsHoweverMuchOneHasWaiting() {
    Waiting first = add("flood", 0);
    Waiting second = add("flood", 1);
    Waiting third = add("flood", 2);
    Waiting quiet = add("quiet", 3);
    assertThat(drain()).containsExactly(first, quiet, second, third);
  }

  @Test
  void aClientIsQuietOnlyWhileTheOthersHaveSeveralTimesAsMuchWaiting() {
    var quiet = new Waiting(client("quiet"), 100, 0);
    assertThat(queue.isFromQuietClient(quiet)).isFalse();
    for (int i = 0; i < 4; i++) {
      add("flood", i);
    }
    assertThat(queue.isFromQuietClient(quiet)).isTrue();
    assertThat(queue.isFromQuietClient(new Waiting(client("flood"), 100, 0))).isFalse();
    assertThat(queue.isFromQuietClient(new Waiting(client("large"), 400, 0))).isFalse();

    queue.takeNext();
    queue.takeNext();
    assertThat(queue.isFromQuietClient(new Waiting(client("quiet"), 1, 0))).isFalse();
  }

  @Test
  void aRetryIsQuietOnlyBesideLinesThatAreTwiceAsLong() {
    var retries = new FairQueue<Retry>();
    var quiet = new Retry(client("quiet"), 100, OptionalLong.of(1));
    for (int i = 0; i < 6; i++) {
      assertThat(retries.isFromQuietClient(quiet)).isFalse();
      retries.add(new Retry(client("flood"), 100, OptionalLong.of(0)));
    }
    assertThat(retries.isFromQuietClient(quiet)).isTrue();
  }

  @Test
  void amongManyClientsWithOneItemEachNoneIsQuiet() {
    for (int i = 0; i < 100; i++) {
      add("sensor-" + i, i);
    }
    assertThat(queue.isFromQuietClient(new Waiting(client("another"), 1, 0))).isFalse();
  }

  @Test
  void aNewcomerDoesNotWaitBehindTheFloodsThatHaveHadTurns() {
    for (String flood : List.of("one", "two", "one", "two")) {
      add(flood, 0);
    }
    queue.takeNext();
    queue.takeNext();
    Waiting quiet = add("quiet", 1);
    assertThat(queue.takeNext()).isEqualTo(quiet);
  }

  @Test
  void theSenderWithTheMostGivesUpItsNewestButOnlyToOneThatWouldHaveLess() {
    add("quiet", 0);
    add("flood", 1);
    add("flood", 2);
    Waiting newest = add("flood", 3);
    assertThat(queue.takeFromGreedier(client("flood"), 100)).isEmpty();
    assertThat(queue.takeFromGreedier(client("quiet"), 100)).contains(newest);
    assertThat(queue.takeFromGreedier(client("quiet"), 100)).isEmpty();
  }

  @Test
  void whatHasWaitedTooLongLeavesAndNoLongerCountsAgainstItsSender() {
    Waiting old = add("flood", 0);
    Waiting only = add("quiet", 1);
    Waiting young = add("flood", 9);
    assertThat(queue.takeWhile(batch -> batch.sinceMillis() < 5)).containsExactly(old, only);
    assertThat(queue.takeFromGreedier(client("newcomer"), 100)).isEmpty();
    assertThat(drain()).containsExactly(young);
  }

  @Test
  void aTokenGainsNothingByMakingUpClients() {
    Waiting first = add("one", 0);
    Waiting second = add("two", 1);
    add("three", 2);
    var other = new Waiting(new ClientKey("other", "quiet"), 100, 3);
    assertThat(queue.takeFromGreedier(other.sender(), 100)).contains(first);
    queue.add(other);
    assertThat(drain()).startsWith(second, other);
  }

  private static ClientKey client(String name) {
    return new ClientKey("sensors", name);
  }

  private Waiting add(String sender, long sinceMillis) {
    var batch = new Waiting(client(sender), 100, sinceMillis);
    queue.add(batch);
    return batch;
  }

  private List<Waiting> drain() {
    var taken = new ArrayList<Waiting>();
    while (!queue.isEmpty()) {
      taken.add(queue.takeNext());
    }
    return taken;
  }
}
