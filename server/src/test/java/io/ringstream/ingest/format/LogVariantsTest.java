package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The less usual ways in which sensors write a record, from 10.0.0.1 to 10.0.0.2. */
class LogVariantsTest {
  private static final String THEN = "2026-01-01T00:00:00Z";
  private static final String UPTIME = "1970-02-11T07:30:00Z";
  private static final String[] ALL_EXTRAS = {
    "name-to-address", "client-to-server", "account-to-server"
  };

  record Sample(BodyFormat format, String text) {
    Sample replacing(String part, String other) {
      return new Sample(format, text.replace(part, other));
    }

    ParsedBody read(String... extras) {
      return Bodies.read(Bodies.as(format, extras), Bodies.json(text));
    }
  }

  static Stream<Sample> logonsOfNobody() {
    return Stream.of(
            logons("ANONYMOUS LOGON", "NT AUTHORITY"),
            logons("NT AUTHORITY\\\\Anonymous Logon", ""),
            logons("ANONYMOUS-ANMELDUNG", "NT-AUTORITÄT"),
            logons("WELLKNOWN/ANONYMOUS", "WELLKNOWN:ANONYMOUS"),
            logons("WELLKNOWN/ANONYMOUS", "CORP.EXAMPLE"),
            logons("WELLKNOWN/ANONYMOUS", ""),
            logons("anonymous@corp.example", ""),
            logons("N/A", ""),
            logons("None", ""),
            logons("undefined", "CORP"),
            logons("SYSTEM", "NT AUTHORITY"),
            List.of(
                ecsLogon("'user':{'name':'WELLKNOWN','domain':'ANONYMOUS/CORP.EXAMPLE'}"),
                ecsLogon("'user':{'name':'SYSTEM','id':'S-1-5-18'}"),
                ecsLogon("'user.id':'Not Available'"),
                ocsfLogon("'user.uid':'S-1-5-20'"),
                ocsfLogon("'user.uid':'00000000-0000-0000-0000-000000000000'"),
                ecsLogon("'user':{'name':'ANONYM INLOGGNING','id':'S-1-5-7'}"),
                ocsfLogon("'user':{'uid':'S-1-5-7'},'actor.user.name':'dc$'")))
        .flatMap(List::stream);
  }

  @Test
  void anEcsAddressCountsIfItIsAnIpAddress() {
    var sample =
        new Sample(
            BodyFormat.ECS,
            "{'@timestamp':'"
                + THEN
                + "','source.address':'10.0.0.1','destination.address':'10.0.0.2'}");

    assertThat(pairs(sample.read())).containsExactly("host:10.0.0.1 host:10.0.0.2");
    assertThat(sample.replacing("10.0.0.1", "/run/app.sock").read().skipped())
        .isEqualTo(Map.of("other_kind", 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {4005, 4006, 4007, 4008})
  void anOcsfSessionIsAConnection(int classId) {
    var sample =
        new Sample(
            BodyFormat.OCSF,
            "{'class_uid':%d,'time':'%s','src_endpoint.ip':'10.0.0.1','dst_endpoint.ip':'10.0.0.2'}"
                .formatted(classId, THEN));

    assertThat(pairs(sample.read())).containsExactly("host:10.0.0.1 host:10.0.0.2");
  }

  @Test
  void theRootUsersOfTwoCloudAccountsAreTwo() {
    Sample one = ocsfLogon("'user':{'name':'root','uid':'arn:aws:iam::111:root'}");

    assertThat(pairs(one.read()))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(pairs(one.replacing("111", "222").read()));
  }

  @ParameterizedTest
  @MethodSource("logonsOfNobody")
  void anAnonymousOrBuiltInNameIsNoAccount(Sample sample) {
    assertThat(sample.read("account-to-server").skipped()).isEqualTo(Map.of("no_account", 1L));
  }

  static Stream<Sample> logonsOfAnn() {
    String ann = "'user':{'name':'ann','domain':'CORP.EXAMPLE'}";
    return Stream.of(
            logons("ann", "CORP"),
            logons("AzureAD\\\\ann@corp.example", ""),
            logons("ann@corp.example", "MicrosoftAccount"),
            List.of(
                ecs("'event':{'type':['protocol','authentication'],'outcome':'success'}," + ann),
                ecs("'network.protocol':'ntlm','event.outcome':'Success'," + ann),
                ecsLogon("'user.email':'ann@corp.example'"),
                ecsLogon("'user':{'name':'ann','domain':'AzureAD','email':'ann@corp.example'}"),
                ocsfLogon("'user':{'name':'Ann','email_addr':'ann@corp.example'}"),
                ecsLogon("'user':{'name':'ann','domain':'CORP','email':'ann@mail.example'}"),
                ecsLogon("'user.id':'1000','source.user':{'name':'ann','domain':'corp'}"),
                ecsLogon("'client.user.email':'ann@corp.example'"),
                ecsLogon("'user':{'name':'Ann Berg','email':'ann@corp.example'}"),
                ocsfLogon("'user':{'name':'Ann Berg','uid':'u7','email_addr':'ann@corp.example'}"),
                ocsfLogon("'actor.user.email_addr':'ann@corp.example'"),
                ocsf(3002, "'activity_id':1,'status':'Success'," + ann),
                windows(4769, "'TargetUserName':'ann@CORP.EXAMPLE','Status':'0x0'")))
        .flatMap(List::stream);
  }

  @ParameterizedTest
  @MethodSource("logonsOfAnn")
  void anAccountIsFoundWhereverTheRecordHasIt(Sample sample) {
    assertThat(pairs(sample.read())).containsExactly("account:ann@corp host:10.0.0.1");
  }

  @Test
  void anIdNamesAnAccountThatHasNoBetterName() {
    assertThat(pairs(ocsfLogon("'user.uid':'arn:aws:iam::7:user/ann'").read()))
        .containsExactly("account:arn:aws:iam::7:user/ann host:10.0.0.1");
    assertThat(pairs(ecsLogon("'user':{'name':'Ann Berg','id':'u7'}").read()))
        .containsExactly("account:u7 host:10.0.0.1");
    assertThat(
            pairs(ecsLogon("'user':{'name':'Ann Berg','id':'S-1-5-21-7','domain':'CORP'}").read()))
        .containsExactly("account:ann berg@corp host:10.0.0.1");
    assertThat(ecsLogon("'user.id':'1000'").read().skipped()).containsOnlyKeys("no_account");
  }

  @ParameterizedTest
  @ValueSource(strings = {"N/A", "Unknown", "null", "(empty)"})
  void aWordForNoValueIsNeitherADomainNorARealm(String word) {
    assertThat(pairs(ecs("'dns.question.name':'%s'".formatted(word)).read())).isEmpty();
    assertThat(pairs(ecs("'url.domain':'%s'".formatted(word)).read()))
        .containsExactly("host:10.0.0.1 host:10.0.0.2");
    String url = "'url':{'hostname':'%s','url_string':'https://a.example/'}".formatted(word);
    assertThat(pairs(ocsf(4002, url).read())).containsExactly("host:10.0.0.1 domain:a.example");
    assertThat(pairs(ecsLogon("'user':{'name':'ann','domain':'%s'}".formatted(word)).read()))
        .containsExactly("account:ann host:10.0.0.1");
  }

  @Test
  void aMachineKeepsItsAccountUnderTheIdOfSystem() {
    assertThat(pairs(ecsLogon("'user':{'name':'DC1$','id':'S-1-5-18'}").read()))
        .containsExactly("account:dc1$ host:10.0.0.1");
  }

  @Test
  void redHatsNamesOfLoopbackJoinNobody() {
    assertThat(pairs(ecs("'dns.question.name':'localhost6.localdomain6'").read())).isEmpty();
  }

  static Stream<Sample> failedLogons() {
    return Stream.of(
        ecs("'event':{'type':'authentication','outcome':'failure'},'user.name':'ann'"),
        ocsf(3002, "'activity_id':1,'status_id':2,'status':'Success','user.name':'ann'"),
        ocsf(3002, "'activity_id':1,'status':'Failure','user.name':'ann'"),
        windows(4625, "'TargetUserName':'ann'"),
        windows(4768, "'TargetUserName':'ann','Status':'0x6'"));
  }

  @ParameterizedTest
  @MethodSource("failedLogons")
  void aFailedLogonJoinsNobody(Sample sample) {
    assertThat(sample.read(ALL_EXTRAS).skipped()).isEqualTo(Map.of("failed_logon", 1L));
  }

  static Stream<Sample> namedServers() {
    String headers = "[{'table_size_update':0},{'value':'a.example:8443','name':':authority'}]";
    return Stream.of(
        zeek("dns_red", "'query':'a.example'"),
        zeek("ssl-outbound", "'server_name':'a.example'"),
        zeek("http2", "'host':'a.example'"),
        zeek("branch_dns", "'query':'a.example'"),
        suricata("http", "'http':{'request_headers':" + headers + "}"),
        suricata("http2", "'http2':{'request':{'headers':" + headers + "}}"),
        ecs("'zeek':{'ssl':{'server':{'name':'a.example'}}}"),
        ecs("'suricata.eve.tls.sni':'a.example'"),
        ecs("'network.protocol':'HTTPS','destination.domain':'a.example'"),
        ecs("'network.protocol':'quic','server.domain':'a.example'"),
        ecs("'http.request.method':'GET','destination.domain':'a.example'"),
        ecs("'tls.version':'1.3','destination.domain':'a.example'"),
        ecs("'url.original':'https://ann:secret@a.example:8443/x?to=b@c'"),
        ocsf(4001, "'app_name':'ssl','dst_endpoint.hostname':'a.example'"),
        ocsf(4001, "'url':{'hostname':'a.example'}"),
        ocsf(4002, "'http_request':{'url':{'url_string':'http://a.example/'}}"),
        ocsf(4002, "'http_request':{'http_headers':[{'name':'Host','value':'a.example'}]}"));
  }

  @ParameterizedTest
  @MethodSource("namedServers")
  void aServersNameIsFoundWhereverTheRecordHasIt(Sample sample) {
    assertThat(pairs(sample.read())).containsExactly("host:10.0.0.1 domain:a.example");
  }

  @ParameterizedTest
  @MethodSource("namedServers")
  void aNameAskedForOverLoopbackIsSeenAndJoinsNobody(Sample sample) {
    assertThat(pairs(sample.replacing("10.0.0.1", "::1").read("client-to-server")))
        .containsExactly("domain:a.example domain:a.example");
  }

  @ParameterizedTest
  @MethodSource("namedServers")
  void aNameOfLoopbackIsNoName(Sample sample) {
    for (String name : List.of("LocalHost.", "app.localhost", "1.0.0.127.in-addr.arpa")) {
      assertThat(sample.replacing("a.example", name).read("name-to-address").skipped())
          .isEqualTo(Map.of("no_name", 1L));
    }
  }

  @Test
  void domainsThatAResolverBlocksAreNotJoinedByItsAnswer() {
    Sample blocked = zeek("dns", "'query':'a.example','answers':['0.0.0.0','127.0.0.1','::']");

    assertThat(pairs(blocked.read(ALL_EXTRAS))).containsExactly("host:10.0.0.1 domain:a.example");
  }

  static Stream<Sample> twoHosts() {
    return Stream.of(
        zeek("conn_long", "'proto':'tcp'"),
        zeek("myconn", "'conn_state':'SF'"),
        suricata("flow", "'flow':{'start':'" + UPTIME + "'}"),
        suricata("alert", "'proto':'TCP'"),
        ocsf(4001, "'start_time':'" + UPTIME + "','dst_endpoint.hostname':'pc7'"),
        ecs("'event.start':'" + UPTIME + "'"),
        ocsf(4001, "'start_time':259200000"),
        ecs("'event.start':1500000000"),
        ecs("'event.kind':'alert'"),
        ecs(
            "'event.provider':'Microsoft-Windows-Sysmon','network.protocol':'https',"
                + "'destination.domain':'reverse.example'"),
        windows(3, "'DestinationIp':'10.0.0.2'").replacing("IpAddress", "SourceIp"));
  }

  @ParameterizedTest
  @MethodSource("twoHosts")
  void twoHostsAreJoinedAtATimeThatIsNotIn1970(Sample sample) {
    ParsedBody body = sample.read();

    assertThat(pairs(body)).containsExactly("host:10.0.0.1 host:10.0.0.2");
    assertThat(links(body)).extracting(Link::time).containsExactly(Instant.parse(THEN));
    assertThat(body.warnings()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("twoHosts")
  void aRecordWithNoLaterTimeThan1970GetsAWarning(Sample sample) {
    ParsedBody body = sample.replacing(THEN, UPTIME).read();

    assertThat(links(body)).extracting(Link::time).containsExactly(Instant.parse(UPTIME));
    assertThat(body.warnings()).singleElement().asString().contains("a cut by age will drop them");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.53", "::1", "0.0.0.0", "::"})
  void loopbackAtEitherEndJoinsNobody(String address) {
    for (String end : List.of("10.0.0.1", "10.0.0.2")) {
      assertThat(twoHosts().map(sample -> sample.replacing(end, address).read().skipped()))
          .containsOnly(Map.of("no_address", 1L));
    }
  }

  @ParameterizedTest
  @MethodSource("twoHosts")
  void everyAddressOfAListIsJoinedOnce(Sample sample) {
    Sample several = sample.replacing("'10.0.0.2'", "['10.0.0.2','10.0.0.3','10.0.0.2']");

    assertThat(pairs(several.read()))
        .containsExactly("host:10.0.0.1 host:10.0.0.2", "host:10.0.0.1 host:10.0.0.3");
  }

  @Test
  void listsAtBothEndsAreUnreadable() {
    String record =
        ecs("'event.kind':'alert'").text().replaceAll("'10.0.0.(.)'", "[$0,'10.9.9.$1']");

    assertThat(Bodies.refusal(Bodies.as(BodyFormat.ECS), Bodies.json(record)))
        .hasMessageContaining("both ends have several values");
  }

  /** One successful logon, as each format writes it. */
  private static List<Sample> logons(String user, String realm) {
    return Stream.of(
            zeek("kerberos", "'success':true,'client':'USER/REALM'")
                .replacing("/REALM", realm.isEmpty() ? "" : "/REALM"),
            zeek("ntlm", "'success':true,'username':'USER','domainname':'REALM'"),
            suricata(
                "smb",
                "'smb':{'status':'STATUS_SUCCESS','ntlmssp':{'user':'USER','domain':'REALM'}}"),
            suricata("krb5", "'krb5':{'msg_type':'KRB_AS_REP','cname':'USER','realm':'REALM'}"),
            ecsLogon("'user':{'name':'USER','domain':'REALM'}"),
            ocsfLogon("'user':{'name':'USER','domain':'REALM'}"),
            windows(4624, "'TargetUserName':'USER','TargetDomainName':'REALM'"))
        .map(sample -> sample.replacing("USER", user).replacing("REALM", realm))
        .toList();
  }

  private static Sample zeek(String path, String fields) {
    return new Sample(
        BodyFormat.ZEEK,
        "{'_path':'%s','ts':'%s','id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2',%s}"
            .formatted(path, THEN, fields));
  }

  private static Sample suricata(String kind, String fields) {
    return new Sample(
        BodyFormat.SURICATA,
        "{'event_type':'%s','timestamp':'%s','src_ip':'10.0.0.1','dest_ip':'10.0.0.2',%s}"
            .formatted(kind, THEN, fields));
  }

  private static Sample ocsf(int classUid, String fields) {
    return new Sample(
        BodyFormat.OCSF,
        "{'class_uid':%d,'time':'%s','src_endpoint.ip':'10.0.0.1','dst_endpoint.ip':'10.0.0.2',%s}"
            .formatted(classUid, THEN, fields));
  }

  private static Sample ocsfLogon(String fields) {
    return ocsf(3002, "'activity_id':1,'status_id':1," + fields);
  }

  private static Sample ecs(String fields) {
    return new Sample(
        BodyFormat.ECS,
        "{'@timestamp':'%s','source.ip':'10.0.0.1','destination.ip':'10.0.0.2',%s}"
            .formatted(THEN, fields));
  }

  private static Sample ecsLogon(String fields) {
    return ecs("'event':{'category':'authentication','outcome':'success'}," + fields);
  }

  private static Sample windows(int eventId, String data) {
    return new Sample(
        BodyFormat.ECS,
        "{'@timestamp':'%s','winlog':{'event_id':%d,'event_data':{'IpAddress':'10.0.0.1',%s}}}"
            .formatted(THEN, eventId, data));
  }
}
