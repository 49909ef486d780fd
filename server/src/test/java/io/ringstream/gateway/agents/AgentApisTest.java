package io.ringstream.gateway.agents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.FakeIngestFiles;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunks;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AgentApisTest extends GatewayFixture {
  private static final String SENSOR = FakeCluster.SECRETS.get(Token.Role.SENSOR);
  private static final String ZEEK =
      "{'ts':1767225600.25,'_path':'ssh','id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2'}";
  private static final String CEF = "CEF:0|a|b|1|1|x|1|src=10.0.0.1 dst=10.0.0.3 rt=1767225600000";
  private static final String LOCAL_CEF = CEF.replace("1767225600000", "Jan 01 2026 00:00:00");
  private static final String FLOW_ROW =
      "2 1 eni-1 10.0.0.1 10.0.0.2 5000 22 6 9 9 1767225600 1767225660 ACCEPT OK";
  private static final String ZEEK_ROW = "1767225600.0\\t10.0.0.53\\t10.0.0.1\\ta.example";
  private static final String ONE_DOCUMENT = "{'index':{}}\n" + ZEEK + "\n";
  private static final String ONE_EVENT = "{'event':" + ZEEK + "}";

  @BeforeEach
  void open() {
    start();
  }

  @Test
  void eachItemOfABulkRequestGetsItsOwnResult() throws IOException {
    Response reply =
        bulk(
            "POST /zeek/_bulk?filter_path=items&tag=t",
            String.join(
                "\n",
                "{'create':{}}",
                ZEEK,
                "{'create':{}}",
                "{'ts':1767225600,'cut",
                "{'index':{'_index':'vpn-2026.01.01'}}",
                "{'a':'x','b':'y'}",
                "{'delete':{'_id':'1'}}",
                "{'index':{'_index':'filebeat-9'}}",
                "{'agent':{'type':'filebeat'},'message':'" + CEF + "'}",
                "{'index':{'_index':'other'}}",
                "{'what':1}",
                "{'index':{}}",
                "{'no':'ts'}"));

    assertThat(reply.json().path("errors").asBoolean()).isTrue();
    assertThat(reply.json().findValuesAsText("status"))
        .containsExactly("201", "400", "201", "400", "201", "400", "400");
    assertThat(reply.json().at("/items/1/create/error/reason").asText()).contains("cut short");
    assertThat(saved())
        .extracting(Link::dst)
        .containsExactly("host:10.0.0.2", "y", "host:10.0.0.3");
    assertThat(saved()).extracting(Link::tags).containsOnly(List.of("t"));
  }

  @Test
  void aMalformedActionRefusesTheWholeRequest() throws IOException {
    assertThat(bulk("PUT /_bulk", ONE_DOCUMENT + ZEEK).status()).isEqualTo(400);
    assertThat(bulk("PUT /_bulk?format=nothing", ONE_DOCUMENT).status()).isEqualTo(400);
    assertThat(saved()).isEmpty();
  }

  @Test
  void theHandshakeNamesAVersionAndALicense() throws IOException {
    Response root = bulk("GET /", "");

    assertThat(root.json().at("/version/number").asText()).startsWith("8.");
    assertThat(root.headers()).containsEntry("X-Elastic-Product", "Elasticsearch");
    assertThat(bulk("GET /_license?human=false", "").json().at("/license/status").asText())
        .isEqualTo("active");
    assertThat(bulk("GET /_ilm/policy/winlogbeat", "").status()).isEqualTo(200);
  }

  @Test
  void noPipelineExistsOrCanBeStored() throws IOException {
    String event = "{'@timestamp':1767225600,'source.ip':'10.0.0.1','destination.ip':'10.0.0.2'}";

    assertThat(bulk("GET /_ingest/pipeline/zeek", "").status()).isEqualTo(404);
    assertThat(bulk("PUT /_ingest/pipeline/zeek", "{}").status()).isEqualTo(400);
    assertThat(bulk("POST /_bulk?pipeline=zeek", "{'index':{}}\n" + event).json().toString())
        .contains("ingest pipeline");
    assertThat(saved()).isEmpty();
  }

  @Test
  void theIndexOfAPathOrOfAnEventNamesAMapping() throws IOException {
    bulk("POST /vpn-2026.01.01/_bulk", "{'index':{}}\n{'a':'x','b':'y'}");
    collect("", "{'index':'vpn','event':{'a':'x','b':'z'}}");

    assertThat(saved()).extracting(Link::dst).containsExactly("y", "z");
  }

  @Test
  void onlyARequestWithTheSameIdsAndLinksIsARetry() throws IOException {
    String first = "{'create':{'_id':'1'}}\n{'src':'a','dst':'b'}\n";
    bulk("POST /_bulk", first);
    cluster.clockAheadMillis += 1500;
    bulk("POST /_bulk", "{'create':{'_id':'1'}}\n{'dst':'b','src':'a'}\n");
    bulk("POST /_bulk", first.replace("'1'", "'2'"));
    bulk("POST /_bulk", first.replace("'b'", "'c'"));
    bulk("POST /_bulk?tag=t", first);
    bulk("POST /other/_bulk", first);
    bulk("POST /_bulk", first + ONE_DOCUMENT);

    var origins = cluster.batches.stream().map(Batch::origin).toList();
    assertThat(origins.get(1)).isEqualTo(origins.getFirst());
    assertThat(origins.subList(1, 6)).doesNotContainNull().doesNotHaveDuplicates();
    assertThat(origins.get(6)).isNull();
  }

  @Test
  void aRequestWithIdsIsSavedEvenIfItsTokenMayHaveNoMoreProducers() throws IOException {
    cluster.duringSave =
        () ->
            cluster.gate =
                cluster.batches.size() == 1
                    ? CompletableFuture.failedFuture(new Refusal(Code.TOO_MANY_PRODUCERS, "Full."))
                    : CompletableFuture.completedFuture(null);

    assertThat(bulk("POST /_bulk", "{'create':{'_id':'1'}}\n" + ZEEK).status()).isEqualTo(200);
    assertThat(cluster.batches).map(Batch::origin).last().isNull();
  }

  @Test
  @ExpectedToFail(value = "The ids of documents are not stored", withExceptions = KnownBug.class)
  void aDocumentThatIsSentAgainWithItsIdCountsOnce() throws IOException {
    String first = "{'create':{'_id':'1'}}\n" + ZEEK + "\n";
    bulk("POST /_bulk", first + first.replace("'1'", "'2'"));
    bulk("POST /_bulk", first);

    KnownBug.showsAs(AssertionError.class, () -> assertThat(saved()).hasSize(2));
  }

  @Test
  void theCollectorTakesObjectsTextsAndRawBodies() throws IOException {
    Response reply = collect("/event", ONE_EVENT + "{'event':'" + CEF + "\\n','sourcetype':'cef'}");
    collect("/raw?channel=1&sourcetype=vpn", "{'a':'x','b':'y'}");

    assertThat(reply.json()).hasToString("{\"text\":\"Success\",\"code\":0}");
    assertThat(saved())
        .extracting(Link::dst)
        .containsExactly("host:10.0.0.2", "host:10.0.0.3", "y");
    assertThat(saved().getFirst().time()).isEqualTo("2026-01-01T00:00:00.250Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"``|5", "GOOD{'event':|6", "GOOD{}|12", "{'event':''}|13"})
  void theCollectorRefusesWithSplunksCodes(String body, int code) throws IOException {
    Response reply = collect("", body.replace("GOOD", ONE_EVENT));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().path("code").asInt()).isEqualTo(code);
    assertThat(saved()).isEmpty();
  }

  @Test
  void whatIsNotSavedGetsAStatusThatAgentsRetry() throws IOException {
    cluster.gate = CompletableFuture.failedFuture(new Refusal(Code.BACKPRESSURE, "Not now."));

    assertThat(bulk("POST /_bulk", ONE_DOCUMENT).status()).isEqualTo(429);
    assertThat(collect("", ONE_EVENT).status()).isEqualTo(503);
  }

  @Test
  void aRecordThatLacksAFactIsNeverAcknowledged() throws IOException {
    for (String record : List.of(LOCAL_CEF, FLOW_ROW, ZEEK_ROW)) {
      String format =
          record.equals(LOCAL_CEF) ? "cef" : record.equals(FLOW_ROW) ? "vpcflow" : "zeek";
      String plain = record.replace("\\t", "\t");
      String event = "{'sourcetype':'" + format + "','event':'" + record + "'}";

      assertThat(collect("", ONE_EVENT + event).status()).as(format).isEqualTo(503);
      assertThat(collect("/raw?sourcetype=" + format, plain).status()).isEqualTo(503);
      Response reply =
          call(
              "POST /v1/links?on_error=skip&format=" + format,
              plain,
              "Authorization: Bearer " + SENSOR);
      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.json().path("detail").asText()).contains("ringstream token state sensor");
    }
    assertThat(saved()).isEmpty();
  }

  @Test
  void anEventOfAnUnknownFormatWaitsAndItsRetrySavesEachEventOnce() throws IOException {
    String events = ONE_EVENT + "{'event':{'a':'x','b':'y'}}";

    Response refused = collect("", events);
    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.json().path("text").asText()).contains("state sensor --default-format");
    assertThat(collect("", ONE_EVENT + "{'event':'sshd: hello'}").status()).isEqualTo(503);
    assertThat(collect("?default_format=misspelled", events).status()).isEqualTo(503);
    String documents = ONE_DOCUMENT + "{'index':{}}\n{'a':'x','b':'y'}";
    assertThat(call("POST /_bulk", documents, basic(SENSOR), "User-Agent: Fluent-Bit").status())
        .isEqualTo(503);
    assertThat(saved()).isEmpty();

    assertThat(collect("?default_format=vpn", events).status()).isEqualTo(200);
    assertThat(saved()).extracting(Link::dst).containsExactly("host:10.0.0.2", "y");
  }

  @Test
  void anEventThatIsBrokenOrToBeSkippedBlocksNoQueue() throws IOException {
    for (String broken : List.of("{\\'a\\':\\'cut", "\\u0000\\u0001")) {
      assertThat(collect("", ONE_EVENT + "{'event':'" + broken + "'}").status()).isEqualTo(200);
    }
    assertThat(collect("?default_format=skip", ONE_EVENT + "{'event':'hello'}").status())
        .isEqualTo(200);
    assertThat(saved()).hasSize(3);
  }

  @Test
  void aProgramThatNumbersItsBatchesIsToldOfAMissingFactAtOnce() throws IOException {
    Response reply =
        call(
            "POST /v1/links?format=cef",
            LOCAL_CEF,
            "Authorization: Bearer " + SENSOR,
            AdmittedRequest.PRODUCER + ": p",
            AdmittedRequest.SEQUENCE + ": 1");

    assertThat(reply.status()).isEqualTo(422);
    assertThat(reply.json().path("missing").asText()).isEqualTo("time_zone");
  }

  @Test
  void aBulkRequestHoldsOnlyTheItemsThatLackAFact() throws IOException {
    String body =
        ONE_DOCUMENT
            + document("cef", LOCAL_CEF)
            + document("vpcflow", FLOW_ROW)
            + document("zeek", ZEEK_ROW)
            + document("zeek", "noise");

    assertThat(bulk("POST /_bulk", body).json().findValuesAsText("status"))
        .containsExactly("201", "429", "429", "429", "400");
    assertThat(saved()).hasSize(1);
    assertThat(
            bulk("POST /_bulk?time_zone=UTC&columns=default%3Bts,id.resp_h,id.orig_h,query", body)
                .json()
                .findValuesAsText("status"))
        .containsExactly("201", "201", "201", "201", "400");
    assertThat(saved()).extracting(Link::src).hasSize(5).containsOnly("host:10.0.0.1");
    assertThat(
            bulk("POST /_bulk?time_zone=UTC&columns=skip", body).json().findValuesAsText("status"))
        .containsExactly("201", "201", "400", "400", "400");
  }

  @Test
  void aBulkRequestIsHeldWholeIfItsRetryWouldRepeatLinksOrLoseItems() throws IOException {
    String body = ONE_DOCUMENT + document("cef", LOCAL_CEF);
    for (String agent :
        List.of("Fluent-Bit", "Vector/0.56.0", "syslog-ng 3.38.1/libcurl 7.88.1", "new")) {
      assertThat(call("POST /_bulk", body, basic(SENSOR), "User-Agent: " + agent).status())
          .isEqualTo(503);
    }
    assertThat(bulk("POST /_bulk", document("cef", CEF + "\\n" + LOCAL_CEF)).status())
        .isEqualTo(503);
    String afterHeader =
        document("vpcflow", "srcaddr dstaddr start")
            + document("vpcflow", "10.0.0.1 10.0.0.2 2026-01-01T00:00:00");
    assertThat(bulk("POST /_bulk", afterHeader).status()).isEqualTo(503);
    assertThat(saved()).isEmpty();
  }

  @Test
  void aBrokenRecordDoesNotMakeFluentBitRepeatItsRequest() throws IOException {
    Response reply =
        call(
            "POST /_bulk",
            ONE_DOCUMENT + document("zeek", "noise"),
            basic(SENSOR),
            "User-Agent: Fluent-Bit");

    assertThat(reply.json().path("errors").asBoolean()).isFalse();
    assertThat(saved()).hasSize(1);
  }

  @Test
  void theStatusSaysWhatAnAgentIsNotTold() throws IOException {
    List<String> warnings = ((FakeIngestFiles) cluster.ingestFiles()).warnings;
    String body = ONE_DOCUMENT + document("zeek", "noise");

    bulk("POST /_bulk", body);
    assertThat(warnings).isEmpty();

    call("POST /_bulk", body, basic(SENSOR));
    collect("", ONE_EVENT + "{'sourcetype':'zeek','event':'noise'}");
    assertThat(warnings).hasSize(2).allMatch(it -> it.contains("could not be read"));

    collect("", "{'event':{'src':'a','dst':'b','time':'2999-01-01T00:00:00Z'}}");
    assertThat(warnings.getLast()).contains("in the future");
    collect("", "{'no':'event'}");
    assertThat(warnings.getLast()).contains("was refused");
  }

  @Test
  void rsyslogKeepsABatchWhoseTokenIsRefused() {
    var rsyslog = new RsyslogDialect(Dialect.NATIVE);
    for (Code code : List.of(Code.FORBIDDEN, Code.UNAUTHENTICATED, Code.INVALID_REQUEST)) {
      var refusal = new Refusal(code, "No.");
      assertThat(rsyslog.refusal(refusal))
          .usingRecursiveComparison()
          .isEqualTo(HttpReply.problem(refusal).cutShort());
    }
  }

  @Test
  void anOfficialLibraryIsHeldBackItemByItem() throws IOException {
    cluster.gate = CompletableFuture.failedFuture(new Refusal(Code.BACKPRESSURE, "Not now."));
    String agent = "User-Agent: elasticsearch-js/8.19.2";
    Response parsed = call("POST /_bulk", ONE_DOCUMENT.repeat(3), basic(SENSOR), agent);

    assertThat(parsed.status()).isEqualTo(200);
    assertThat(parsed.json().path("errors").asBoolean()).isTrue();
    assertThat(parsed.json().findValuesAsText("status")).containsExactly("429", "429", "429");
    assertThat(
            call(
                    "POST /_bulk",
                    "{'delete':{}}\n{'delete':{}}\n" + ONE_DOCUMENT,
                    basic(SENSOR),
                    agent)
                .status())
        .isEqualTo(429);
  }

  @Test
  void dockersDriverMayCheckTheCollectorFirst() throws IOException {
    assertThat(call("OPTIONS /services/collector/event/1.0", "").status()).isEqualTo(200);
  }

  @Test
  void onlyATokenThatMaySendIsLetInAndNeverFromAWebPage() throws IOException {
    String viewer = basic(FakeCluster.SECRETS.get(Token.Role.VIEWER));
    for (String target : List.of("POST /_bulk", "POST /services/collector")) {
      assertThat(call(target, "").status()).isEqualTo(401);
      assertThat(call(target, "", "Authorization: Basic ?").status()).isEqualTo(401);
      assertThat(call(target, "", viewer).status()).isEqualTo(403);
      assertThat(call(target, "", basic(SENSOR), "Origin: null").status()).isEqualTo(404);
    }
    assertThat(call("POST /v1/links", LINK, basic(SENSOR)).status()).isEqualTo(401);
    assertThat(cluster.batches).isEmpty();
  }

  private List<Link> saved() {
    return cluster.batches.stream()
        .flatMap(batch -> batch.chunks().stream())
        .flatMap(chunk -> Chunks.linksOf(chunk).stream())
        .toList();
  }

  private static String document(String index, String line) {
    return "{'index':{'_index':'" + index + "'}}\n{'message':'" + line + "'}\n";
  }

  private Response bulk(String target, String body) throws IOException {
    return call(target, body, basic(SENSOR), "User-Agent: Elastic-filebeat/9.1.0");
  }

  private Response collect(String path, String body) throws IOException {
    return call("POST /services/collector" + path, body, "Authorization: Splunk " + SENSOR);
  }

  private Response call(String target, String body, String... headers) throws IOException {
    return connect().bearing(null).call(target, body.replace('\'', '"'), headers);
  }

  private static String basic(String secret) {
    return "Authorization: Basic "
        + Base64.getEncoder().encodeToString(("any:" + secret).getBytes(UTF_8));
  }
}
