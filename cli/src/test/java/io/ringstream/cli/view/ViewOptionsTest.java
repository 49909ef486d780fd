package io.ringstream.cli.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.config.UnitParser;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ViewOptionsTest {
  @Test
  void aWindowThatEndsNowIsRefreshed() {
    ViewOptions options = parse("--where", "a || b", "--last", "1d");

    assertThat(options.predicate(List.of()))
        .isEqualTo("(a || b) && time >= now - duration(\"24h\")");
    assertThat(options.refreshSeconds()).isEqualTo(3600);
    assertThat(parse("--last", "5m").refreshSeconds()).isEqualTo(60);
    assertThat(parse("--last", "5m", "--refresh", "10s").refreshSeconds()).isEqualTo(10);
  }

  @Test
  void aWindowInThePastIncludesItsLastDayAndIsNeverRefreshed() {
    ViewOptions options = parse("--last", "2d", "--until", "2026-03-01");

    String end = "timestamp(\"2026-03-02T00:00:00Z\")";
    assertThat(options.predicate(List.of()))
        .isEqualTo("time >= " + end + " - duration(\"48h\") && time < " + end);
    assertThat(options.refreshSeconds()).isNull();
    assertThat(parse("--until", "2026-03-02 01:00+01:00").predicate(List.of()))
        .isEqualTo("time < " + end);
  }

  @Test
  void aHubsNameStaysText() {
    assertThat(parse("--without-hubs", "1").predicate(List.of("a\"]")))
        .isEqualTo("!(src in [\"a\\\"]\"] || dst in [\"a\\\"]\"])");
  }

  @Test
  void optionsThatCannotWorkSayWhatToChange() {
    assertThatThrownBy(parse()::check).hasMessageContaining("Say which links");
    assertThatThrownBy(parse("--without-hubs", "101")::check).hasMessageContaining("to 100");
    assertThatThrownBy(parse("--until", "2026-03-01T14:30")::check).hasMessageContaining("zone");
    assertThatThrownBy(parse("--where", "true", "--refresh", "1h")::check)
        .hasMessageContaining("leave out --refresh");
  }

  private static ViewOptions parse(String... words) {
    var options = new ViewOptions();
    new CommandLine(options)
        .registerConverter(Duration.class, UnitParser::duration)
        .parseArgs(words);
    return options;
  }
}
