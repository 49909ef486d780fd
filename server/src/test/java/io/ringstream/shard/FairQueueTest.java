package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.shard.FairQueue.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue queue = new FairQueue();

  @Test
  void sendersTakeTurnsHoweverMuchOneHasWaiting() {
    Waiting first = add("flood", 0);
    Waiting second = add("flood", 1);
    Waiting third = add("flood", 2);
    Waiting quiet = add("quiet", 3);
    assertThat(drain()).containsExactly(first, quiet, second, third);
  }

  @Test
  void theSenderWithTheMostGivesUpItsNewestButOnlyToOneThatWouldHaveLess() {
    add("quiet", 0);
    add("flood", 1);
    add("flood", 2);
    Waiting newest = add("flood", 3);
    assertThat(queue.takeFromGreedier("flood", 100)).isEmpty();
    assertThat(queue.takeFromGreedier("quiet", 100)).contains(newest);
    assertThat(queue.takeFromGreedier("quiet", 100)).isEmpty();
  }

  @Test
  void whatHasWaitedTooLongLeavesAndNoLongerCountsAgainstItsSender() {
    Waiting old = add("flood", 0);
    Waiting only = add("quiet", 1);
    Waiting young = add("flood", 9);
    assertThat(queue.takeOlderThan(5)).containsExactly(old, only);
    assertThat(queue.takeFromGreedier("newcomer", 100)).isEmpty();
    assertThat(drain()).containsExactly(young);
  }

  private Waiting add(String sender, long sinceMillis) {
    var batch = new Waiting(sender, List.of(), 100, sinceMillis, new CompletableFuture<>());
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
