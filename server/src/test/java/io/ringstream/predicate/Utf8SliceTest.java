package io.ringstream.predicate;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class Utf8SliceTest {
  @Test
  void aLongTextIsFoundWhereverStringFindsIt() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 5_000; i++) {
      String text = mostlyOneLetter(random, 300);
      String sought = mostlyOneLetter(random, 60 + random.nextInt(30));
      assertThat(Utf8Slice.of(text).contains(Utf8Slice.of(sought)))
          .isEqualTo(text.contains(sought));
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSearchTakesLinearTime() {
    String half = "a".repeat(8_000_000);

    assertThat(Utf8Slice.of(half + half).contains(Utf8Slice.of(half + "b"))).isFalse();
  }

  private static String mostlyOneLetter(SplittableRandom random, int length) {
    return random.ints(length, 0, 40).mapToObj(n -> n == 0 ? "b" : "a").collect(joining());
  }
}
