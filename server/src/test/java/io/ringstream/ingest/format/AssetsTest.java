package io.ringstream.ingest.format;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.field.AssetCsv;
import io.ringstream.ingest.format.field.Assets;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssetsTest {
  /** As a spreadsheet saves it. */
  private static final Assets ASSETS =
      AssetCsv.parse(
          """
      \ufeffName;Address;From;Until;Site
      PC1.Mill.Example;10.0.0.1;;2026-02-01;
      pc2.mill.example;10.0.0.1;2026-02-01;2026-03-01;
      pc2.mill.example;10.0.0.1;2026-02-10;2026-02-11;
      pc2.dock.example;10.0.0.1;;;Oslo
      ;;;;
      """
              .replace("\n", "\r\n"));

  @Test
  void aRealmThatHasAnotherShortNameIsNotKnownByItsFirstLabel() {
    var realms = new Realm.Table(Map.of("mill.example", new Realm("works", Realm.State.SET)));

    assertThat(ASSETS.resolve("account:pc1$@mill", 0, realms)).isEqualTo("account:pc1$@mill");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      host:10.0.0.1, 01-31, host:pc1.mill.example
      host:10.0.0.1, 02-01, host:pc2.mill.example
      host:10.0.0.1, 02-20, host:pc2.mill.example
      host:10.0.0.1, 03-01,
      host:oslo/10.0.0.1, 01-01, host:pc2.dock.example
      host:rome/10.0.0.1, 01-01,
      host:pc1, 01-01, host:pc1.mill.example
      domain:pc1, 01-01, host:pc1.mill.example
      domain:pc2.dock.example, 01-01, host:pc2.dock.example
      host:pc2, 01-01,
      host:pc1.dock.example, 01-01,
      account:pc1$@mill, 01-01, host:pc1.mill.example
      account:pc2$@mill.example, 01-01, host:pc2.mill.example
      account:pc2$@harbour, 01-01, host:pc2.dock.example
      account:pc1$@harbour, 01-01,
      account:pc1@mill, 01-01,
      """)
  void aNameBecomesItsMachineOnlyIfTheListLeavesNoDoubt(String entity, String day, String machine) {
    var realms = new Realm.Table(Map.of("dock.example", new Realm("harbour", Realm.State.SET)));
    long millis = Instant.parse("2026-" + day + "T00:00:00Z").toEpochMilli();
    assertThat(ASSETS.resolve(entity, millis, realms))
        .isEqualTo(requireNonNullElse(machine, entity));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      name,address/a,10.0.0.1/b,10.0.0.1 | Line 3 of the assets: host:a and host:b
      name,untill | it has 'untill'
      name,address/10.0.0.1,a | name must be
      name,address/a,10.0.0 | address must be
      name,from/a,yesterday | RFC 3339
      name/a,b | more cells
      / | header is missing
      """)
  void aWrongListIsRefused(String lines, String complaint) {
    assertThatThrownBy(() -> AssetCsv.parse(lines.replace('/', '\n')))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(complaint);
  }
}
