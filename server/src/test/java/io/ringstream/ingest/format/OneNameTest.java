package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.named;
import static io.ringstream.ingest.format.Bodies.read;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Realm;
import io.ringstream.ingest.format.field.Assets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One entity has one name in every format, and two never share one. */
class OneNameTest {
  private static final Realm.Table REALMS =
      new Realm.Table(Map.of("corp.one.example", new Realm("corp", Realm.State.SET)));

  /** One logon of USER of REALM at MACHINE, whose short name is SHORT. */
  private static final Map<BodyFormat, String> LOGONS =
      Map.of(
          BodyFormat.WINDOWS,
          "{'EventID':4624,'Computer':'MACHINE','@timestamp':1767225600,'TargetUserName':'USER','TargetDomainName':'REALM','IpAddress':'10.0.0.1'}",
          BodyFormat.ECS,
          "{'@timestamp':1767225600,'host.name':'MACHINE','winlog':{'event_id':4624,'event_data':{'TargetUserName':'USER','TargetDomainName':'REALM','IpAddress':'10.0.0.1'}}}",
          BodyFormat.OCSF,
          "{'class_uid':3002,'activity_id':1,'status_id':1,'time':1767225600000,'metadata.product.vendor_name':'Microsoft','user':{'name':'USER','domain':'REALM'},'src_endpoint.ip':'10.0.0.1','dst_endpoint.hostname':'MACHINE'}",
          BodyFormat.ZEEK,
          "{'_path':'ntlm','ts':1767225600,'id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2','username':'USER','domainname':'REALM','success':true,'server_nb_computer_name':'SHORT','server_dns_computer_name':'MACHINE'}",
          BodyFormat.CEF,
          "CEF:0|Microsoft|b|1|1|login|1|rt=1767225600000 src=10.0.0.1 dhost=MACHINE duser=USER dntdom=REALM outcome=success");

  @ParameterizedTest
  @CsvSource({
    "Ann, CORP, db1.corp.one.example, ann@corp",
    "websvc$, CORP.ONE.EXAMPLE, db1.corp.one.example, websvc$@corp",
    "websvc$, CORP, db1.corp.one.example, websvc$@corp",
    "Administrator, SRV01, srv01.mill.example, administrator@srv01.mill.example",
    "Administrator, SRV01, srv01.yard.example, administrator@srv01.yard.example",
    "bob, WORKSTATION-FIN, workstation-fin-02.mill.example, bob@workstation-fin-02.mill.example",
    "ann, CORP, corp.dmz.example, ann@corp",
    "ann, MILL, mill.mill.example, ann@mill"
  })
  void theSameLogonGivesTheSameAccountInEveryFormat(
      String user, String realm, String machine, String account) {
    LOGONS
        .keySet()
        .forEach(
            format ->
                assertThat(account(format, naming("", 4), user, realm, machine))
                    .as("%s", format)
                    .isEqualTo("account:" + account));
  }

  @ParameterizedTest
  @CsvSource({
    "pc1.corp.two.example, corp.two.example",
    "pc1.emea.corp.two.example, corp.two.example",
    "pc1.corp.unknown.example, corp.two.example",
    "pc1.emea.corp.one.example, corp"
  })
  void aStatedRealmHoldsUnlessTheMachineIsInAnotherKnownOne(String machine, String realm) {
    var table =
        new Realm.Table(
            Map.of(
                "corp.one.example",
                new Realm("corp", Realm.State.SET),
                "corp.two.example",
                new Realm("corp.two.example", Realm.State.SET)));
    var naming = new Naming("", Map.of("realm", "corp.two.example"), table, () -> Assets.NONE, 4);

    assertThat(account(BodyFormat.WINDOWS, naming, "ann", "CORP", machine))
        .isEqualTo("account:ann@" + realm);
  }

  @ParameterizedTest
  @CsvSource({
    "Okta, dntdom=ACME dhost=acme.okta.com, ann@acme",
    "Okta, dntdom=ACME dhost=acme.example dst=10.0.0.2, ann@acme",
    "Okta, dntdom=ACME dvchost=acme.okta.com, ann@acme",
    "Any, dntdom=SRV01 dst=10.0.0.2 dvchost=srv01.mill.example, ann@srv01.mill.example",
    "Microsoft, dntdom=SRV01 dhost=srv01 dvchost=srv01.mill.example, ann@srv01.mill.example"
  })
  void cefsRealmIsAMachineOnlyIfThatMachineLogsIt(String vendor, String keys, String account) {
    assertThat(accountInCef(vendor, keys)).isEqualTo("account:" + account);
  }

  @Test
  void ocsfsTenantOwnsNoAccount() {
    String record =
        json(
            "{'class_uid':3002,'activity_id':1,'status_id':1,'time':1767225600000,'user':{'name':'ann','domain':'ACME'},'src_endpoint.ip':'10.0.0.1','dst_endpoint.hostname':'acme.okta.com'}");

    assertThat(links(read(named(as(BodyFormat.OCSF), naming("", 4)), record)).getFirst().src())
        .isEqualTo("account:ann@acme");
  }

  @Test
  @ExpectedToFail(value = "The record does not show the machine", withExceptions = KnownBug.class)
  void aLocalAccountHasOneNameThoughARecordLacksProofOfItsMachine() {
    String inZeek = account(BodyFormat.ZEEK, naming("", 4), "ann", "SRV01", "srv01");
    String inCef = accountInCef("Any", "dntdom=SRV01 dhost=srv01.mill.example");

    KnownBug.showsIn(
        () -> assertThat(List.of(inZeek, inCef)).containsOnly("account:ann@srv01.mill.example"));
  }

  @Test
  @ExpectedToFail(
      value = "The device passes for the machine of local accounts",
      withExceptions = KnownBug.class)
  void aCefDeviceThatIsNamedAfterTheCompanyOwnsNoAccount() {
    String keys = "dntdom=ACME dst=10.0.0.2 dvchost=";
    assertThat(accountInCef("Any", keys + "vpn.example.net")).isEqualTo("account:ann@acme");

    String account = accountInCef("Any", keys + "acme.example.net");

    KnownBug.showsIn(() -> assertThat(account).isEqualTo("account:ann@acme"));
  }

  private static String accountInCef(String vendor, String keys) {
    String record =
        "CEF:0|%s|b|1|1|login|1|rt=1767225600000 src=10.0.0.1 duser=ann outcome=success %s"
            .formatted(vendor, keys);
    return links(read(named(as(BodyFormat.CEF), naming("", 4)), record)).getFirst().src();
  }

  @Test
  void noNameChangesBeforeTheFinalize() {
    BodyFormat windows = BodyFormat.WINDOWS;
    assertThat(account(windows, naming("", 3), "PC1$", "CORP.ONE.EXAMPLE", "db1"))
        .isEqualTo("host:pc1.corp.one.example");
    assertThat(account(windows, naming("", 3), "ann", "SRV01", "srv01.mill.example"))
        .isEqualTo("account:ann@srv01");
    assertThat(
            account(windows, naming("corp.two.example", 3), "ann", "CORP", "a.b.corp.two.example"))
        .isEqualTo("account:ann@corp");
  }

  @ParameterizedTest
  @CsvSource({
    "PC1$, CORP.ONE.EXAMPLE, db1",
    "ann, SRV01, srv01.mill.example",
    "ann, WORKSTATION-FIN, workstation-fin-02"
  })
  void eachNewNameFollowsFromTheOldOne(String user, String realm, String machine) {
    String before = account(BodyFormat.WINDOWS, naming("", 3), user, realm, machine);
    String after = account(BodyFormat.WINDOWS, naming("", 4), user, realm, machine);

    assertThat(LevelRenames.newNames(before, 3, REALMS))
        .singleElement()
        .matches(
            it -> it.equals(after) || (it.endsWith("*") && after.startsWith(it.replace("*", ""))));
    assertThat(LevelRenames.newNames(before, 4, REALMS)).isEmpty();
  }

  @Test
  void aTablesIdKeepsItsFractionBelowLevel3() {
    assertThat(Bodies.pairs(read(named(as(BodyFormat.CSV), naming("", 2)), "src,dst\n102.0,b")))
        .containsExactly("102.0 b");
    assertThat(LevelRenames.newNames("account:102.0", 2, REALMS)).containsExactly("account:102");
  }

  @Test
  void rootGetsItsMachineThoughThatColumnsTitleIsUnknown() {
    ParseOptions table = Bodies.withColumns(as(BodyFormat.CSV), "src=User,dst=Box");

    assertThat(Bodies.pairs(read(table, "User,Box\nroot,Web1\nroot,web2")))
        .containsExactly("account:root@web1 Web1", "account:root@web2 web2");
  }

  @Test
  void windowsNameForItselfJoinsNobody() {
    String question =
        json(
            "{'EventID':22,'SourceName':'Sysmon','Computer':'pc1','@timestamp':1767225600,'QueryName':'..localmachine'}");

    assertThat(links(read(as(BodyFormat.WINDOWS), question)))
        .hasSize(2)
        .allMatch(link -> link.src().equals(link.dst()));
  }

  @Test
  @ExpectedToFail(value = "A site does not reach short names", withExceptions = KnownBug.class)
  void machinesThatLogOnlyAShortNameStayApartAtTwoSites() {
    String inOslo = account(BodyFormat.WINDOWS, new Naming("oslo", REALMS), "ann", "PC", "pc");
    String inLima = account(BodyFormat.WINDOWS, new Naming("lima", REALMS), "ann", "PC", "pc");

    KnownBug.showsIn(() -> assertThat(inOslo).isNotEqualTo(inLima));
  }

  @Test
  @ExpectedToFail(value = "Local accounts come from a fixed list", withExceptions = KnownBug.class)
  void anUnlistedAccountWithoutARealmBelongsToItsMachine() {
    String atOne = account(BodyFormat.ECS, naming("", 4), "deploy", "", "web1");
    String atOther = account(BodyFormat.ECS, naming("", 4), "deploy", "", "web2");

    KnownBug.showsIn(() -> assertThat(atOne).isNotEqualTo(atOther));
  }

  @Test
  @ExpectedToFail(
      value = "A stated realm applies only to its first label",
      withExceptions = KnownBug.class)
  void aStatedRealmMayHaveAnotherShortName() {
    String account = account(BodyFormat.ZEEK, naming("ad.two.example", 4), "ann", "CORP", "db1");

    KnownBug.showsIn(() -> assertThat(account).isNotEqualTo("account:ann@corp"));
  }

  @Test
  @ExpectedToFail(value = "No record says how large its subnet is", withExceptions = KnownBug.class)
  void aBroadcastToASubnetJoinsNobody() {
    assertThat(joinsOfBroadcast(137)).isEmpty();

    List<String> joins = joinsOfBroadcast(17_500);

    KnownBug.showsIn(() -> assertThat(joins).isEmpty());
  }

  private static List<String> joinsOfBroadcast(int port) {
    String record =
        "CEF:0|a|b|1|1|x|1|rt=1767225600000 src=10.0.0.1 dst=10.0.0.255 proto=udp dpt=" + port;
    return links(read(named(as(BodyFormat.CEF), naming("", 4)), record)).stream()
        .filter(link -> !link.src().equals(link.dst()))
        .map(link -> link.src() + " " + link.dst())
        .toList();
  }

  private static Naming naming(String statedRealm, int level) {
    Map<String, String> facts = statedRealm.isEmpty() ? Map.of() : Map.of("realm", statedRealm);
    return new Naming("", facts, REALMS, () -> Assets.NONE, level);
  }

  private static String account(
      BodyFormat format, Naming naming, String user, String realm, String machine) {
    String label = Realm.firstLabel(machine);
    String record =
        json(LOGONS.getOrDefault(format, ""))
            .replace("USER", user)
            .replace("REALM", realm)
            .replace("MACHINE", machine)
            .replace("SHORT", label.substring(0, Math.min(15, label.length())));
    return links(read(named(as(format), naming), record)).getFirst().src();
  }
}
