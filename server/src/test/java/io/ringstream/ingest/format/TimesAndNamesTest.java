package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links get the times and the names that their senders mean, and join no strangers. */
class TimesAndNamesTest {
  private static final Instant NEW_YEAR = Instant.parse("2026-01-01T00:00:00Z");

  @ParameterizedTest
  @CsvSource({
    "255.255.255.255, 67", "239.255.255.250, 1900", "224.0.1.1, 123", "ff02::fb, 5353",
    "169.254.169.254, 80", "fd00:ec2::254, 80", "168.63.129.16, 80", "10.0.0.255, 138"
  })
  void anAddressThatEveryMachineUsesJoinsNobodyAndStaysKnown(String address, int port) {
    String[] apart = {"host:10.0.0.1 host:10.0.0.1", "host:%s host:%1$s".formatted(address)};
    assertThat(pairs(read(as(BodyFormat.ZEEK), connection(address, port)))).containsExactly(apart);
    String cef = "CEF:0|V|P|1|1|Flow|1|rt=1767225600000 src=10.0.0.1 dst=%s proto=UDP dpt=%d";
    assertThat(pairs(read(as(BodyFormat.CEF), cef.formatted(address, port))))
        .containsExactly(apart);
    String table = "%s,proto,dst_port\n%s,udp," + port;
    assertThat(pairs(csv(table.formatted("src_ip,dst_ip", "10.0.0.1," + address))))
        .containsExactly(apart);
    assertThat(pairs(csv(table.formatted("src,dst", "host:10.0.0.1,host:" + address))))
        .containsExactly(apart);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"223.255.255.1", "240.0.0.1", "22.4.0.1", "10.0.0.255", "169.254.7.7", "ff::1"})
  void itsNeighboursAreMachines(String address) {
    assertThat(pairs(read(as(BodyFormat.ZEEK), connection(address, 22))))
        .containsExactly("host:10.0.0.1 host:" + address);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'timestamp':'2026-01-01T00:00:00Z'",
        "'@timestamp':'2026-01-01T01:00:00.000+0100'",
        "'ts':1767225600.0",
        "'timestamp':1767225600000",
        "'_time':'1767225600'",
        "'time':null,'Timestamp':'2026-01-01 00:00:00+00'",
        "'date':'2020-01-01','timestamp':1767225600",
        "'timestamp':'2020-01-01T00:00:00Z','time':1767225600000",
        "'time':'2026-01-01T00:00:00+0000'",
        "'time':'2025-12-31 19:00:00 -0500'",
        "'time':'2026-01-01 00:00:00 UTC'"
      })
  void aLinkHasItsTimeUnderAnyUsualKey(String time) {
    ParsedBody body = read(as(BodyFormat.LINKS), json("{'src':'a','dst':'b'," + time + "}"));
    assertThat(links(body)).extracting(Link::time).containsExactly(NEW_YEAR);
    assertThat(body.warnings()).isEmpty();
  }

  @Test
  void aLinksTimeIsNeverDroppedInSilence() {
    assertThat(
            refusal(
                as(BodyFormat.LINKS),
                json("{'src':'a','dst':'b','timestamp':'2020-01-01 10:00:00'}")))
        .hasMessageContaining("--time-zone");
    assertThat(
            refusal(
                as(BodyFormat.LINKS),
                json("{'src':'a','dst':'b','start':1767225600,'date':1767225601}")))
        .hasMessageContaining("both 'start' and 'date'");
    ParsedBody body =
        read(as(BodyFormat.LINKS), json("{'src':'a','dst':'b','expires':'2020-01-01T00:00:00Z'}"));
    assertThat(links(body)).extracting(Link::time).containsExactly(NOW);
    assertThat(body.warnings()).singleElement().asString().contains("another key");
    assertThat(
            read(as(BodyFormat.LINKS), json("{'src':'a','dst':'b','start':5,'date':{}}"))
                .warnings())
        .isEmpty();
  }

  @Test
  void aTimeInTheFutureYieldsToTheRecordsNextOneOrGetsAWarning() {
    String event =
        "{'event':{'start':'2050-01-01T00:00:00Z'},'@timestamp':'%s','source':{'ip':'10.0.0.1'},'destination':{'ip':'10.0.0.2'}}";
    assertThat(links(read(as(BodyFormat.ECS), json(event.formatted(NEW_YEAR)))))
        .extracting(Link::time)
        .containsExactly(NEW_YEAR);
    for (ParsedBody body :
        new ParsedBody[] {
          read(as(BodyFormat.ECS), json(event.formatted("2050-01-01T00:00:09Z"))),
          read(as(BodyFormat.LINKS), json("{'src':'a','dst':'b','time':'2050-01-01T00:00:00Z'}")),
          csv("src,dst,time\na,b,2050-01-01T00:00:00Z")
        }) {
      assertThat(links(body))
          .extracting(Link::time)
          .containsExactly(Instant.parse("2050-01-01T00:00:00Z"));
      assertThat(body.warnings()).singleElement().asString().contains("future");
    }
  }

  @Test
  void aTitleSaysWhatItsCellsAre() {
    assertThat(
            pairs(
                csv(
                    "ClientIP,dst_host\n10.1.2.3,PC1.Corp.Example.\n2001:0DB8::1,10.0.0.9:443\nhost:a,domain:B")))
        .containsExactly(
            "host:10.1.2.3 host:pc1.corp.example",
            "host:2001:db8::1 host:10.0.0.9",
            "host:a domain:B");
    assertThat(pairs(csv("src_ip,dst_ip\n10.1.2.3,8.8.8.8", "site", "oslo")))
        .containsExactly("host:oslo/10.1.2.3 host:8.8.8.8");
    assertThat(csv("src_ip,dst_ip\n10.1.2.3,8.8.8.8", "site", "oslo").warnings()).isEmpty();
    assertThat(
            pairs(
                csv(
                    "User,Host\nCORP\\Ann,WS1\nroot,web1\nbob@corp.example,ws2",
                    "columns",
                    "src=User,dst=Host")))
        .containsExactly(
            "account:ann@corp host:ws1",
            "account:root@web1 host:web1",
            "account:bob@corp host:ws2");
    assertThat(pairs(csv("src_ip,query\n10.1.2.3,WWW.Example.com", "columns", "dst=query")))
        .containsExactly("host:10.1.2.3 domain:www.example.com");
  }

  @Test
  void otherNamesStayAsTheyAre() {
    assertThat(pairs(csv("src,dst\n10.1.2.3,PC1"))).containsExactly("10.1.2.3 PC1");
    assertThat(pairs(csv("from_address,to_address\nAnn@a.example,0xAB12")))
        .containsExactly("Ann@a.example 0xAB12");
    assertThat(pairs(csv("src_ip,dst_host\n10.1.2.3,102.0", "verbatim", "true")))
        .containsExactly("10.1.2.3 102.0");
    assertThat(pairs(csv("src,dst\n\"Lee, Kim\",\"CN=a,DC=b.example\"\n1.5,12e345")))
        .containsExactly("Lee, Kim CN=a,DC=b.example", "1.5 12e345");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10.0.0.8,10.0.0.9",
        "10.0.0.8; 10.0.0.9",
        "10.0.0.8 10.0.0.9",
        "10.0.0.8\n10.0.0.9",
        "['10.0.0.8', '10.0.0.9']",
        "{10.0.0.8,10.0.0.9}"
      })
  void eachAddressOfAListGetsALinkUnlessBothEndsHaveOne(String list) {
    ParsedBody body = csv("src,dst\na,\"%s\"\n\"%1$s\",\"%1$s\"".formatted(list));
    assertThat(pairs(body)).containsExactly("a 10.0.0.8", "a 10.0.0.9");
    assertThat(body.firstProblems()).singleElement().asString().contains("several names");
  }

  @Test
  void anIdThatBecameADecimalMeetsItsPlainForm() {
    ParsedBody body = csv("src;dst\n101;102.0\n102;user:103,0");
    assertThat(pairs(body)).containsExactly("101 102", "102 user:103");
    assertThat(body.warnings()).singleElement().asString().contains("verbatim");
    assertThat(csv("src;dst\na;1,234").warnings()).singleElement().asString().contains("thousands");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3.56938E+14",
        "3,56938E+14",
        "account:1e+15",
        "System.String[]",
        "[object Object]",
        "#######",
        "System.Collections.Generic.List`1[System.String]",
        "System.Collections.ArrayList",
        "['ann', 'bob']"
      })
  void aCellThatStandsForManyNamesIsReported(String cell) {
    ParsedBody body = csv("src\tdst\n%s\ta\n%1$s\tb\nSystem.Data.dll\tc".formatted(cell));
    assertThat(pairs(body)).containsExactly("System.Data.dll c");
    assertThat(body.skipped()).containsExactly(Map.entry("unreadable", 2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src, dst, time, sensor, tags\na, b c, 1767225600, s1, x; y",
        "src,dst,time,sensor,tags\n a , b c ,1767225600, s1 ,x;y ",
        "\"src\", \"dst\", \"time\", \"sensor\", \"tags\"\n\"a\", \"b c\" , \"1767225600\", \"s1\", \"x;y\"",
        "src; note; dst; time; sensor; tags\na; \"one\nd; e; f; 1767225600; g; h\ntwo\" ; b c; 1767225600; s1; \"x;y\"",
        "src, dst, time, sensor, tags, kind, sender, received\na, b c, 1767225600, s1, x;y, , t, 0",
        "| src | dst | time | sensor | tags |\n|:--|:--|--:|---|---|\n| a | b c | 1767225600 | s1 | x;y |"
      })
  void spacesAroundCellsAreNoPartOfThem(String table) {
    ParsedBody body = csv(table);
    assertThat(links(body))
        .singleElement()
        .satisfies(
            link -> {
              assertThat(new String[] {link.src(), link.dst(), link.sensor()})
                  .containsExactly("a", "b c", "s1");
              assertThat(link.tags()).containsExactly("x", "y");
              assertThat(link.time()).isEqualTo(NEW_YEAR);
            });
    assertThat(body.skipped()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "\"\\N\"", "NULL", "NaN", "-"})
  void aDatabasesMissingValueIsNoTagSensorOrKind(String missing) {
    assertThat(links(csv("src,dst,tags,sensor,kind\na,b,%s,%1$s,%1$s".formatted(missing))))
        .isEqualTo(links(csv("src,dst\na,b")));
    assertThat(links(csv("src,dst,tags\na,b,unknown\na,b,\"NULL\"")))
        .flatExtracting(Link::tags)
        .containsExactly("unknown", "NULL");
  }

  @ParameterizedTest
  @CsvSource({
    "files.example:8443/get?id=1, domain:files.example",
    "files.example:8443?id=1, domain:files.example",
    "files.example:443, domain:files.example",
    "index.php/login, host:192.0.2.7",
    "report.txt:stream, host:192.0.2.7"
  })
  void aPortShowsThatARequestBeginsWithItsServer(String request, String server) {
    String line =
        "CEF:0|V|P|1|1|Get|1|rt=1767225600000 src=10.0.0.1 dst=192.0.2.7 request=" + request;
    assertThat(pairs(read(as(BodyFormat.CEF), line))).containsExactly("host:10.0.0.1 " + server);
  }

  @Test
  void aLocalAccountBelongsToItsMachine() {
    String ssh =
        "{'@timestamp':1767225600,'event':{'category':'authentication','outcome':'success'},'observer':{'name':'relay'},'host':{'name':'Web1.a.example'},'source':{'ip':'10.0.0.1'},'user':{'name':'%s'}}";
    assertThat(pairs(read(as(BodyFormat.ECS), json(ssh.formatted("root") + ssh.formatted("ann")))))
        .containsExactly("account:root@web1.a.example host:10.0.0.1", "account:ann host:10.0.0.1");
    String ocsf =
        "{'class_uid':3002,'activity_id':1,'status_id':1,'time':1767225600000,'user':{'name':'Admin'},'src_endpoint':{'ip':'10.0.0.1'},'dst_endpoint':{'ip':'10.0.0.9'}}";
    assertThat(
            pairs(
                read(
                    as(BodyFormat.OCSF).with(new Declarations(Map.of("site", "oslo"))),
                    json(ocsf))))
        .containsExactly("account:admin@oslo/10.0.0.9 host:oslo/10.0.0.1");
    String cef =
        "CEF:0|V|P|1|1|Login success|1|rt=1767225600000 src=10.0.0.1 duser=root dvchost=fw1";
    assertThat(pairs(read(as(BodyFormat.CEF), cef)))
        .containsExactly("account:root@fw1 host:10.0.0.1");
    String windows =
        "{'EventID':4624,'EventTime':1767225600,'Computer':'PC1','TargetUserName':'kim','TargetDomainName':'WORKGROUP'}";
    assertThat(pairs(read(as(BodyFormat.WINDOWS), json(windows))))
        .containsExactly("account:kim@pc1 host:pc1");
  }

  @Test
  void aLogsWholeNumberMayHaveAFraction() {
    String log = connection("10.0.0.2", 53).replace(":53", ":53.0");
    assertThat(links(read(as(BodyFormat.ZEEK), log)))
        .extracting(Link::kind)
        .containsExactly("udp/53");
  }

  @Test
  void namesChangeOnlyOnceEveryNodeWouldChangeThem() {
    var naming = new Naming("", Map.of(), Naming.NONE.realms(), Naming.NONE.assets(), 2);
    ParseOptions table = Bodies.named(as(BodyFormat.CSV), naming);
    assertThat(pairs(read(table, "src_ip,dst_ip\n10.0.0.1,10.0.0.2")))
        .containsExactly("10.0.0.1 10.0.0.2");
    String cef =
        "CEF:0|V|P|1|1|Login success|1|rt=1767225600000 src=10.0.0.1 duser=root dvchost=fw1";
    assertThat(pairs(read(Bodies.named(as(BodyFormat.CEF), naming), cef)))
        .containsExactly("account:root host:10.0.0.1");
  }

  @Test
  void aShippersTimestampDatesZeeksRecordButMakesNoOtherOneZeeks() {
    String moved =
        "{'@timestamp':1767225600,'conn_state':'S0','id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2'}";
    ParsedBody body =
        read(as(BodyFormat.ZEEK), json(moved + "{'@timestamp':1767225600,'EventID':4624}"));
    assertThat(links(body)).extracting(Link::time).containsExactly(NEW_YEAR);
    assertThat(body.skipped()).containsExactly(Map.entry("unreadable", 1L));
  }

  @Test
  void aWorkgroupIsNoRealm() {
    String ntlm =
        "{'_path':'ntlm','ts':1767225600,'id.orig_h':'%s','id.resp_h':'10.0.0.9','username':'admin','domainname':'%s','success':true}";
    String log =
        ntlm.formatted("10.0.0.1", "WORKGROUP")
            + ntlm.formatted("10.0.0.2", "WORKGROUP")
            + ntlm.formatted("10.0.0.3", "CORP");
    assertThat(pairs(read(as(BodyFormat.ZEEK), json(log))))
        .containsExactly(
            "account:admin@10.0.0.1 host:10.0.0.1",
            "account:admin@10.0.0.2 host:10.0.0.2",
            "account:admin@corp host:10.0.0.3");
  }

  private static String connection(String server, int port) {
    return json(
        "{'_path':'conn','ts':1767225600,'proto':'udp','id.orig_h':'10.0.0.1','id.resp_h':'%s','id.resp_p':%d}"
            .formatted(server, port));
  }

  private static ParsedBody csv(String table) {
    return read(as(BodyFormat.CSV), table);
  }

  private static ParsedBody csv(String table, String parameter, String value) {
    return read(as(BodyFormat.CSV).with(new Declarations(Map.of(parameter, value))), table);
  }
}
