package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record waits for a fact if that would make it readable, and only then. */
class StatedZoneTest {
  private static final Instant NEW_YEAR = Instant.parse("2026-01-01T00:00:00Z");
  private static final String CEF = "CEF:0|V|P|1|1|n|3|src=10.0.0.1 dst=10.0.0.2 ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'src':'a','dst':'b','timestamp':'2026-01-01 01:00:00'}",
        "{'src':'a','dst':'b','time':'2026-01-01T01:00:00.000000'}",
        "{'@timestamp':'2026-01-01T01:00:00','source.ip':'10.0.0.1','destination.ip':'10.0.0.2'}",
        "{'timestamp':'2026-01-01T01:00:00.000','event_type':'flow','src_ip':'10.0.0.1','dest_ip':'10.0.0.2'}",
        CEF + "start=Jan 01 2026 01:00:00 end=0",
        CEF + "start=Jan 01 2026 01:00:00 end=N/A"
      })
  void aLocalTimeWaitsForItsZoneInEveryFormat(String record) {
    assertThat(SenderFact.missingIn(refusalOfEvent(json(record)))).contains(SenderFact.TIME_ZONE);

    BodyFormat format = BodyFormat.recognise(json(record).getBytes(UTF_8)).orElseThrow();
    assertThat(links(read(inOslo(format), json(record))))
        .extracting(Link::time)
        .containsExactly(NEW_YEAR);
  }

  @Test
  void aTableTakesTheStatedZone() {
    String table = "src,dst,time\na,b,2026-01-01 01:00:00\nc,d,2026-01-01T00:00:00Z";

    assertThat(links(read(inOslo(BodyFormat.CSV), table)))
        .extracting(Link::time)
        .containsExactly(NEW_YEAR, NEW_YEAR);
    String cutShort = "src,dst,time\nc,d,2026-01-01T00:00:00Z\na,b,2026-01-01T00:00:00";
    assertThat(read(as(BodyFormat.CSV), cutShort).firstProblems())
        .singleElement()
        .satisfies(it -> assertThat(it.detail()).contains("--time-zone"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Jan 01 2026 99:00:00", "2026-13-45 10:00:00", "abcdefghijklm:opqrs"})
  void aTimeThatNoZoneCouldMendDoesNotWait(String time) {
    assertThat(refusal(as(BodyFormat.CEF), CEF + "rt=" + time).code()).isEqualTo(Code.INVALID_LINK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'timestamp':1767225600,'@timestamp':'2026-02-02T00:00:00Z'",
        "'timestamp':'Jan  1 00:00:00','@timestamp':'2026-01-01T00:00:00Z'",
        "'timestamp':1767225600000000",
        "'ts':1767225600000000000"
      })
  void aLinkHasItsTimeBesideAShippersStampAndInFineUnits(String time) {
    assertThat(links(read(as(BodyFormat.LINKS), json("{'src':'a','dst':'b'," + time + "}"))))
        .extracting(Link::time)
        .containsExactly(NEW_YEAR);
  }

  @ParameterizedTest
  @ValueSource(longs = {946_684_800L, 2_524_608_000L})
  void aTimestampOfAnotherDecadeIsNotIgnored(long seconds) {
    String link = json("{'src':'a','dst':'b','timestamp':" + seconds + "}");

    assertThat(links(read(as(BodyFormat.LINKS), link)))
        .extracting(Link::time)
        .containsExactly(Instant.ofEpochSecond(seconds));
  }

  @Test
  void anAgentsLinkIsNotDroppedForAKeyThatIsNotItsOwn() {
    ParsedBody body = collect(json("{'src':'a','dst':'b','date':'2020-01-01'}"));

    assertThat(links(body)).extracting(Link::time).containsExactly(NOW);
    assertThat(body.warnings()).singleElement().asString().contains("another key");
  }

  @Test
  void aRowOfZeekWaitsForItsColumnsThoughNoSourceTypeNamesIt() {
    String row = "1767225600.1\tCHhAvVGS1DHFjwGM9\t10.0.0.1\t5000\t10.0.0.2\t80\ttcp\tour-own";

    assertThat(SenderFact.missingIn(refusalOfEvent(row))).contains(SenderFact.COLUMNS);
  }

  private static ParseOptions inOslo(BodyFormat format) {
    return as(format).with(new Declarations(Map.of(Declarations.TIME_ZONE, "Europe/Oslo")));
  }

  private static Refusal refusalOfEvent(String event) {
    return catchThrowableOfType(Refusal.class, () -> collect(event));
  }

  private static ParsedBody collect(String event) {
    String body = Json.MAPPER.valueToTree(Map.of("event", event)).toString();
    return read(new CollectorBody(BodyFormat::find, ""), body.getBytes(UTF_8));
  }
}
