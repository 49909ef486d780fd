package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.KnownBug;
import io.ringstream.api.Json;
import java.io.ByteArrayInputStream;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A record counts as having no link only if its format and kind are known, and an end is absent.
 */
class NoSilentDropsTest {
  private static final String PAIR = "host:10.0.0.1 host:10.0.0.2";
  private static final String CEF = "CEF:0|a|b|1|1|x|1|rt=1767225600000 ";
  private static final String ENDS = "ts,uid,id.orig_h,id.orig_p,id.resp_h,id.resp_p";
  private static final String ROW = "1767225600.0 Cabc 10.0.0.1 5000 10.0.0.2 80 ";
  private static final String CONN = tabs(ROW + "tcp - 0.1 5 6 SF T F 0 S 1 2 3 4 -");
  private static final String FLOW =
      "2 1 eni-1 10.0.0.1 10.0.0.2 5000 22 6 9 9 1767225600 1767225660 ACCEPT OK";
  private static final BodyFormat VPN =
      BodyFormat.mapped(
          "vpn",
          () ->
              "{rules: [{when: 'r.action == \"login\"', links: [{src: account(r.who), dst: address(r.from)}]}]}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'ts':1767225600",
        "'@timestamp':1767225600,'user':{'name':'x'}",
        "'@timestamp':1767225600,'event':{'action':'x'}",
        "'timestamp':1767225600,'event_type':'vpn'",
        "'src':'a','dst':'b'",
        "'message':'the tunnel is up'"
      })
  void theDefaultFormatComesBeforeAGuess(String lure) {
    String login = json("{'action':'login','who':'ann','from':'10.0.0.1'," + lure + "}");
    String zeek =
        json("{'ts':1767225600,'_path':'ssh','id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2'}");

    ParsedBody body = collect(Map.of("default_format", "vpn"), login, zeek, wrapped(CONN));

    assertThat(pairs(body)).containsExactly("account:ann host:10.0.0.1", PAIR, PAIR);
    assertThat(body.skipped()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'ts':1767225600,'who':'ann'}",
        "{'ts':1767225600,'who':'ann','from':'10.0.0.1','key':'k','old_value':1,'new_value':2}",
        "{'@timestamp':1767225600,'user':{'name':'ann'}}",
        "{'timestamp':1767225600,'event_type':'vpn'}"
      })
  void aGuessThatGivesNoLinkWaitsForAFormat(String event) {
    assertThatThrownBy(() -> collect(Map.of(), json(event)))
        .hasMessageContaining("--default-format");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'host':'10.0.0.1'",
        "'id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2','id.resp_p':445",
        "'level':'Reporter::INFO','message':'done'",
        "'node':'logger','message':'got hello'",
        "'peer':'zeek','percent_lost':0",
        "'gaps':0",
        "'src_addr':'10.0.0.1','note':'Signatures::Sensitive_Signature','sig_id':'s'",
        "'id':'X::y','old_value':'a','new_value':'b'",
        "'analyzer':'IP','protocol_id':'0x2','first_bytes':'11'",
        "'peer':'zeek','name':'x','bounds':[1],'values':[1],'sum':1,'observations':1",
        "'note':'Scan','src':'10.0.0.1','dst':'10.0.0.2','suppress_for':3600",
        "'id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2','stratum':2"
      })
  void zeeksOtherLogsAreKnownWithoutTheirPath(String fields) {
    assertThat(collect(Map.of(), json("{'ts':1767225600," + fields + "}")).skipped())
        .isEqualTo(Map.of("other_kind", 1L));
  }

  @Test
  void aDefaultFormatOfTextLeavesTheMessageOfAKnownRecordAlone() {
    String event = json("{'EventID':1,'Computer':'pc1','message':'from 10.0.0.1 to 10.0.0.2'}");

    assertThat(collect(Map.of("default_format", "vpcflow"), event).skipped())
        .isEqualTo(Map.of("other_kind", 1L));
  }

  @Test
  void aRecordOfNoKnownKindOrWithoutAnyFieldOfItsMappingIsUnreadable() {
    assertThat(refusal(as(BodyFormat.ZEEK), json("{'ts':1767225600,'who':'ann'}")).detail())
        .contains("which of Zeek's logs");
    assertThat(refusal(as(VPN), json("{'other':1}")).detail()).contains("the mapping vpn");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.0.1:5000", "[10.0.0.1]", "[::ffff:10.0.0.1]:5000", "\"10.0.0.1\""})
  void anAddressMayHaveBracketsQuotesOrItsPort(String address) {
    assertThat(pairs(read(as(BodyFormat.CEF), CEF + "src=" + address + "\tdst=10.0.0.2")))
        .containsExactly(PAIR);
    String ecs =
        text(
            Map.of(
                "@timestamp", 1767225600, "source.address", address, "destination.ip", "10.0.0.2"));
    assertThat(pairs(read(as(BodyFormat.ECS), ecs))).containsExactly(PAIR);
  }

  @Test
  void anAddressThatCannotBeReadIsNotAMissingOne() {
    String bad = CEF + "src=10.0.0.256 dst=10.0.0.2";
    assertThat(refusal(as(BodyFormat.CEF), bad).detail()).contains("neither IPv4 nor IPv6");
    assertThat(pairs(read(as(BodyFormat.CEF), bad + " shost=pc1")))
        .containsExactly("host:pc1 host:10.0.0.2");
    assertThat(read(as(BodyFormat.CEF), CEF + "src=N/A dst=10.0.0.2").skipped())
        .isEqualTo(Map.of("no_address", 1L));

    String logon =
        json(
            "{'EventID':4624,'Computer':'pc1','@timestamp':1767225600,'TargetUserName':'ann','IpAddress':'10.0.0'}");
    assertThat(read(as(BodyFormat.WINDOWS), logon).warnings())
        .singleElement()
        .asString()
        .contains("Only their other links");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'host':{'name':'ids1'}", "'host':'ids1','agent':{'name':'ids1'}"})
  void aServersNameThatAShipperOverwroteIsUnreadable(String host) {
    String http = json("{'ts':1767225600,'id.orig_h':'10.0.0.1','uri':'/'," + host + "}");
    assertThat(refusal(as(BodyFormat.ZEEK), http).detail()).contains("its own host");
  }

  @Test
  void theTitlesOfStatedColumnsShowTheKindOfZeeksRows() {
    Map.of(
            ",proto,service,duration", "tcp - -",
            ",fuid,action,times.modified", "- - -")
        .forEach(
            (titles, cells) ->
                assertThat(
                        pairs(
                            collect(Map.of("columns", ENDS + titles), wrapped(tabs(ROW + cells)))))
                    .containsExactly(PAIR));
  }

  @Test
  void oneLogsHeaderCostsNoRowOfAnother() {
    String asLongAsConn = "#fields ts uid id.orig_h - id.resp_h - peer" + " -".repeat(14);
    for (String header : new String[] {"#fields ts id.orig_h query", asLongAsConn}) {
      assertThat(pairs(collect(Map.of(), wrapped(tabs(header)), wrapped(CONN))))
          .containsExactly(PAIR);
    }
    assertThat(
            pairs(
                collect(
                    Map.of("columns", "default"), wrapped("dstaddr srcaddr start"), wrapped(FLOW))))
        .containsExactly(PAIR);
  }

  @Test
  void aCutRowIsUnreadableAndAShorterOneOfAnotherLogWaits() {
    String fields = wrapped(tabs("#fields " + ENDS.replace(',', ' ') + " a auth_success b c d"));
    String types = wrapped(tabs("#types time string addr port addr port count bool count - -"));
    String whole = wrapped(tabs(ROW + "2 T 1 - -"));

    ParsedBody body = collect(Map.of(), fields, types, whole, wrapped(tabs(ROW + "2 T 1")));

    assertThat(pairs(body)).containsExactly(PAIR);
    assertThat(body.firstProblems()).singleElement().asString().contains("has 9 columns");
    assertThatThrownBy(
            () -> collect(Map.of(), fields, types, whole, wrapped(tabs(ROW + "ann Success RDP"))))
        .hasMessageContaining("--columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "445,'endpoint':'svcctl','operation':'CreateServiceW'",
        "135,'operation':'ept_map'",
        "49667,'endpoint':'drsuapi','operation':'DRSBind'"
      })
  void aRemoteCallNeedsNoPipe(String rest) {
    String call = "{'ts':1767225600,'id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2','id.resp_p':";

    assertThat(pairs(collect(Map.of(), json(call + rest + "}")))).containsExactly(PAIR);
  }

  @Test
  @ExpectedToFail(value = "Its fields could be a link's", withExceptions = KnownBug.class)
  void zeeksTracerouteLogHoldsUpNoCollector() {
    String event = json("{'ts':1767225600,'src':'10.0.0.1','dst':'10.0.0.2','proto':'udp'}");

    KnownBug.showsIn(
        () -> assertThatCode(() -> collect(Map.of(), event)).doesNotThrowAnyException());
  }

  @Test
  @ExpectedToFail(
      value = "It passes for Zeek's known_hosts.log, and is skipped",
      withExceptions = KnownBug.class)
  void anotherProgramsRecordWithAnAddressInHostWaitsForAFormat() {
    String event = json("{'ts':1767225600,'host':'10.0.0.1','who':'ann'}");

    KnownBug.showsIn(
        () ->
            assertThatThrownBy(() -> collect(Map.of(), event))
                .hasMessageContaining("--default-format"));
  }

  @Test
  @ExpectedToFail(
      value = "Nothing else in the record names the shipper",
      withExceptions = KnownBug.class)
  void aShippersNameInHostDoesNotBecomeTheServer() {
    String http =
        json(
            "{'ts':1767225600,'_path':'http','id.orig_h':'10.0.0.1','id.resp_h':'10.0.0.2','uri':'/','host':'ids1'}");

    ParsedBody body = collect(Map.of(), http);

    KnownBug.showsIn(() -> assertThat(pairs(body)).noneMatch(it -> it.endsWith(":ids1")));
  }

  @Test
  void aFlowRowGetsTheOneLayoutThatItsValuesFit() {
    String other =
        "default;version,vpc-id,interface-id,srcaddr,dstaddr,srcport,dstport,protocol,start,end,bytes,flow-direction,action,log-status";
    String swapped =
        "default;version,account-id,interface-id,dstaddr,srcaddr,srcport,dstport,protocol,packets,bytes,start,end,action,log-status";
    ParseOptions flows = as(BodyFormat.VPCFLOW);

    assertThat(Bodies.links(read(Bodies.withColumns(flows, other), FLOW)))
        .singleElement()
        .satisfies(link -> assertThat(link.time()).isEqualTo("2026-01-01T00:00:00Z"));
    assertThat(refusal(Bodies.withColumns(flows, swapped), FLOW).detail()).contains("fit both");
  }

  private static ParsedBody collect(Map<String, String> stated, String... events) {
    String body = Stream.of(events).map(it -> "{\"event\":" + it + "}").collect(joining());
    return new BodyParser()
        .read(
            new ByteArrayInputStream(body.getBytes(UTF_8)),
            null,
            Bodies.skippingErrors().with(new Declarations(stated)),
            _ -> {},
            () -> {},
            new CollectorBody(it -> it.equals("vpn") ? Optional.of(VPN) : BodyFormat.find(it), ""));
  }

  private static String wrapped(String line) {
    return text(Map.of("log", line));
  }

  private static String text(Object value) {
    return Json.MAPPER.valueToTree(value).toString();
  }

  private static String tabs(String words) {
    return words.replace(' ', '\t');
  }
}
