package io.ringstream.harness.flood;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class FloodJudgeTest {
  private final Sites sites = new Sites(0);
  private final FloodJudge judge = new FloodJudge(sites, new long[] {5}, Optional.empty());

  @Test
  void aSizeMustBeExactAtItsWatermark() {
    assertThat(judge.isRight(new FloodJudge.Size(0, 0, 5, 1_001))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Size(0, 0, 4, 0))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Size(0, 0, 5, 1_000))).isFalse();
    assertThat(judge.isRight(new FloodJudge.Size(0, 0, 4, 1_001))).isFalse();
  }

  @Test
  void anAnswerMustBeFreshAndNameTheRightSite() {
    int site = sites.siteOf(0);

    assertThat(judge.isRight(new FloodJudge.Connected(0, 5, 5, site, true))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Connected(0, 6, 5, site, true))).isFalse();
    assertThat(judge.isRight(new FloodJudge.Connected(0, 5, 5, site + 1, true))).isFalse();
  }
}
