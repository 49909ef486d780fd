package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.api.Receipt.Problem;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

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
  void aStrayObjectBeforeZeekRowsWithoutAHeaderCostsNoRow() {
    String bare = "1.0 Cabc 10.0.0.1 5000 10.0.0.2 80 tcp - 0.1 5 6 SF T F 0 ShAD 1 2 3 4 -";

    assertThat(pairs(read(as(BodyFormat.ZEEK), "{\"level\":\"warn\"}\n" + bare.replace(' ', '\t'))))
        .containsExactly("host:10.0.0.1 host:10.0.0.2");
  }

  @Test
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
  void aZeekConnectionWithoutItsHeaderHasItsKind() {
    String row = "7.0\tCabc\t10.0.0.1\t1032\t10.0.0.2\t22\ttcp\tssh\t0.4\t601\t383\tSF\n";

    assertThat(links(read(as(BodyFormat.ZEEK), row)))
        .extracting(Link::kind)
        .containsExactly("tcp/22");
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
