package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.api.SiteNames;
import io.ringstream.api.Token;
import io.ringstream.ingest.format.field.AssetCsv;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strangers that are joined, and things that are split, by the names that logs give them. */
class NamesInLogsTest {
  @Test
  void aMachinesAccountFollowsTheShortNameThatItsOwnBatchClaims() {
    List<Link> saved = windows("a", logon("ann", "corp.one.example", 1) + logon("PC1$", "CORP", 1));

    assertThat(saved.getFirst().src()).isEqualTo("account:ann@corp");
    assertThat(saved.getLast().src()).isEqualTo("account:pc1$@corp");
  }

  @Test
  void aMachinesLogonAtItselfIsSkippedWhetherOrNotItsRealmComesLater() {
    String own = at("pc1", logon("PC1$", "CORP", 2));
    for (String later : List.of("", logon("ann", "corp.two.example", 2))) {
      ParsedBody body = parse("a", Map.of(), own.replace("10.0.0.5", "-") + own + later);

      assertThat(Bodies.pairs(body))
          .startsWith("host:pc1.corp.two.example host:10.0.0.5")
          .hasSize(body.links());
      assertThat(body.skipped()).isEqualTo(Map.of("same_entity", 1L));
    }
  }

  @Test
  void aShortRealmIsThatOfTheComputerWhichLoggedIt() {
    String log =
        at("a.corp.one.example", logon("ann", "CORP", 1))
            + at("b.corp.two.example", logon("ann", "CORP", 2));

    assertThat(windows("a", log).stream().map(Link::src).distinct())
        .containsExactly("account:ann@corp", "account:ann@corp.two.example");
  }

  @ParameterizedTest
  @CsvSource({"corp.two.example, two", "ad.example, corp"})
  void anAdminsShortNameWinsOverTheComputersDomain(String realm, String name) {
    var table = Map.of(realm, new Realm(name, Realm.State.SET));

    ParsedBody body =
        parse("a", table, at("b.corp.two.example", withoutSid(logon("ann", "CORP", 1))));

    assertThat(links(body)).extracting(Link::src).containsOnly("account:ann@corp");
  }

  @Test
  void aComputersDomainTakesNoShortNameFromTheMailDomain() {
    for (var table :
        List.of(
            Map.of("corp.com", new Realm("corp", Realm.State.CLAIMED)),
            Map.of(
                "corp.com",
                new Realm("corp", Realm.State.SET),
                "corp.two.example",
                new Realm("corp.two.example", Realm.State.CLAIMED)))) {
      ParsedBody body =
          parse("a", table, at("b.corp.two.example", withoutSid(logon("ann", "CORP", 1))));

      assertThat(links(body)).extracting(Link::src).containsOnly("account:ann@corp");
    }
  }

  @Test
  void aShortRealmIsTheOneThatItsSenderStates() {
    ParseOptions reading =
        Bodies.as(BodyFormat.WINDOWS)
            .with(new Declarations(Map.of(Declarations.REALM, "corp.two.example")));
    String log = logon("bob", "corp.one.example", 1) + logon("ann", "CORP", 2);

    assertThat(links(read(reading, log)).stream().map(Link::src).distinct())
        .containsExactly("account:bob@corp", "account:ann@corp.two.example");
  }

  @Test
  void twoSpellingsOfOneAccountGiveNoLink() {
    var format =
        BodyFormat.mapped("m", () -> "rules: [{links: [{src: account(r.a), dst: account(r.b)}]}]");

    assertThat(read(Bodies.as(format), json("{'a':'ann@corp','b':'ann@corp.example'}")).skipped())
        .isEqualTo(Map.of("same_entity", 1L));
  }

  @Test
  void anAssetsWholeNameWinsOverTheShortNameOfAnother() {
    for (String rows : List.of("nas\nnas.lab.example", "nas.lab.example\nnas")) {
      assertThat(
              AssetCsv.parse("name\n" + rows).resolve("domain:nas", 0, new Realm.Table(Map.of())))
          .isEqualTo("host:nas");
    }
  }

  @Test
  void aPlainLinkKeepsItsNamesBesideARealmsFirstLogon() {
    String events =
        json("{'event':{'src':'account:zed@mill.example','dst':'b'}}{'event':")
            + logon("ann", "mill.example", 1)
            + "}";
    var table = new Realm.Table(Map.of("mill.example", new Realm("mill", Realm.State.RESERVED)));
    ParsedBody body = read(new CollectorBody(BodyFormat::find, ""), events.getBytes(UTF_8));
    String name = links(RealmNames.rename(body, table, _ -> {})).getFirst().src();

    assertThat(name).isEqualTo("account:zed@mill.example");
  }

  @Test
  void aPrivateAddressIsRefusedWhileItsTokensSiteIsAwaited() {
    var naming = new Naming(SiteNames.AWAITED, new Realm.Table(Map.of()));
    var reading =
        new ParseOptions(
            BodyFormat.LINKS,
            true,
            "",
            null,
            List.of(),
            Set.of(),
            Bodies.NOW.toEpochMilli(),
            "tap",
            Token.Limits.NONE,
            Declarations.NONE,
            false,
            naming);
    var events =
        new ByteArrayInputStream(
            (json("{'index':{}}\n") + logon("ann", "CORP", 1) + "\n").getBytes(UTF_8));

    assertThatThrownBy(
            () ->
                new BodyParser()
                    .read(
                        events,
                        null,
                        reading,
                        _ -> {},
                        () -> {},
                        new BulkBody(BodyFormat::find, "windows", "")))
        .hasMessageContaining("token site tap")
        .isInstanceOfSatisfying(
            Refusal.class, it -> assertThat(SenderFact.missingIn(it)).contains(SenderFact.SITE));
  }

  private static String at(String computer, String logon) {
    return logon.replace("files", computer);
  }

  private static String logon(String user, String realm, int domain) {
    return json(
        "{'EventID':4624,'EventTime':1767225600,'Hostname':'files','IpAddress':'10.0.0.5','TargetUserName':'%s','TargetDomainName':'%s','TargetUserSid':'S-1-5-21-%d-1-1-1104'}"
            .formatted(user, realm, domain));
  }

  private static String withoutSid(String logon) {
    return logon.replace("TargetUserSid", "Other");
  }

  private static List<Link> windows(String token, String log) {
    return links(parse(token, Map.of(), log));
  }

  private static ParsedBody parse(String token, Map<String, Realm> realms, String log) {
    var naming =
        new Naming(
            "",
            Map.of(),
            new Realm.Table(realms),
            () -> AssetCsv.parse("name\npc1.corp.two.example\n"),
            4);
    var reading =
        new ParseOptions(
            BodyFormat.WINDOWS,
            false,
            "",
            null,
            List.of(),
            Set.of(),
            Bodies.NOW.toEpochMilli(),
            token,
            Token.Limits.NONE,
            Declarations.NONE,
            false,
            naming);
    // With a table, a new realm stays whole, and so shows.
    return realms.isEmpty()
        ? read(reading, log)
        : new BodyParser().read(Bodies.trickle(log.getBytes(UTF_8)), null, reading, _ -> {});
  }
}
