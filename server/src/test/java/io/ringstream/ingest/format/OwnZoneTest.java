package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.SenderFact;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The zone that a record gives comes before the stated one, and none is guessed. */
class OwnZoneTest {
  private static final String CEF = "CEF:0|a|b|1|1|x|1|src=10.0.0.1 dst=10.0.0.2 ";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          Europe/Oslo;     ; rt=Jan 08 2026 10:00:00 JST;                 01:00
          Europe/Oslo;     ; rt=Jan 08 2026 10:00:00 PST;                 18:00
          Asia/Manila;     ; rt=Jan 08 2026 10:00:00 PST;                 02:00
          America/Chicago; ; rt=Jan 08 2026 10:00:00 CST;                 16:00
          America/Chicago; ; rt=Jan 08 2026 10:00:00 EST;                 15:00
          America/Los_Angeles; ; rt=Jan 08 2026 10:00:00 MST;             17:00
          America/New_York; ; rt=Jan 08 2026 10:00:00 CST;                16:00
          America/New_York; ; rt=Jan 08 2026 10:00:00 CDT;                15:00
          America/Denver;  ; rt=Jan 08 2026 10:00:00 CST;                 16:00
          America/Havana;  ; rt=Jan 08 2026 10:00:00 CST;                 15:00
          Europe/Helsinki; ; rt=Jan 08 2026 10:00:00 MSK;                 07:00
          Asia/Shanghai;   ; rt=Jan 08 2026 10:00:00 CST;                 02:00
          Europe/Oslo;     ; rt=Jan 08 2026 10:00:00 MEZ;                 09:00
          Europe/Oslo;     ; rt=2026-01-08 10:00:00 JST;                  01:00
          Europe/Oslo;     ; rt=2026-01-08 10:00:00 dtz=America/New_York; 15:00
          Europe/Oslo;     ; rt=2026-01-08T10:00:00Z dtz=Asia/Tokyo;      10:00
          Europe/Oslo; <134>Jan  8 2026 10:00:00 wall;           dtz=America/New_York;    15:00
          Europe/Oslo; <134>1 2026-01-08T10:00:01-05:00 wall - -; rt=Jan 08 2026 10:00:00; 15:00
          Europe/Oslo; <134>1 2026-01-08T04:07:00-05:00 relay - -; rt=Jan 08 2026 10:00:00; 09:00
          """)
  void inCef(String stated, String head, String keys, String utc) {
    assertThat(timeOf(BodyFormat.CEF, stated, (head == null ? "" : head + " ") + CEF + keys))
        .isEqualTo("2026-01-08T" + utc + ":00Z");
  }

  @Test
  void anAbbreviationOfSeveralOtherZonesIsNotTheStatedOne() {
    assertThat(
            refusal(in(BodyFormat.CEF, "Europe/Oslo"), CEF + "rt=Jan 08 2026 10:00:00 CST")
                .detail())
        .contains("several zones");
  }

  @Test
  void aTitleOrAFieldMayNameTheZone() {
    Map.of(
            BodyFormat.CSV,
            "UtcTime,SourceIp,DestinationIp\n2026-01-08 10:00:00,10.0.0.1,10.0.0.2",
            BodyFormat.LINKS,
            "{'src':'a','dst':'b','UtcTime':'2026-01-08 10:00:00'}",
            BodyFormat.ECS,
            "{'@timestamp':'2026-01-08T19:00:00','event.timezone':'Asia/Tokyo','source.ip':'10.0.0.1','destination.ip':'10.0.0.2'}",
            BodyFormat.OCSF,
            "{'class_uid':4001,'time_dt':'2026-01-08T05:00:00','timezone_offset':-300,'src_endpoint.ip':'10.0.0.1','dst_endpoint.ip':'10.0.0.2'}")
        .forEach(
            (format, body) ->
                assertThat(timeOf(format, "Europe/Oslo", json(body)))
                    .as(body)
                    .isEqualTo("2026-01-08T10:00:00Z"));
  }

  @Test
  void aCollectorsStampDoesNotPassForALogonsTime() {
    String logon =
        json(
            "{'EventID':4624,'Hostname':'pc1','TargetUserName':'ann','EventTime':'2026-03-02 10:00:00','@timestamp':'2026-03-02T09:04:00Z'}");

    assertThat(SenderFact.missingIn(refusal(as(BodyFormat.WINDOWS), logon)))
        .contains(SenderFact.TIME_ZONE);
    assertThat(timeOf(BodyFormat.WINDOWS, "Europe/Oslo", logon)).isEqualTo("2026-03-02T09:00:00Z");
  }

  @Test
  void aLocalTimeInATableOrASkippableLinkWaitsForItsZone() {
    String link = json("{'src':'a','dst':'b','time':'2026-01-08 10:00:00'}");
    assertThat(SenderFact.missingIn(refusal(Bodies.skippingErrors(), link)))
        .contains(SenderFact.TIME_ZONE);
    assertThat(
            SenderFact.missingIn(
                refusal(as(BodyFormat.CSV), "src,dst,time\na,b,2026-01-08 10:00:00")))
        .contains(SenderFact.TIME_ZONE);
  }

  private static ParseOptions in(BodyFormat format, String zone) {
    return as(format).with(new Declarations(Map.of(Declarations.TIME_ZONE, zone)));
  }

  private static String timeOf(BodyFormat format, String stated, String body) {
    return links(read(in(format, stated), body)).getFirst().time().toString();
  }
}
