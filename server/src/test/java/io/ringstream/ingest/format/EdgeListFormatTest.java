package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.NOW;
import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static io.ringstream.ingest.format.TableLayoutTest.stating;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Link;
import io.ringstream.api.Receipt.Problem;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EdgeListFormatTest {
  @Test
  void edgesAreTwoNamesAndPerhapsSeconds() {
    String edges = "# from, to\n1\t2\n% 5 7\n  3   #4 7.5 # why\n5\n6 7 soon\n8 9 1 1\n";
    ParsedBody body = edges(edges);

    assertThat(links(body))
        .containsExactly(
            new Link("1", "2", NOW, "probe", List.of()),
            new Link("3", "#4", Instant.ofEpochMilli(7500), "probe", List.of()));
    assertThat(body.firstProblems()).extracting(Problem::line).containsExactly(5, 6, 7);
    assertThat(body.warnings()).anyMatch(it -> it.contains("time of their arrival"));
    assertThat(recognise(edges)).contains(BodyFormat.EDGES);
  }

  @Test
  void anEdgeListWithWeightsForTimesGetsAWarning() {
    assertThat(edges("u v 0.5\nv w 3\n").warnings()).hasSize(1);
    assertThat(edges("v w 1767225600\n").warnings()).isEmpty();
  }

  @Test
  void listedColumnsLeaveOutAWeight() {
    assertThat(links(read(stating(BodyFormat.EDGES, "src,dst,-,time"), "u v 0.5 1767225600\n")))
        .containsExactly(new Link("u", "v", Instant.ofEpochSecond(1767225600), "probe", List.of()));
  }

  @Test
  void aLineThatLacksANameOrItsTimeIsReported() {
    for (String line :
        List.of(
            "c\t\t1767225600",
            "\td\t1767225600",
            "c 1767225600",
            "7 1767225600",
            "c\td\t",
            "c d #DIV/0!",
            "c d ########",
            "#N/A d 1767225600",
            "c NULL 1767225600",
            "Total 1",
            "End report")) {
      ParsedBody body = edges("a b 1767225600\n" + line + "\n");

      assertThat(pairs(body)).as(line).containsExactly("a b");
      assertThat(body.firstProblems()).as(line).hasSize(1);
    }
  }

  @Test
  void anEmptyCellInTheFirstLineCostsNoOther() {
    for (String first : List.of("c\td\t", "c\t\t1767225600")) {
      assertThat(pairs(edges(first + "\na\tb\t1767225600\n"))).containsExactly("a b");
    }
  }

  @Test
  void headersTotalsAndCellsOfCsvAreNoLinks() {
    for (String line :
        List.of(
            "Account\tMachine",
            "src dst",
            "TOTAL\t2",
            "(2 rows)",
            "c, d",
            "\"c\" \"d\"",
            "Ann Lee\t42")) {
      ParsedBody body = edges(line + "\na\tb\n");

      assertThat(pairs(body)).as(line).containsExactly("a b");
      assertThat(body.firstProblems()).as(line).hasSize(1);
    }
    assertThat(pairs(read(stating(BodyFormat.EDGES, "src,dst"), "client server\n")))
        .containsExactly("client server");
  }

  @Test
  void twoWordsAboveLinesOfAnotherShapeAreRefused() {
    for (String row : List.of("a\tb\n", "a b 1767225600\n")) {
      assertThat(refusal(as(BodyFormat.EDGES), "Weekly logons\n" + row))
          .hasMessageContainingAll("'Weekly logons'", "may be a title");
    }
  }

  @Test
  void aBatchMayBeginWithItsOnlyLinkOfPlainNames() {
    assertThat(pairs(edges("ann laptop\nbob 10.0.0.1\ncid 10.0.0.2\n"))).hasSize(3);
  }

  @Test
  void aBatchMayBeginWithTwoPlainNamesAboveAddresses() {
    var body = edges("web02 db01\nhost:a host:b\n1 2\n");

    assertThat(pairs(body)).hasSize(3);
    assertThat(body.warnings()).anyMatch(it -> it.contains("title"));
  }

  @Test
  void twoPlainWordsAboveOthersAreALink() {
    assertThat(pairs(edges("Sales network\nSupport printer\n1 2\n3 4\n")))
        .startsWith("Sales network");
  }

  @Test
  void anEdgeListIsRecognisedOnlyIfItsFirstLineCannotBeAHeader() {
    for (String first : List.of("Utilisateur Poste", "Host1\tHost2", "Logon report 2026")) {
      assertThat(recognise(first + "\n1 2\n")).isNotEqualTo(Optional.of(BodyFormat.EDGES));
    }
    for (String first :
        List.of("1 2", "host:a\t10.0.0.1", "ann pc 1767225600", "ann\t\t1767225600")) {
      assertThat(recognise(first + "\n")).contains(BodyFormat.EDGES);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A title of two plain words above addresses is saved as a link",
      withExceptions = KnownBug.class)
  void aTitleAboveOnlyAddressesIsNoLink() {
    var body = edges("# x\nSales network\nhost:a host:b\n1 2\n");

    KnownBug.showsIn(() -> assertThat(pairs(body)).hasSize(2));
  }

  private static ParsedBody edges(String body) {
    return read(as(BodyFormat.EDGES), body);
  }

  private static Optional<BodyFormat> recognise(String head) {
    return BodyFormat.recognise(head.getBytes(UTF_8));
  }
}
