package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static io.ringstream.ingest.format.Bodies.triples;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.ringstream.api.Link;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The samples are made up, in the vendors' layouts. They are also the fuzzer's seeds. */
class ShippedSourcesTest {
  private static final String HOSTS = "host:10.0.0.1 host:10.0.0.2 ";

  private static ParsedBody sample(BodyFormat format) throws IOException {
    String name =
        "FormatFuzzerInputs/" + format + (format.isText() ? "/events.log" : "/events.json");
    byte[] bytes = Resources.toByteArray(Resources.getResource(Bodies.class, name));
    ParsedBody body = read(Bodies.withColumns(as(format), "default"), bytes);
    assertThat(BodyFormat.recognise(bytes)).contains(format);
    assertThat(links(body))
        .extracting(Link::time)
        .containsOnly(Instant.parse("2026-01-01T00:00:00Z"));
    return body;
  }

  @Test
  void windows() throws IOException {
    ParsedBody body = sample(BodyFormat.WINDOWS);
    assertThat(triples(body))
        .containsExactly(
            "account:ann@mill host:pc1.mill.example logon",
            "account:ann@mill host:10.0.0.9 logon",
            "account:pc2$@mill host:pc1.mill.example machine-logon",
            "account:ann@mill host:10.0.0.8 logon",
            "host:pc1.mill.example host:10.0.0.2 tcp/445",
            "host:pc1.mill.example host:10.0.0.1 address",
            "host:10.0.0.3 host:10.0.0.1 udp/53",
            "host:pc1.mill.example domain:shop.example dns",
            "account:ann@mill host:pc2.mill.example logon");
    assertThat(body.skipped())
        .isEqualTo(
            Map.of(
                "no_account",
                2L,
                "failed_logon",
                2L,
                "blocked",
                1L,
                "same_entity",
                1L,
                "other_kind",
                1L));
  }

  @Test
  void okta() throws IOException {
    ParsedBody body = sample(BodyFormat.OKTA);
    assertThat(triples(body)).containsExactly("account:ann@mill host:192.0.2.1 logon");
    assertThat(body.skipped()).isEqualTo(Map.of("failed_logon", 1L, "other_kind", 1L));
  }

  @Test
  void entra() throws IOException {
    ParsedBody body = sample(BodyFormat.ENTRA);
    assertThat(pairs(body))
        .containsExactly("account:ann@mill host:192.0.2.1", "account:ann@mill host:192.0.2.3");
    assertThat(body.skipped()).isEqualTo(Map.of("failed_logon", 1L, "other_kind", 1L));
  }

  @Test
  void cloudTrail() throws IOException {
    ParsedBody body = sample(BodyFormat.CLOUDTRAIL);
    String ann = "account:arn:aws:iam::1:user/ann ";
    assertThat(triples(body))
        .containsExactly(
            ann + "host:192.0.2.1 logon",
            ann + "account:arn:aws:sts::1:assumed-role/ops/ann assume-role",
            ann + "host:192.0.2.1 api-call");
    assertThat(body.skipped())
        .isEqualTo(Map.of("failed_logon", 1L, "blocked", 1L, "no_address", 1L));
  }

  @Test
  void vpcFlows() throws IOException {
    ParsedBody body = sample(BodyFormat.VPCFLOW);
    assertThat(triples(body))
        .containsExactly(HOSTS + "tcp/22", "host:10.0.0.5 host:192.0.2.1 icmp");
    assertThat(body.skipped()).isEqualTo(Map.of("blocked", 1L, "no_address", 1L));
  }

  @Test
  void cef() throws IOException {
    ParsedBody body = sample(BodyFormat.CEF);
    assertThat(triples(body))
        .containsExactly(
            HOSTS + "tcp/22",
            "host:10.0.0.1 domain:shop.example http",
            "account:nina@mill host:192.0.2.1 logon");
    assertThat(body.skipped()).isEqualTo(Map.of("blocked", 1L, "failed_logon", 1L));
  }

  @Test
  void anOuterObjectMayBeLargerThanARecordAndABareRecordAfterItIsRead() {
    String record =
        "{'eventName':'Get','eventTime':1767225600,'sourceIPAddress':'192.0.2.1','userIdentity':{'arn':'arn:a'}}";
    ParsedBody body =
        read(
            as(BodyFormat.CLOUDTRAIL),
            json("\ufeff{'Records':[" + (record + ",").repeat(20_000) + record + "]}\n" + record));
    assertThat(body.links()).isEqualTo(20_002);
    assertThat(body.skipped()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2026-04-01 12:00:00, 2026-04-01T10:00:00Z",
    "Jan 02 2026 12:00:00.250 MEZ, 2026-01-02T11:00:00.250Z",
    "Dec 31 12:00:00, 2025-12-31T11:00:00Z"
  })
  void aTimeWithoutASureZoneNeedsOneStated(String time, Instant inOslo) {
    String line = "CEF:0|a|b|1|1|x|1|src=10.0.0.1 dst=10.0.0.2 rt=" + time;
    ParseOptions stated =
        as(BodyFormat.CEF).with(new Declarations(Map.of("time_zone", "Europe/Oslo")));
    assertThat(refusal(as(BodyFormat.CEF), line)).hasMessageContaining("--time-zone");
    assertThat(links(read(stated, line))).extracting(Link::time).containsExactly(inOslo);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      '_path':'rdp','result':'encrypted','cert_count':0 | rdp
      'result':'SSL_NOT_ALLOWED_BY_SERVER','cert_count':0 | failed:rdp
      'auth_attempts':1,'auth_success':true | ssh
      '_path':'ssh','auth_success':false | failed:ssh
      '_path':'smb_files' | smb
      'share_type':'DISK' | smb
      '@stream':'dce_rpc' | dce-rpc
      """)
  void zeeksRemoteAccessLogsGiveLinks(String fields, String kind) {
    String record =
        json("{'ts':1767225600,'id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2'," + fields + "}");
    assertThat(triples(read(as(BodyFormat.ZEEK, "failed-logons"), record)))
        .containsExactly(HOSTS + kind);
    assertThat(read(as(BodyFormat.ZEEK), record).links())
        .isEqualTo(kind.startsWith("failed") ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ecs | '@timestamp':1767225600,'source.ip':'10.0.0.1','destination.ip':'10.0.0.2','event.type':['connection','denied']
      ecs | '@timestamp':1767225600,'source.ip':'10.0.0.1','destination.ip':'10.0.0.2','event.action':'Drop'
      ocsf | 'time':1767225600,'class_uid':4001,'src_endpoint.ip':'10.0.0.1','dst_endpoint.ip':'10.0.0.2','action_id':2
      suricata | 'timestamp':1767225600,'event_type':'flow','src_ip':'10.0.0.1','dest_ip':'10.0.0.2','flow':{'action':'drop'}
      """)
  void aBlockedConnectionGivesALinkOnlyOnRequest(String name, String fields) {
    BodyFormat format = BodyFormat.find(name).orElseThrow();
    String record = json("{" + fields + "}");
    assertThat(read(as(format), record).skipped()).isEqualTo(Map.of("blocked", 1L));
    assertThat(triples(read(as(format, "blocked"), record)))
        .containsExactly(HOSTS + "blocked:connection");
  }
}
