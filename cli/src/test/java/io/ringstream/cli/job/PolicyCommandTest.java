package io.ringstream.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Policy;
import io.ringstream.cli.terminal.Failure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PolicyCommandTest {
  @Test
  void percentagesBecomeShares() {
    assertThat(aging("85", "50")).isEqualTo(new Policy.Aging(0.85, 0.5, List.of(), 3600L));
  }

  @Test
  void sharesAreNeverTakenForPercentages() {
    assertThatThrownBy(() -> aging("0.85", "50")).isInstanceOf(Failure.class);
    assertThatThrownBy(() -> aging("85", "0.5")).isInstanceOf(Failure.class);
  }

  @Test
  void theRetentionMustBeStated() {
    var options = new PolicyCommand.AgingOptions();

    assertThatThrownBy(() -> CommandLine.populateCommand(options, "--threshold=85", "--keep=50"))
        .hasMessageContaining("--min-age");
  }

  private static Policy.Aging aging(String threshold, String keep) {
    return CommandLine.populateCommand(
            new PolicyCommand.AgingOptions(),
            "--threshold",
            threshold,
            "--keep",
            keep,
            "--min-age",
            "PT1H")
        .policy();
  }

  @Test
  void aMinimumAgeIsRoundedUp() {
    var options = new PolicyCommand.AgingOptions();
    options.threshold = 85;
    options.keep = 50;
    options.minAge = Duration.ofMillis(900);

    assertThat(options.policy()).isEqualTo(new Policy.Aging(0.85, 0.5, List.of(), 1L));
  }
}
