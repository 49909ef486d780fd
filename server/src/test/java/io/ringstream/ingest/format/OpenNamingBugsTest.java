package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.api.Token;
import io.ringstream.ingest.format.field.AssetCsv;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Strangers that are joined, and things that are split, by the names that logs give them. */
class OpenNamingBugsTest {
  @Test
  @ExpectedToFail(
      value = "Assets are resolved before a batch's realms get their names",
      withExceptions = KnownBug.class)
  void aMachinesAccountFollowsTheShortNameThatItsOwnBatchClaims() {
    List<Link> saved = windows("a", logon("ann", "corp.one.example", 1) + logon("PC1$", "CORP", 1));
    assertThat(saved.getFirst().src()).isEqualTo("account:ann@corp");

    KnownBug.showsAs(
        AssertionError.class,
        () -> assertThat(saved.getLast().src()).isEqualTo("account:pc1$@corp"));
  }

  @Test
  @ExpectedToFail(
      value = "An account's name ignores its domain's id",
      withExceptions = KnownBug.class)
  void accountsOfTwoDomainsWithOneShortNameAreTwo() {
    List<Link> saved = windows("a", logon("ann", "CORP", 1) + logon("ann", "CORP", 2));

    KnownBug.showsAs(
        AssertionError.class,
        () -> assertThat(saved.getLast().src()).isNotEqualTo(saved.getFirst().src()));
  }

  @Test
  @ExpectedToFail(value = "Tokens need not state their sites", withExceptions = KnownBug.class)
  void twoTokensShareAPrivateAddressOnlyIfTheirSiteIsStated() {
    String one = windows("oslo", logon("ann", "CORP", 1)).getLast().dst();
    String other = windows("lima", logon("bob", "CORP", 1)).getLast().dst();
    assertThat(one).endsWith("10.0.0.5");

    KnownBug.showsAs(AssertionError.class, () -> assertThat(one).isNotEqualTo(other));
  }

  @Test
  @ExpectedToFail(
      value = "A new realm is renamed in all links of its batch",
      withExceptions = KnownBug.class)
  void aPlainLinkKeepsItsNamesBesideARealmsFirstLogon() {
    String events =
        json("{'event':{'src':'account:zed@mill.example','dst':'b'}}{'event':")
            + logon("ann", "mill.example", 1)
            + "}";
    var table = new Realm.Table(Map.of("mill.example", new Realm("mill", Realm.State.RESERVED)));
    ParsedBody body = read(new CollectorBody(BodyFormat::find, ""), events.getBytes(UTF_8));
    String name = links(RealmNames.rename(body, table, _ -> {})).getFirst().src();

    KnownBug.showsAs(
        AssertionError.class, () -> assertThat(name).isEqualTo("account:zed@mill.example"));
  }

  private static String logon(String user, String realm, int domain) {
    return json(
        "{'EventID':4624,'EventTime':1767225600,'Hostname':'files','IpAddress':'10.0.0.5','TargetUserName':'%s','TargetDomainName':'%s','TargetUserSid':'S-1-5-21-%d-1-1-1104'}"
            .formatted(user, realm, domain));
  }

  private static List<Link> windows(String token, String log) {
    var naming =
        new Naming(
            "", new Realm.Table(Map.of()), () -> AssetCsv.parse("name\npc1.corp.two.example\n"));
    var reading =
        new ParseOptions(
            BodyFormat.WINDOWS,
            false,
            "",
            null,
            List.of(),
            Set.of(),
            0,
            token,
            Token.Limits.NONE,
            Declarations.NONE,
            false,
            naming);
    return links(read(reading, log));
  }
}
