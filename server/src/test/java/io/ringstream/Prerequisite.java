package io.ringstream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** What a test needs of its machine. */
public final class Prerequisite {
  private Prerequisite() {}

  /** Without it the test is skipped, except in CI, where it fails. */
  public static void require(boolean isMet, String what) {
    if ("true".equals(System.getenv("CI"))) {
      assertThat(isMet).as(what).isTrue();
    }
    assumeTrue(isMet, "This test needs " + what);
  }
}
