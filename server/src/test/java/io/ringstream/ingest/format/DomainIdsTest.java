package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.api.Token;
import io.ringstream.ingest.format.field.AssetCsv;
import io.ringstream.metadata.RealmTable;
import io.ringstream.metadata.StoredRealm;
import io.ringstream.model.DomainIds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each body goes through the table of realms as it does in a cluster. */
class DomainIdsTest {
  private static final String ANN = "account:ann@corp";
  private static final String OTHER_ANN = "account:ann@corp.s-1-5-21-2-1-1";

  private RealmTable table = new RealmTable(Map.of());
  private List<String> warnings = List.of();
  private boolean isFinalized = true;

  @Test
  void accountsOfTwoDomainsWithOneShortNameAreTwo() {
    assertThat(save(logon("CORP", 1), logon("CORP", 2))).containsExactly(ANN, OTHER_ANN);
    assertThat(warnings).singleElement().asString().contains("The short name corp went to");
    assertThat(save(logon("CORP", 2), logon("CORP", 1))).containsExactly(OTHER_ANN, ANN);
  }

  @Test
  void oneDomainKeepsItsNameInEitherOrderOfItsSpellings() {
    assertThat(save(logon("CORP", 1))).containsExactly(ANN);
    assertThat(save(logon("CORP.EXAMPLE", 1))).containsExactly(ANN);
    assertThat(save(logon("CORP", 1), logon("LAB.EXAMPLE", 3), logon("LAB", 3)))
        .containsExactly(ANN, "account:ann@lab", "account:ann@lab");
    assertThat(warnings).isEmpty();
  }

  @Test
  void aShortNameMeetsTheWholeRealmThatHasItsSid() {
    save(logon("CORP.ONE.EXAMPLE", 1), logon("CORP.TWO.EXAMPLE", 2));

    assertThat(save(logon("CORP", 2), logon("CORP", 1)))
        .containsExactly("account:ann@corp.two.example", ANN);
  }

  @Test
  void aWholeRealmDoesNotTakeTheNameOfAnotherDomain() {
    save(logon("CORP", 1));

    assertThat(save(logon("CORP.TWO.EXAMPLE", 2), logon("CORP", 1)))
        .containsExactly("account:ann@corp.two.example", ANN);
  }

  @Test
  void aRealmThatHadTheNameBeforeItsSidWasKnownKeepsIt() {
    table = table.set("corp.one.example", "corp");
    save(logon("CORP", 2));
    save(logon("CORP.ONE.EXAMPLE", 1));

    assertThat(save(logon("CORP", 1), logon("CORP", 2))).containsExactly(ANN, OTHER_ANN);
  }

  @Test
  void anAdminCanSayThatASidIsARealms() {
    save(logon("CORP", 1), logon("CORP", 2));
    table = table.set("corp.two.example", "two").set("corp.s-1-5-21-2-1-1", "two");

    assertThat(save(logon("CORP", 2))).containsExactly("account:ann@two");
  }

  @Test
  void winlogbeatsAndEcsFieldsHaveTheSidToo() {
    save(logon("CORP", 1));
    String beat =
        """
        {"@timestamp":"2026-01-01T00:00:00Z","winlog":{"event_id":"4624","event_data":{"TargetUserName":"ann","TargetDomainName":"CORP","TargetUserSid":"S-1-5-21-2-1-1-1104","IpAddress":"10.0.0.5"}}}
        {"@timestamp":"2026-01-01T00:00:00Z","event":{"category":["authentication"],"outcome":"success"},"user":{"name":"ann","domain":"CORP","id":"S-1-5-21-2-1-1-1104"},"source":{"ip":"10.0.0.5"}}
        """;

    assertThat(save(BodyFormat.ECS, beat)).containsExactly(OTHER_ANN, OTHER_ANN);
  }

  @Test
  void aLocalAccountTakesNoEntry() {
    assertThat(save(logon("FILES", 7))).containsExactly("account:ann@files");
    assertThat(table.realms()).isEmpty();
  }

  @Test
  void furtherDomainsKeepTheirShortNamesOnceTheSidsHaveHadTheirRoom() {
    save(
        IntStream.range(0, DomainIds.MAX_ENTRIES)
            .mapToObj(n -> logon("D" + n, 10 + n))
            .toArray(String[]::new));

    assertThat(save(logon("CORP", 1))).containsExactly(ANN);
    assertThat(table.realms()).hasSize(DomainIds.MAX_ENTRIES);
  }

  @Test
  void nodesOfTheLastReleaseAreShownNoSid() {
    isFinalized = false;

    assertThat(save(logon("CORP", 1), logon("CORP", 2))).containsExactly(ANN, ANN);
    assertThat(table.realms()).isEmpty();
  }

  private static String logon(String realm, int domain) {
    return """
    {"EventID":4624,"EventTime":1767225600,"Hostname":"files","IpAddress":"10.0.0.5","TargetUserName":"ann","TargetDomainName":"%s","TargetUserSid":"S-1-5-21-%d-1-1-1104"}
    """
        .formatted(realm, domain);
  }

  private List<String> save(String... logons) {
    return save(BodyFormat.WINDOWS, String.join("", logons));
  }

  /** Returns the account of each link from the client. */
  private List<String> save(BodyFormat format, String log) {
    var naming =
        new Naming(
            "",
            Map.of(),
            realms(),
            () -> AssetCsv.parse("name\npc1.lab.example\n"),
            isFinalized ? 4 : 2);
    var reading =
        new ParseOptions(
            format,
            false,
            "",
            null,
            List.of(),
            Set.of(),
            Bodies.NOW.toEpochMilli(),
            "dc",
            Token.Limits.NONE,
            Declarations.NONE,
            false,
            naming);
    ParsedBody body =
        new BodyParser().read(Bodies.trickle(log.getBytes(UTF_8)), null, reading, _ -> {});
    if (!body.newRealms().isEmpty()) {
      table = table.reserve(1, body.newRealms());
      body = RealmNames.rename(body, realms(), _ -> {});
      table = table.claim(1);
    }
    warnings = body.warnings();
    return Bodies.links(body).stream()
        .filter(link -> link.dst().equals("host:10.0.0.5"))
        .map(Link::src)
        .toList();
  }

  private Realm.Table realms() {
    return new Realm.Table(Map.copyOf(Maps.transformValues(table.realms(), StoredRealm::realm)));
  }
}
