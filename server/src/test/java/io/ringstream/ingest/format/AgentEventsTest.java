package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgentEventsTest {
  private static final String TIME = "2026-01-01T00:00:00Z";
  private static final String PAIR = "host:10.0.0.1 host:10.0.0.2";
  private static final String CEF = "CEF:0|a|b|1|1|x|1|rt=1767225600000 src=10.0.0.1 dst=10.0.0.2";
  private static final String FLOW =
      "2 1 eni-1 10.0.0.1 10.0.0.2 5000 22 6 9 9 1767225600 1767225660 ACCEPT OK";
  private static final String CONN =
      tabs("1767225600.0 Cabc 10.0.0.1 5000 10.0.0.2 80 tcp - 0.1 5 6 SF T F 0 S 1 2 3 4 -");
  private static final String EVE =
      json(
          "{'timestamp':'"
              + TIME
              + "','event_type':'flow','src_ip':'10.0.0.1','dest_ip':'10.0.0.2'}");
  private static final Map<String, String> LINES =
      Map.of("cef", CEF, "vpcflow", FLOW, "zeek", CONN, "suricata", EVE);
  private static final BodyFormat OWN =
      BodyFormat.mapped("own", () -> "{rules: [{links: [{src: r.a, dst: r.b}]}]}");

  @ParameterizedTest
  @ValueSource(strings = {"message", "log", "MESSAGE", "event.original"})
  void aWrapperIsOpenedWhetherOrNotItsFormatIsNamed(String field) {
    LINES.forEach(
        (format, line) -> {
          String wrapper = text(Map.of("@timestamp", TIME, field, line));
          for (String name : List.of(format + "-2026", "syslog", "ecs-logstash-2026.01.01")) {
            assertThat(pairs(bulk(name, wrapper))).as(name + wrapper).containsExactly(PAIR);
            assertThat(
                    pairs(collect(json("{'sourcetype':'" + name + "','event':") + wrapper + "}")))
                .containsExactly(PAIR);
          }
        });
  }

  @Test
  void aStoredMappingReadsWhicheverHasItsFields() {
    String wrapper = text(Map.of("log", json("{'a':'x','b':'y'}")));
    String record = text(Map.of("a", "v", "b", "w", "message", json("{'c':1}")));

    assertThat(pairs(bulk("own", wrapper, record))).containsExactly("x y", "v w");
  }

  @Test
  void whatNoFormatRecognisesIsUnreadable() {
    ParsedBody body =
        bulk(
            "syslog",
            inFile("a", "sshd: hello"),
            inFile("a", EVE.substring(0, 20)),
            json("{'@timestamp':'" + TIME + "','json':") + EVE + "}",
            json("{'src':'10.0.0.1','dst':'10.0.0.2','action':'deny'}"),
            json("{'src':'pc1','dst':'pc2','cefVersion':'0'}"));

    assertThat(body.links()).isZero();
    assertThat(body.skipped()).isEqualTo(Map.of("unreadable", 5L));
  }

  @Test
  void aRecordWithAMessageOfItsOwnIsNoWrapper() {
    ParsedBody body =
        bulk(
            "logs",
            text(
                Map.of(
                    "@timestamp",
                    TIME,
                    "source.ip",
                    "10.0.0.3",
                    "destination.ip",
                    "10.0.0.4",
                    "message",
                    CEF)),
            text(Map.of("src", "account:a", "dst", "host:10.0.0.5", "message", EVE)),
            text(Map.of("@timestamp", TIME, "event.category", "file", "message", "Saved.")));

    assertThat(pairs(body))
        .containsExactly("host:10.0.0.3 host:10.0.0.4", "account:a host:10.0.0.5");
    assertThat(body.skipped()).isEqualTo(Map.of("other_kind", 1L));
  }

  @Test
  void aModulesDocumentIsReadOnlyByItsOriginalLine() {
    String module =
        json(
            "{'@timestamp':1777777777,'agent':{'type':'filebeat'},'event.module':'m','source.ip':'10.0.0.8','destination.ip':'10.0.0.9'");

    ParsedBody body =
        bulk("filebeat", module + "}", module + ",\"event.original\":" + text(EVE) + "}");

    assertThat(pairs(body)).containsExactly(PAIR);
    assertThat(body.firstProblems()).singleElement().asString().contains("ingest pipeline");
  }

  @Test
  void aPlainBodyHasItsWrappersOpenedOrRefused() {
    String wrapper = inFile("a", CEF);

    assertThat(pairs(read(as(BodyFormat.CEF), "[" + wrapper + "," + wrapper + "]\n" + CEF)))
        .containsExactly(PAIR, PAIR, PAIR);
    assertThat(refusal(as(BodyFormat.CEF), wrapper.substring(2)).detail()).contains("broken JSON");
    assertThat(refusal(as(BodyFormat.ECS), wrapper).detail()).contains("wrapper");
  }

  @Test
  void eachLineOfAnEventIsARecordAndItsFaultIsThatEvents() {
    LINES.forEach(
        (format, line) -> {
          ParsedBody body =
              bulk(format, inFile("a", line), inFile("a", line + "\nnoise here\n" + line));

          assertThat(pairs(body)).containsExactly(PAIR, PAIR, PAIR);
          assertThat(body.firstProblems()).singleElement().matches(it -> it.line() == 2);
        });
  }

  @Test
  void anOddEnvelopeCostsNoRecord() {
    String link = "'event':{'src':'host:10.0.0.1','dst':'host:10.0.0.2','note':'\\ud83d'}}";
    ParsedBody body =
        collect(
            json(
                "{'time':0,"
                    + link
                    + "{'time':'noon',"
                    + link
                    + "{'index':'zeek','event':"
                    + EVE
                    + "}"
                    + "{'event':'"
                    + CEF.replace("rt=", "msg=a\\nb rt=")
                    + "'}"
                    + "{'event':[{'@timestamp':1767225600,'source.ip':'10.0.0.1','destination.ip':'10.0.0.2'}]}"));

    assertThat(pairs(body)).hasSize(5).containsOnly(PAIR);
    assertThat(Bodies.links(body).getFirst().time()).isEqualTo(Bodies.NOW);
  }

  @Test
  void packetbeatsPipelineAndAShippersStampCostNoRecord() {
    String body =
        json(
            """
            {'index':{}}
            {'@timestamp':1767225600,'agent.type':'packetbeat','source.ip':'10.0.0.1','destination.ip':'10.0.0.2'}
            {'index':{}}
            {'@timestamp':1767225600,'src':'10.0.0.3','dst':'10.0.0.4'}
            """);

    assertThat(pairs(read(new BulkBody(BodyFormat::find, "", "geoip-info"), body.getBytes(UTF_8))))
        .containsExactly(PAIR, "10.0.0.3 10.0.0.4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"user.target.name", "source.user.name", "client.user.email", "user.id"})
  void aWholeLogonIsNotReplacedByItsOriginal(String field) {
    var logon =
        new HashMap<>(
            Map.of(
                "@timestamp",
                TIME,
                "event.category",
                "authentication",
                "event.outcome",
                "success",
                "source.ip",
                "203.0.113.1",
                field,
                "ann"));
    List<String> links = pairs(bulk("vpn", text(logon)));
    logon.put("event.original", json("{'ts':1767225600,'who':'ann'}"));

    assertThat(pairs(bulk("vpn", text(logon)))).hasSize(1).isEqualTo(links);
  }

  @Test
  void aMappingReadsWhatFilebeatHasDecodedIntoATarget() {
    var mapping =
        BodyFormat.mapped("vpn", () -> "{rules: [{links: [{src: r.vpn.a, dst: r.vpn.b}]}]}");
    Map<String, String> line = Map.of("a", "x", "b", "y");
    String document = text(Map.of("agent.type", "filebeat", "message", text(line), "vpn", line));
    byte[] body = ("{\"index\":{}}\n" + document + "\n").getBytes(UTF_8);

    assertThat(pairs(read(new BulkBody(_ -> Optional.of(mapping), "vpn", ""), body)))
        .containsExactly("x y");
    assertThat(pairs(bulk("own", document))).containsExactly("x y");
  }

  @Test
  void cefRecordsWithNothingBetweenThemAreNotMixed() {
    assertThat(refusal(as(BodyFormat.CEF), CEF + " msg=ok" + CEF).detail()).contains("several");
    assertThat(pairs(read(as(BodyFormat.CEF), CEF + " msg=" + CEF.replace("=", "\\="))))
        .containsExactly(PAIR);
  }

  @Test
  void aHeaderHoldsThroughTheRequestForItsOwnFileOnly() {
    var documents = new ArrayList<String>();
    documents.add(inFile("flows", "dstaddr srcaddr start"));
    documents.add(inFile("ssh", tabs("#path ssh")));
    documents.add(inFile("ssh", tabs("#fields ts id.resp_h id.orig_h")));
    documents.add(inFile("conn", CONN));
    documents.add(inFile("conn", tabs("#close 2026-01-01")));
    documents.add(inFile("ssh", tabs("1767225600 10.0.0.2 10.0.0.1")));
    documents.add(inFile("flows", CEF));
    documents.addAll(Collections.nCopies(10_000, inFile("flows", "10.0.0.2 10.0.0.1 1767225600")));

    ParsedBody body = bulk("filebeat", documents.toArray(String[]::new));

    assertThat(body.skipped()).isEmpty();
    assertThat(pairs(body)).hasSize(10_003).containsOnly(PAIR);
  }

  @Test
  void aFlowRowWithColumnsThatNoHeaderNamesIsRefused() {
    ParseOptions reading = Bodies.withColumns(as(BodyFormat.VPCFLOW), "default");
    assertThat(refusal(reading, FLOW + " 10.1.0.1 10.2.0.1").detail()).contains("--columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'body':{'text':LINE}}",
        "{'body':LINE}",
        "{'Body':LINE}",
        "{'line':LINE,'source':'stdout','tag':'0a1b'}",
        "{'body':{'structured':OBJECT}}",
        "{'Body':OBJECT}",
        "{'line':OBJECT,'source':'stdout'}",
        "{'message':OBJECT,'severity':'info'}"
      })
  void theWrappersOfOpenTelemetryDockerAndSplunksLoggerAreOpened(String shape) {
    String ecs =
        json(
            "{'@timestamp':1767225600,'source':{'ip':'10.0.0.1'},'destination':{'ip':'10.0.0.2'}}");
    String own = json("{'a':'host:10.0.0.1','b':'host:10.0.0.2'}");
    for (List<String> named :
        List.of(
            List.of("suricata", EVE),
            List.of("logs", EVE),
            List.of("ecs", ecs),
            List.of("logs", ecs),
            List.of("own", own))) {
      String wrapper =
          json("{'@timestamp':'1769990400000.0'," + shape.substring(1))
              .replace("LINE", text(named.getLast()))
              .replace("OBJECT", named.getLast());

      assertThat(pairs(bulk(named.getFirst(), wrapper))).as(named + wrapper).containsExactly(PAIR);
    }
  }

  @Test
  void anUnknownWrapperIsNoEventOfEcsEvenIfItsIndexSaysSo() {
    ParsedBody body = bulk("ecs", json("{'@timestamp':'" + TIME + "','payload':") + EVE + "}");

    assertThat(body.skipped()).isEqualTo(Map.of("unreadable", 1L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'eventSource':'ec2.amazonaws.com','eventName':'DescribeInstances','sourceIPAddress':'203.0.113.7','userIdentity':{'arn':'arn:aws:iam::1:user/ann'}",
        "'eventType':'user.session.start','outcome':{'result':'SUCCESS'},'actor':{'type':'User','alternateId':'ann@corp.example'},'client':{'ipAddress':'203.0.113.7'}",
        "'appId':'1','userPrincipalName':'ann@corp.example','ipAddress':'203.0.113.7','status':{'errorCode':0}"
      })
  void aRecordWhoseTimeAShipperHasMovedKeepsItsFormatAndItsTime(String fields) {
    ParsedBody body =
        bulk("logstash", json("{'@version':'1','@timestamp':'" + TIME + "'," + fields + "}"));

    assertThat(Bodies.links(body))
        .singleElement()
        .satisfies(
            link -> {
              assertThat(link.dst()).isEqualTo("host:203.0.113.7");
              assertThat(link.time()).isEqualTo(TIME);
            });
  }

  private static String inFile(String path, String line) {
    return text(
        Map.of("@timestamp", TIME, "log", Map.of("file", Map.of("path", path)), "message", line));
  }

  private static ParsedBody bulk(String index, String... documents) {
    String body = Stream.of(documents).map(it -> "{\"index\":{}}\n" + it + "\n").collect(joining());
    var request = new BulkBody(AgentEventsTest::format, index, "");
    request.holdByItem();
    return read(request, body.getBytes(UTF_8));
  }

  private static ParsedBody collect(String events) {
    return read(new CollectorBody(AgentEventsTest::format, ""), events.getBytes(UTF_8));
  }

  private static Optional<BodyFormat> format(String name) {
    return name.equals("own") ? Optional.of(OWN) : BodyFormat.find(name);
  }

  private static String text(Object value) {
    return Json.MAPPER.valueToTree(value).toString();
  }

  private static String tabs(String words) {
    return words.replace(' ', '\t');
  }
}
