package io.ringstream.platform.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.config.ConfigKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitoringFilesTest {
  private static final String ALERTS = "dist/monitoring/alerts.yml";
  private static final String ALERT = "Ringstream[A-Z]\\w+";

  @ParameterizedTest
  @ValueSource(strings = {ALERTS, "dist/monitoring/dashboard.json"})
  void namesOnlyMetricsThatExist(String file) throws IOException {
    assertThat(find("ringstream_\\w+?(?=(_bucket)?\\b)", file))
        .isNotEmpty()
        .isSubsetOf(Stream.of(Metric.values()).map(Metric::fullName).toList());
  }

  @Test
  void everyAlertHasATest() throws IOException {
    assertThat(find(ALERT, "dist/monitoring/alerts.test.yml"))
        .hasSameElementsAs(find(ALERT, ALERTS));
  }

  @Test
  void theGuidesExplainEveryAlertMetricAndSetting() throws IOException {
    assertThat(find(ALERT, "docs/monitoring.md")).hasSameElementsAs(find(ALERT, ALERTS));
    assertThat(find("ringstream_\\w+", "docs/monitoring.md"))
        .hasSameElementsAs(Stream.of(Metric.values()).map(Metric::fullName).toList());
    assertThat(find("(?m)(?<=^\\| `)[a-z0-9-]+(?=` )", "docs/operations.md"))
        .containsAll(Stream.of(ConfigKey.values()).map(ConfigKey::key).toList());
  }

  private static List<String> find(String pattern, String file) throws IOException {
    String text = Files.readString(Path.of("..", file));
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }
}
