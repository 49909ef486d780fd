package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.api.Receipt.Problem;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class CsvFormatTest {
  @Test
  void csvTagsAsPandasWritesThemAreTags() {
    assertThat(links(read(as(BodyFormat.CSV), "src,dst,tags\na,b,\"['x', 'y z']\"\nc,d,['x']\n")))
        .extracting(Link::tags)
        .containsExactly(List.of("x", "y z"), List.of("x"));
  }

  @Test
  void csvTagsInAnyOtherListAreTagsOrUnreadable() {
    for (String cell : List.of("['x' 'y']", "['x','y']")) {
      assertThat(links(read(as(BodyFormat.CSV), "src,dst,tags\na,b,\"" + cell + "\"\n")))
          .extracting(Link::tags)
          .containsExactly(List.of("x", "y"));
    }
    for (String cell : List.of("[x, y]", "{'x'}", "('x',)", "['x', \"\"it's\"\", 'y']")) {
      assertThat(refusal(as(BodyFormat.CSV), "src,dst,tags\na,b,\"" + cell + "\"\n"))
          .hasMessageContaining("semicolons");
    }
  }

  @Test
  void csvLineThatIsNotUtf8MayBeAHeaderOrOpenACell() {
    String csv =
        "src_ip,src_port,Größe,dest_ip\na,443,90,b\nc,1,\"é\nnot,a,whole,row\n\",d\né,1,2,e\n";

    assertThat(pairs(read(as(BodyFormat.CSV), csv.getBytes(ISO_8859_1)))).containsExactly("a b");
  }

  @Test
  void csvHeaderIsFoundAfterCommentsAndTitles() {
    for (String first : List.of("sep=,", "# by fw-1, today", "#fw", "Report", "Fw,report,today")) {
      assertThat(csv(first + "\nsensor,src,dst\ns,a,b\n")).as(first).containsExactly("a b");
    }
    assertThat(csv("#dst,src\na,b\n")).containsExactly("b a");
    assertThat(csv("src,dst\n#channel,ann\n")).containsExactly("#channel ann");
  }

  @Test
  void laterCsvHeaderMayHaveAnyOfTheTitles() {
    assertThat(csv("client,server,sensor\na,b,s\nsensor,client,server\ns,c,d\nTo,From\nf,e\n"))
        .containsExactly("a b", "c d", "e f");
  }

  @Test
  void csvColumnSourceYieldsToOneThatIsSurelySrc() {
    assertThat(csv("dest,source,src\nb,/var/log/fw,a\n")).containsExactly("a b");
    assertThat(csv("target,source,src_ip,dst\nx,/var/log/fw,a,b\n")).containsExactly("a b");
  }

  @Test
  void csvColumnsWithVagueTitlesYieldToAddresses() {
    assertThat(csv("server,from,to,src_ip,dest_ip\nfw,x,y,a,b\n")).containsExactly("a b");
    assertThat(links(read(as(BodyFormat.CSV), "_time,src,dest\n7,a,b\n")))
        .extracting(link -> link.time().getEpochSecond())
        .containsExactly(7L);
  }

  @Test
  void aHeaderMayHaveAHashAndSpaces() {
    assertThat(csv("# id, source, target\n1,a,b\n")).containsExactly("a b");
  }

  @Test
  void titlesWithSpacesAreNoProse() {
    assertThat(csv("# Dst IP, Src IP, Dst Port\nb,a,443\n")).containsExactly("a b");
    assertThat(refusal(as(BodyFormat.CSV), "# User Name, Host Name, Port\n# more\nann,pc,443\n"))
        .hasMessageContaining("no header names");
  }

  @Test
  void csvDateWithoutSeparatorsIsNoNumberOfSeconds() {
    for (String time :
        List.of("20260101", "202601011200", "20260101120000", "20260101120000.123")) {
      assertThat(refusal(as(BodyFormat.CSV), "src,dst,time\na,b," + time + "\n"))
          .hasMessageContaining("RFC 3339");
    }
    String counts =
        "src,dst,time\na,b,1767225600\nc,d,1767225600000\ne,f,20269999\ng,h,2026010112\n";
    assertThat(csv(counts)).containsExactly("a b", "c d", "e f");
    assertThat(pairs(read(as(BodyFormat.CSV).at(2_026_010_112_000L), counts))).hasSize(4);
  }

  @Test
  void spaceAfterACommaIsNoPartOfANameOrATag() {
    String rows = "a, b,,\nc ,d,,\ne,f, lab,\ng,h,,x; y\n\" i\",j k,,\n";
    ParsedBody body = read(as(BodyFormat.CSV), "src,dst,sensor,tags\n" + rows);

    assertThat(pairs(body)).containsExactly("a b", "c d", "e f", "g h", " i j k");
    assertThat(links(body).get(2).sensor()).isEqualTo("lab");
    assertThat(links(body).get(3).tags()).containsExactly("x", "y");
  }

  @Test
  void timeSinceTheStartOfACaptureIsNoDateIn1970() {
    String wireshark = "\"No.\",\"Time\",\"Source\",\"Destination\"\n\"1\",\"%s\",\"a\",\"b\"\n";

    assertThat(refusal(as(BodyFormat.CSV), wireshark.formatted("0.000125")))
        .hasMessageContaining("seconds since 1970");
    assertThat(read(as(BodyFormat.CSV), wireshark.formatted("1767225600.5")).warnings()).isEmpty();
    assertThat(read(as(BodyFormat.CSV), "src,dst,time\na,b,0.5\n").warnings()).hasSize(1);
  }

  @Test
  void textOfACellThatSpansLinesIsNeitherARowNorAHeader() {
    String cell = "\"Mail to:\nx,y,z\ndst,src,note\nsaid \"\"so\"\"\",\"and\nv,w,z\n\"";
    assertThat(csv("src,dst,note,more\na,b," + cell + "\nc,d,ok,\n")).containsExactly("a b", "c d");
  }

  @Test
  void strayQuoteCostsOnlyItsRow() {
    assertThat(csv("src,dst\na,\"b\nc,d\n\"e\",f\ng,\"h\ni,j\n"))
        .containsExactly("c d", "e f", "i j");
    assertThat(csv("src,dst\na,\"b\n" + "c,d\n".repeat(4_096))).hasSize(4_096);
  }

  @Test
  void csvWhoseLinesEndWithCrIsNoHeader() {
    assertThat(refusal(as(BodyFormat.CSV), "src,dst,time\ra,b,7\rc,d,7\r"))
        .hasMessageContaining("CR alone");
  }

  @Test
  void fileWhoseLinesEndWithCrIsNoComment() {
    for (BodyFormat format : List.of(BodyFormat.CSV, BodyFormat.EDGES)) {
      assertThat(refusal(as(format), "# on Monday\ra,b\rc d\r")).hasMessageContaining("CR alone");
    }
    assertThat(csv("src,dst,note\r\r\na,b,x\r\r\n")).containsExactly("a b");
  }

  @Test
  void rowsUnderATitleWithALineBreakAreNotReadByTheDefaultColumns() {
    assertThat(refusal(as(BodyFormat.CSV), "src_ip,port,bytes,dst_ip,\"a\nb\"\nx,443,90,y,z\n"))
        .hasMessageContaining("no header names");
  }

  @Test
  void anyFirstLineThatIsNoRowMayBeAHeader() {
    for (String titles : List.of("Quelle,Port,Größe,Ziel", ",ip,port,peer", "host,port,,peer")) {
      for (String row : List.of("x,y,90,z", "x,443,1767225600,z")) {
        assertThat(refusal(as(BodyFormat.CSV), titles + "\n" + row + "\n"))
            .as(titles)
            .hasMessageContaining("no header names");
      }
    }
  }

  @Test
  void byteOrderMarkOfAJoinedMessageIsNoPartOfAName() {
    assertThat(csv("src,dst\n\ufeffa,b\n\ufeffb,c\n")).containsExactly("a b", "b c");
  }

  @Test
  void csvColumnsAreNamedByTheHeader() {
    String csv =
        "\ufeffnote,Target,Source,tags,time,sensor\r\n"
            + "x,\"b,\"\"c\"\"\",a,t;u;t,2026-01-01T00:00:00Z,s\r\n"
            + "x,\"open,a,,,\r\n"
            + "x,b,a\r\n"
            + ",d,c,,7,\r\n";
    ParsedBody body = read(as(BodyFormat.CSV), csv);
    assertThat(links(body))
        .containsExactly(
            new Link("a", "b,\"c\"", Instant.parse("2026-01-01T00:00:00Z"), "s", List.of("t", "u")),
            new Link("c", "d", Instant.ofEpochSecond(7), "probe", List.of()));
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(3, 4);
    assertThat(BodyFormat.recognise(csv.getBytes(UTF_8))).contains(BodyFormat.CSV);
  }

  @Test
  void csvHeadersOfOtherToolsAreNoLinks() {
    for (String header :
        List.of(
            "src_ip,dest_ip",
            "id.orig_h,id.resp_h",
            "Source IP,Destination IP",
            "srcaddr,dstaddr",
            "source.ip,destination.ip",
            "from,to")) {
      assertThat(links(read(as(BodyFormat.CSV), header + "\na,b\n")))
          .as(header)
          .containsExactly(new Link("a", "b", NOW, "probe", List.of()));
    }
    assertThat(
            links(
                read(
                    as(BodyFormat.CSV), "ts,dest_port,proto,dest_ip,src_ip,src\n7,22,TCP,b,x,a\n")))
        .containsExactly(
            new Link("a", "b", Instant.ofEpochSecond(7), "probe", List.of(), "tcp/22"));
  }

  @Test
  void csvThatRepeatsItsHeaderMakesNoLinkOfIt() {
    assertThat(links(read(as(BodyFormat.CSV), "src,dst\na,b\nsrc,dst\nc,d\n")))
        .extracting(Link::src)
        .containsExactly("a", "c");
  }

  @Test
  void csvFilesThatWereJoinedAreEachReadByTheirOwnHeader() {
    String csv = "src,dst\na,b\n\ufeffDST,SRC\nd,c\ntime,src,dst\n7,e,f\n";
    assertThat(links(read(as(BodyFormat.CSV), csv)))
        .containsExactly(
            new Link("a", "b", NOW, "probe", List.of()),
            new Link("c", "d", NOW, "probe", List.of()),
            new Link("e", "f", Instant.ofEpochSecond(7), "probe", List.of()));
  }

  @Test
  void csvRowWithATimeIsALinkWhateverItsNames() {
    assertThat(links(read(as(BodyFormat.CSV), "src,dst,time\ndst,src,7\na,b,8\n")))
        .extracting(Link::src)
        .containsExactly("dst", "a");
  }

  @Test
  void csvRowWhoseTagsAreNoListInJsonIsKeptAsItIs() {
    assertThat(links(read(as(BodyFormat.CSV), "src,dst,tags\n'=a,b,[x];[1]\nc,d,[1\n")))
        .containsExactly(
            new Link("'=a", "b", NOW, "probe", List.of("[x]", "[1]")),
            new Link("c", "d", NOW, "probe", List.of("[1")));
  }

  @Test
  void wordsForAMissingValueJoinNobody() {
    for (String word : List.of("-", "\"-\"", "NULL", "\"null\"", "\\N", "#N/A", "NaN", "None")) {
      ParsedBody body = read(as(BodyFormat.CSV), "src,dst\na,%s\n%<s,b\nNan,pc\n".formatted(word));

      assertThat(pairs(body)).as(word).containsExactly("Nan pc");
      assertThat(body.firstProblems()).hasSize(2).allMatch(it -> it.detail().contains("missing"));
    }
  }

  @Test
  void blankRowsAreIgnoredAndTotalsAreReported() {
    ParsedBody body = read(as(BodyFormat.CSV), ";\nsrc;dst\na;b\n;\ntotal;pc\nGrand Total;2\n");

    assertThat(pairs(body)).containsExactly("a b", "total pc");
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(6);
  }

  @Test
  void aTimeThatCannotBeReadIsNeverThatOfArrival() {
    for (String time : List.of("", "NULL", "01/02/2026", "1.77E+09")) {
      assertThat(refusal(as(BodyFormat.CSV), "src,dst,time\na,b," + time + "\n"))
          .hasMessageContainingAll("Line 2: time", time);
    }
  }

  @Test
  void aQuoteThatStaysOpenTooLongRefusesTheBody() {
    assertThat(refusal(as(BodyFormat.CSV), "src,dst\na,b\nc,\"d\n" + "x,y\n".repeat(5_000)))
        .hasMessageContainingAll("Line 3", "Close or remove the quote");
  }

  @Test
  void aPortThatPandasWroteAsAFractionGivesItsKind() {
    assertThat(links(read(as(BodyFormat.CSV), "src,dst,proto,dest_port\na,b,6.0,22.0\n")))
        .extracting(Link::kind)
        .containsExactly("tcp/22");
  }

  @Test
  void utf16IsNamedAsTheCause() {
    assertThat(refusal(as(BodyFormat.CSV), "src,dst\na,b\n".getBytes(UTF_16)))
        .hasMessageContaining("UTF-16");
  }

  private static List<String> csv(String body) {
    return pairs(read(as(BodyFormat.CSV), body));
  }
}
