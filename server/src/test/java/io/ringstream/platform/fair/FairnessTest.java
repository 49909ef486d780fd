package io.ringstream.platform.fair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairnessTest {
  private static final ClientKey MODEST = new ClientKey("honest", "one");

  private record Job(ClientKey sender, long weight) implements FairQueue.Item {}

  private static ClientKey invented(int number) {
    return new ClientKey("greedy", "name-" + number);
  }

  @Test
  void inventingNamesEarnsNoMoreRoomThanAnotherTokenGets() {
    var room = new FairShareLimiter(10_000);
    Deque<ClientKey> greedy = new ArrayDeque<>();
    int honest = 0;
    for (int step = 0; step < 100_000; step++) {
      if (step > 20_000 && step % 3 == 0) {
        room.add(greedy.remove(), -1);
      }
      if (room.allows(invented(step), 1)) {
        room.add(invented(step), 1);
        greedy.add(invented(step));
      }
      if (step > 20_000 && room.allows(MODEST, 1)) {
        room.add(MODEST, 1);
        honest++;
      }
    }
    assertThat(honest).isGreaterThan(greedy.size() * 3 / 4);
  }

  @Test
  void inventingNamesEarnsNoMoreTurnsAndLosesItsPlaceFirst() {
    var queue = new FairQueue<Job>();
    IntStream.range(0, 100).forEach(number -> queue.add(new Job(invented(number), 1)));
    IntStream.range(0, 10).forEach(_ -> queue.add(new Job(MODEST, 1)));

    assertThat(queue.takeFromGreedier(invented(100), 1)).isEmpty();
    assertThat(queue.takeFromGreedier(MODEST, 1).orElseThrow().sender().token())
        .isEqualTo("greedy");
    assertThat(Stream.generate(queue::takeNext).limit(20))
        .filteredOn(job -> job.sender().equals(MODEST))
        .hasSize(10);
  }

  @Test
  void neitherAClientNorATokenTakesAllThePlaces() {
    var places = new FairSemaphore(16);
    while (places.hasOneFor(invented(0))) {
      places.take(invented(0));
    }
    assertThat(places.hasOneFor(invented(1))).isTrue();
    for (int number = 1; places.hasOneFor(invented(number)); number++) {
      places.take(invented(number));
    }
    assertThat(places.hasOneFor(MODEST)).isTrue();
  }
}
