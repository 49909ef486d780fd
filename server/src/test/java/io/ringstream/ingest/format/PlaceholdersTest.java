package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.BodyFormat.CSV;
import static io.ringstream.ingest.format.BodyFormat.ECS;
import static io.ringstream.ingest.format.BodyFormat.EDGES;
import static io.ringstream.ingest.format.BodyFormat.LINKS;
import static io.ringstream.ingest.format.TableLayoutTest.stating;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names that stand for nobody in particular, and times from clocks that were never set. */
class PlaceholdersTest {
  private static final Instant THEN = Instant.parse("2026-01-01T00:00:00Z");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "127.0.0.1",
        "127.0.0.53:53",
        "host:127.0.0.1",
        "0.0.0.0",
        "::1",
        "host:::1",
        "[::1]:80",
        "0:0:0:0:0:0:0:1",
        "::ffff:127.0.0.1",
        "LocalHost",
        "domain:localhost",
        "1.0.0.127.in-addr.arpa",
        "ANONYMOUS LOGON",
        "NT AUTHORITY\\SYSTEM",
        "account:anonymous@corp",
        "WELLKNOWN/ANONYMOUS/CORP",
        "S-1-5-7"
      })
  void loopbackAndAnonymousNamesInATableJoinNobody(String name) {
    ParsedBody body = read(as(CSV), "src,dst\na,X\nX,b\nX,X\n".replace("X", name));

    assertThat(pairs(body)).containsExactly("a a", "b b");
    assertThat(body.skipped()).isEqualTo(Map.of("no_address", 1L));
    assertThat(body.warnings()).singleElement().asString().contains("loopback");
  }

  @Test
  void loopbackInAnEdgeListJoinsNobody() {
    assertThat(pairs(read(as(EDGES), "a 127.0.0.1\nb 127.0.0.1\n"))).containsExactly("a a", "b b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "127",
        "127.5",
        "host:127.example",
        "10.127.0.1",
        "fe80::1",
        "/etc",
        "@ann",
        "system",
        "localhost.example"
      })
  void similarNamesAreKept(String name) {
    assertThat(pairs(read(as(CSV), "src,dst\na," + name))).containsExactly("a " + name);
  }

  @Test
  void exportsAndTheLinksFormatKeepEveryNameAndTime() {
    String export = "src,dst,time,sensor,tags,kind,sender,received\na,::1,%s,probe,[],,,%s";
    var link = new Link("a", "::1", Instant.EPOCH, "probe", List.of());

    assertThat(links(read(as(CSV), export.formatted(Instant.EPOCH, THEN)))).containsExactly(link);
    assertThat(links(read(as(LINKS), json("{'src':'a','dst':'::1','time':0}"))))
        .containsExactly(link);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "86400", "20000000000", "'0001-01-01T00:00:00Z'"})
  void anEarlyTimeInTheLinksFormatGetsAWarning(String time) {
    ParsedBody body =
        read(as(LINKS), json("{'src':'a','dst':'b','time':" + time + "}\n{'src':'c','dst':'d'}"));

    assertThat(body.warnings()).singleElement().asString().contains("before 1974");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1970-01-01T03:00:00Z"})
  void anEarlyTimeYieldsToTheNextKnownTitle(String early) {
    ParsedBody body = read(as(CSV), "src,dst,date,ts,time\na,b," + THEN + ",," + early);

    assertThat(links(body)).extracting(Link::time).containsExactly(THEN);
    assertThat(body.warnings()).isEmpty();
  }

  @Test
  void anEarlyTimeBesideALaterOneOfUnknownMeaningIsReported() {
    ParsedBody body =
        read(as(CSV), "src,dst,time,Seen\na,b,0,T\nc,d,T,T".replace("T", THEN.toString()));

    assertThat(pairs(body)).containsExactly("c d");
    assertThat(body.firstProblems()).singleElement().asString().contains("'Seen'", "time=TITLE");
  }

  @Test
  void aStatedColumnOfTimesYieldsToNoOther() {
    ParsedBody body = read(stating(CSV, "time=time"), "src,dst,time,ts\na,b,0," + THEN);

    assertThat(links(body)).extracting(Link::time).containsExactly(Instant.EPOCH);
    assertThat(body.warnings()).hasSize(1);
  }

  @Test
  void anUnknownUserYieldsToTheSourcesUnlessItIsAnonymousOrTheTarget() {
    assertThat(pairs(logon("'user.name':'unknown'"))).containsExactly("account:ann host:10.0.0.1");
    assertThat(pairs(logon("'user.name':'unknown','user.id':'S-1-5-7'"))).isEmpty();
    assertThat(pairs(logon("'user.target.name':'unknown'"))).isEmpty();
  }

  private static ParsedBody logon(String user) {
    String record =
        "{'@timestamp':'%s','event':{'category':'authentication','outcome':'success'},'source':{'ip':'10.0.0.1','user.name':'ann'},%s}";
    return read(as(ECS), json(record.formatted(THEN, user)));
  }
}
