package io.ringstream.platform.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ReplySizeTest {
  private final ReplySize size = new ReplySize(Long.MAX_VALUE, ReplySize.SLOW_MILLIS, () -> true);

  @Test
  void distanceAloneDoesNotKeepRepliesShort() {
    assertThat(after(_ -> 200)).isEqualTo(ReplySize.MAX_BYTES);
  }

  @Test
  void repliesShrinkWhileTheyQueueAndGrowAgainAfterwards() {
    assertThat(after(_ -> 2)).isEqualTo(ReplySize.MAX_BYTES);
    assertThat(after(_ -> 300)).isEqualTo(ReplySize.SHORT_BYTES);
    assertThat(after(_ -> 2)).isEqualTo(ReplySize.MAX_BYTES);
  }

  @Test
  void aReplyAddsLittleToTheQueueOfALineThatItFills() {
    size.replied(2);

    assertThat(after(bytes -> 2 + bytes / 10_000)).isBetween(180_000, 330_000);
  }

  @Test
  void onAVerySlowLineAReplyTakesAboutASecond() {
    assertThat(after(bytes -> bytes / 10)).isBetween(5_000, 12_500);
  }

  @Test
  void onlyASlowFailureShrinksReplies() {
    size.failed(1);
    assertThat(size.bytes()).isEqualTo(ReplySize.SHORT_BYTES);
    size.failed(5_000);
    assertThat(size.bytes()).isEqualTo(ReplySize.SHORT_BYTES / 4);
  }

  private int after(IntToLongFunction millisForBytes) {
    for (int reply = 0; reply < 50; reply++) {
      size.replied(millisForBytes.applyAsLong(size.bytes()));
    }
    return size.bytes();
  }
}
