package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Receipt.Problem;
import io.ringstream.ingest.format.table.Columns;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A table's layout comes from a known header or from its sender, and is never guessed. */
class TableLayoutTest {
  private static final Instant NEW_YEAR = Instant.parse("2026-01-01T00:00:00Z");
  private static final Link A_TO_B = new Link("a", "b", NEW_YEAR, "probe", List.of());

  @Test
  void aTableWithoutAKnownHeaderIsRefusedWithTheOptionToAdd() {
    for (String table :
        List.of(
            "Utilisateur,Poste\nann,pc\n",
            "Gerät1,Dienst,Zeit,Ziel\npc,https,1767225600,web\n",
            "# Das Gerät, der Dienst, die Zeit, das Ziel\npc,https,1767225600,web\n",
            "client-host,server-host,1767225600\n",
            "a,b\n".repeat(200) + "src,dst\nc,d\n")) {
      assertThat(refusal(as(BodyFormat.CSV), table))
          .as(table)
          .hasMessageContainingAll("no header names", "--columns", "columns=");
    }
  }

  @Test
  void aHeaderShowsItsSeparator() {
    for (String separator : List.of(",", ";", "\t", "|")) {
      String table =
          "Weekly report\n\nDEST_IP,Src IP,TimeGenerated\r\nb,a,1767225600\r\n"
              .replace(",", separator);
      ParsedBody body = read(as(BodyFormat.CSV), table);

      assertThat(links(body)).containsExactly(A_TO_B);
      assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(1);
      assertThat(BodyFormat.recognise(table.getBytes(UTF_8))).contains(BodyFormat.CSV);
    }
  }

  @Test
  void statedTitlesWinOverKnownOnes() {
    String table = "src;Gerät;Zeit;Source\nx;a;1767225600;b\n";

    assertThat(links(read(stating(BodyFormat.CSV, "src=GERÄT, dst=source, time=Zeit"), table)))
        .containsExactly(A_TO_B);
    assertThat(refusal(stating(BodyFormat.CSV, "dst=Gerät,time=Datum"), table))
        .hasMessageContaining("no column called 'Datum'");
  }

  @Test
  void listedColumnsDescribeATableWithoutAHeader() {
    String rows =
        "# a \"remark\nx,1,,NULL\nb,443,a,1767225600\nserver,1,client,1767225600\nsrc,x,dst,time\nc,1,d";
    ParsedBody body = read(stating(BodyFormat.CSV, "dst,-,src,time"), rows);

    assertThat(pairs(body)).containsExactly("a b", "client server");
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(2, 5, 6);
  }

  @Test
  void withoutAHeaderAnyOtherSeparatorThanACommaIsStated() {
    var declared = new Declarations(Map.of("columns", "src,dst", "separator", "semicolon"));

    assertThat(pairs(read(as(BodyFormat.CSV).with(declared), "a,1;b\n"))).containsExactly("a,1 b");
    assertThat(refusal(stating(BodyFormat.CSV, "src,dst"), "a;b\n"))
        .hasMessageContaining("--separator");
  }

  @Test
  void columnsThatDescribeNoTableAreRefused() {
    for (String columns :
        List.of("", "src", "src,dst,src", "src,dst,when", "src=A,dst", "src=A,dst=A", "\"src")) {
      assertThat(refusal(stating(BodyFormat.CSV, columns), "").code())
          .as(columns)
          .isEqualTo(Code.INVALID_REQUEST);
    }
  }

  @Test
  void titlesThatCompeteForAFieldAreLeftToTheSender() {
    for (String header :
        List.of(
            "source_host,client_ip,server_ip",
            "from,client_ip,dest_ip",
            "src,src,dst",
            "src,dst,start,date")) {
      assertThat(refusal(as(BodyFormat.CSV), header + "\nx,a,b\n"))
          .hasMessageContainingAll("both", "=TITLE");
    }
    assertThat(
            pairs(
                read(
                    stating(BodyFormat.CSV, "src=client_ip"),
                    "source_host,client_ip,server_ip\nx,a,b")))
        .containsExactly("a b");
  }

  @Test
  void timesUnderAnUnknownTitleAreNotReplacedByThatOfArrival() {
    for (String time :
        List.of(
            "2026-01-01T00:00:00Z", "1767225600", "1.1.2026 00:00", "1/1/26", "Jan  1 00:00:00")) {
      String table = "src,dst,Seen\na,b," + time + "\n";
      ParsedBody timeless = read(stating(BodyFormat.CSV, "time=-"), table);

      assertThat(refusal(as(BodyFormat.CSV), table))
          .hasMessageContainingAll("'Seen'", "time=TITLE");
      assertThat(links(timeless)).extracting(Link::time).containsExactly(NOW);
      assertThat(timeless.warnings()).isEmpty();
    }
  }

  @Test
  void anyUnreadColumnOfATableWithoutTimesGetsAWarning() {
    assertThat(read(as(BodyFormat.CSV), "src,dst,Seen\na,b,46023.5\n").warnings())
        .singleElement()
        .asString()
        .contains("time of their arrival");
    assertThat(read(as(BodyFormat.CSV), "src,dst\na,b\n").warnings()).isEmpty();
  }

  @Test
  void aLineThatMayBeARowOrAnotherHeaderIsLeftToTheSender() {
    String table = "src,dst,sensor\nserver,client,lab\na,b,lab\n";

    assertThat(refusal(as(BodyFormat.CSV), table))
        .hasMessageContainingAll("Line 2", "another table");
    assertThat(pairs(read(stating(BodyFormat.CSV, "src=src,dst=dst"), table)))
        .containsExactly("server client", "a b");
  }

  @Test
  void theConsolesExportOfAnInvestigationLoads() {
    String export =
        "entity,neighbour,links,first,last\n\"'=a\",\"NULL\",2,2025-01-01T00:00:00Z," + NEW_YEAR;

    assertThat(links(read(as(BodyFormat.CSV), export)))
        .containsExactly(new Link("=a", "NULL", NEW_YEAR, "probe", List.of()));
  }

  @Test
  void formatIsNotGuessedFromWhatFitsTwo() {
    for (String head :
        List.of(
            json("{'src':'a','dst':'b','event_type':'logon','timestamp':1}"),
            json("{'src':'a','dst':'b','ts':1,'@timestamp':1}"),
            "cn=ann,dc=corp host:1\n")) {
      assertThat(BodyFormat.recognise(head.getBytes(UTF_8), Columns.parse("src,dst", null)))
          .as(head)
          .isEmpty();
    }
  }

  @Test
  void jsonAfterACommentIsNoTable() {
    assertThat(BodyFormat.recognise(json("// by hand\n{'src':'a','dst':'b'}\n").getBytes(UTF_8)))
        .contains(BodyFormat.LINKS);
  }

  static ParseOptions stating(BodyFormat format, String columns) {
    return as(format).with(new Declarations(Map.of(Declarations.COLUMNS, columns)));
  }
}
