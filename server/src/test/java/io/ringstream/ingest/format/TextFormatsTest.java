package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.api.Receipt.Problem;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TextFormatsTest {
  @Test
  void zeekRowsFollowTheLatestHeader() {
    String log =
        """
        #separator \\x7c
        #set_separator|;
        #unset_field|?
        #path|dns
        #fields|answers|query|id.orig_h|ts
        b.example;192.0.2.7|Caf\\xc3\\xa9\\x7c.example|10.0.0.1|1.5
        ?|?|10.0.0.1|2
        ?|(empty)|10.0.0.1|2
        ?|bad\\xff.example|10.0.0.1|2
        too|few
        #separator \\x09
        #fields\tts\tid.orig_h\tusername\tsuccess\r
        3\t10.0.0.1\tCORP\\\\ann\tT\r
        #close\t2026-01-01-00-00-00
        """;
    ParsedBody body = read(as(BodyFormat.ZEEK, "name-to-address"), log);
    assertThat(pairs(body))
        .containsExactly(
            "host:10.0.0.1 domain:café|.example",
            "domain:café|.example host:192.0.2.7",
            "host:10.0.0.1 domain:bad\\xff.example",
            "account:ann@corp host:10.0.0.1");
    assertThat(body.skipped()).isEqualTo(Map.of("no_name", 2L, "unreadable", 1L));
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(10);
    assertThat(recognise(log)).contains(BodyFormat.ZEEK);
  }

  @Test
  void anEdgeListWithWeightsForTimesGetsAWarning() {
    assertThat(read(as(BodyFormat.EDGES), "u v 0.5\nv w 3\n").warnings()).hasSize(1);
    assertThat(read(as(BodyFormat.EDGES), "u v\nv w 1767225600\n").warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail("A stray object makes Zeek's rows without a header pass for broken JSON")
  void aStrayObjectBeforeZeekRowsWithoutAHeaderCostsNoRow() {
    String bare = "1.0 Cabc 10.0.0.1 5000 10.0.0.2 80 tcp - 0.1 5 6 SF T F 0 ShAD 1 2 3 4 -";

    ParsedBody body = read(as(BodyFormat.ZEEK), "{\"level\":\"warn\"}\n" + bare.replace(' ', '\t'));

    assertThat(pairs(body)).as("%s", body.skipped()).containsExactly("host:10.0.0.1 host:10.0.0.2");
  }

  @Test
  @ExpectedToFail("After a header of TSV, JSON passes for stray lines unless its first has orig_h")
  void indentedJsonAfterAZeekHeaderIsRead() {
    String header = "#path\tconn\n#fields\tts\tid.orig_h\tid.resp_h\n";
    String json =
        "{\n\"ts\":1,\"id.orig_h\":\"10.0.0.1\",\"id.resp_h\":\"10.0.0.2\",\"_path\":\"conn\"}";

    assertThat(pairs(read(as(BodyFormat.ZEEK), header + json)))
        .containsExactly("host:10.0.0.1 host:10.0.0.2");
  }

  @Test
  void aStrayLineAtTheStartOfAZeekBatchCostsNoRow() {
    String header = "#path\tconn\n#fields\tts\tid.orig_h\tid.resp_h\n";
    String row = "1\t10.0.0.1\t10.0.0.2\n";
    String bare = "1.0 Cabc 10.0.0.1 5000 10.0.0.2 80 tcp - 0.1 5 6 SF T F 0 ShAD 1 2 3 4 -";
    String json =
        "{\"ts\":1,\"id.orig_h\":\"10.0.0.1\",\"id.resp_h\":\"10.0.0.2\",\"_path\":\"conn\"}";
    // The padding moves the stray line across the end of the parser's buffer.
    String padding = "#" + "x".repeat(RecordBuffer.USUAL_BYTES - header.length() - 6) + "\n";
    for (String log :
        List.of(
            header + "[warn] disk full\n" + row,
            header + padding + "[warn] disk full\n" + row,
            header + "{\"level\":\"warn\"}\n" + row,
            header + "[warn] disk full\n" + json,
            "[warn] disk full\n" + bare.replace(' ', '\t'))) {
      ParsedBody body = read(as(BodyFormat.ZEEK), log);

      assertThat(pairs(body)).containsExactly("host:10.0.0.1 host:10.0.0.2");
      assertThat(body.skipped()).isEqualTo(Map.of("unreadable", 1L));
    }
  }

  @Test
  void zeekRowsWithoutAHeaderAreKnownByTheirShape() {
    String log =
        """
        tcp - 0.1 5 6 SF T F 0 ShAD 1 2 3 4 -
        udp 7 0.01 dns.example 1 C_INTERNET 1 A 0 NOERROR F F T T 0 192.0.2.7 60.0 F
        udp 7 old.example 1 C_INTERNET 1 A 0 NOERROR F F T T 0 192.0.2.7 60.0 F
        TLSv13 TLS_AES_128_GCM_SHA256 x25519 tls.example F - - T CsiI - - -
        1 GET web.example / - 1.1 curl - 0 5 200 OK - - (empty) - - - - - - - - -
        AS ann/CORP.LOCAL krbtgt/CORP.LOCAL T - - 9.0 aes T T - - - -
        bob PC CORP DC dc.corp.local corp.local T
        bad_TCP_checksum - F zeek TCP
        """
            .lines()
            .map(rest -> ("1.0 Cabc 10.0.0.1 5000 10.0.0.2 80 " + rest).replace(' ', '\t'))
            .collect(Collectors.joining("\n"));
    ParsedBody body = read(as(BodyFormat.ZEEK, "name-to-address"), log);
    assertThat(pairs(body))
        .containsExactly(
            "host:10.0.0.1 host:10.0.0.2",
            "host:10.0.0.1 domain:dns.example",
            "domain:dns.example host:192.0.2.7",
            "host:10.0.0.1 domain:old.example",
            "domain:old.example host:192.0.2.7",
            "host:10.0.0.1 domain:tls.example",
            "domain:tls.example host:10.0.0.2",
            "host:10.0.0.1 domain:web.example",
            "domain:web.example host:10.0.0.2",
            "account:ann@corp host:10.0.0.1",
            "account:bob@corp host:10.0.0.1");
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(8);
    assertThat(recognise(log)).contains(BodyFormat.ZEEK);
  }

  @Test
  void aControlByteInANameGivesTheSameLinkFromZeeksTsvAsFromItsJson() {
    String tsv = "#fields\tts\tid.orig_h\tquery\n1\t10.0.0.1\ta\\x07\\x00.example\n";
    String json = Bodies.json("{'ts':1,'id.orig_h':'10.0.0.1','query':'a\\\\x07\\\\x00.example'}");
    for (String log : List.of(json, tsv)) {
      assertThat(pairs(read(as(BodyFormat.ZEEK), log)))
          .containsExactly("host:10.0.0.1 domain:a\\x07\\x00.example");
    }
  }

  @Test
  void aZeekLogThatHasNoTimesIsOfAnotherKindAndIsNotRefused() {
    String log = "#path\tloaded_scripts\n#fields\tname\n/site/local.zeek\n";
    assertThat(read(as(BodyFormat.ZEEK), log).skipped()).isEqualTo(Map.of("other_kind", 1L));
  }

  @Test
  void csvColumnsAreNamedByTheHeader() {
    String csv =
        "\ufeffnote,Target,Source,tags,time,sensor\r\n"
            + "x,\"b,\"\"c\"\"\",a,t;u;t,2026-01-01T00:00:00Z,s\r\n"
            + "x,\"open,a,,,\r\n"
            + "x,b,a\r\n"
            + ",d,c,,,\r\n";
    ParsedBody body = read(as(BodyFormat.CSV), csv);
    assertThat(links(body))
        .containsExactly(
            new Link("a", "b,\"c\"", Instant.parse("2026-01-01T00:00:00Z"), "s", List.of("t", "u")),
            new Link("c", "d", NOW, "probe", List.of()));
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(3, 4);
    assertThat(recognise(csv)).contains(BodyFormat.CSV);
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
  void aZeekConnectionWithoutItsHeaderHasItsKind() {
    String row = "7.0\tCabc\t10.0.0.1\t1032\t10.0.0.2\t22\ttcp\tssh\t0.4\t601\t383\tSF\n";

    assertThat(links(read(as(BodyFormat.ZEEK), row)))
        .extracting(Link::kind)
        .containsExactly("tcp/22");
  }

  @Test
  void csvThatRepeatsItsHeaderMakesNoLinkOfIt() {
    assertThat(links(read(as(BodyFormat.CSV), "src,dst\na,b\nsrc,dst\nc,d\n")))
        .extracting(Link::src)
        .containsExactly("a", "c");
  }

  @Test
  void csvFilesThatWereJoinedAreEachReadByTheirOwnHeader() {
    String csv = "src,dst\na,b\n\ufeffTarget,Source\nd,c\ntime,src,dst\n7,e,f\n";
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
    assertThat(links(read(as(BodyFormat.CSV), "src,dst,tags\n'=a,b,[x];[1]\nc,d,[1]\n")))
        .containsExactly(
            new Link("'=a", "b", NOW, "probe", List.of("[x]", "[1]")),
            new Link("c", "d", NOW, "probe", List.of("[1]")));
  }

  @Test
  void csvWithoutAHeaderHasTheColumnsInTheContractsOrder() {
    assertThat(links(read(as(BodyFormat.CSV), "a,b\nc,d,7,s,t\nsrc,dst\nlonely\n")))
        .containsExactly(
            new Link("a", "b", NOW, "probe", List.of()),
            new Link("c", "d", Instant.ofEpochSecond(7), "s", List.of("t")),
            new Link("src", "dst", NOW, "probe", List.of()));
  }

  @Test
  void edgesAreTwoNamesAndPerhapsSeconds() {
    String edges = "# from, to\n1\t2\n\n  3   #4 7.5 # why\n5\n6 7 soon\n8 9 1 1\n";
    ParsedBody body = read(as(BodyFormat.EDGES), edges);
    assertThat(links(body))
        .containsExactly(
            new Link("1", "2", NOW, "probe", List.of()),
            new Link("3", "#4", Instant.ofEpochMilli(7500), "probe", List.of()));
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(5, 6, 7);
    assertThat(recognise(edges)).contains(BodyFormat.EDGES);
  }

  @Test
  void aHeadMayEndInTheMiddleOfARecord() {
    assertThat(recognise(Bodies.json("[\n{'src':'a','dst':'b','ti"))).contains(BodyFormat.LINKS);
  }

  @Test
  void whatIsNoFormatIsNotRecognised() {
    for (String head : List.of("", "{}", "[1]", "Dear sir or madam", "a,\0b", "# only this")) {
      assertThat(recognise(head)).isEmpty();
    }
  }

  private static Optional<BodyFormat> recognise(String head) {
    return BodyFormat.recognise(head.getBytes(UTF_8));
  }
}
