package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.ringstream.api.Json;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.ParseOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class SplitterTest {
  enum Layout {
    LINES,
    BACK_TO_BACK,
    ARRAY,
    INDENTED_ARRAY
  }

  @Property(tries = 200)
  void everyJsonRecordArrivesWholeAndOnce(
      @ForAll @Size(max = 20)
          List<
                  @Chars({'{', '}', '[', ']', '"', '\\', ',', '\n', 'é'}) @StringLength(max = 6)
                  String>
              names,
      @ForAll Layout layout,
      @ForAll @IntRange(min = 1, max = 200) int excerptBytes)
      throws IOException {
    List<Object> records =
        names.stream().<Object>map(name -> Map.of("a", List.of(Map.of("b", name)))).toList();
    var arrived = new ArrayList<>();
    for (Excerpt excerpt : split(BodyFormat.LINKS, spell(records, layout), excerptBytes)) {
      var objects = Json.MAPPER.readerFor(Object.class).readValues(excerpt.body()).readAll();
      assertThat(objects).hasSize(excerpt.records());
      arrived.addAll(objects);
    }
    assertThat(arrived).isEqualTo(records);
  }

  @Example
  void noBatchEndsInACsvCellThatSpansLinesAndItsTextIsNoHeader() {
    String row = "a,b,\"x\ndst,src,note\ny\"\n";
    assertThat(split(BodyFormat.CSV, "src,dst,note\n" + row + "c,d,z\n", 1))
        .extracting(SplitterTest::text)
        .containsExactly("src,dst,note\n" + row, "src,dst,note\nc,d,z\n");
  }

  @Example
  void csvHeaderAfterAStrayQuoteHoldsForTheLaterBatches() {
    assertThat(split(BodyFormat.CSV, "src,dst\na,\"b\ndst,src\nd,c\n\"f\",e\n", 1))
        .extracting(SplitterTest::text)
        .containsExactly("src,dst\na,\"b\ndst,src\nd,c\n", "dst,src\n\"f\",e\n");
  }

  @Example
  void batchThatHasItsMostRecordsDoesNotEndInACell() {
    String csv = "src,dst\n" + "a,b\n".repeat(39_999) + "a,\"b\nc,d\ne\"\nf,g\n";

    assertThat(text(split(BodyFormat.CSV, csv, 1 << 20).getLast())).isEqualTo("src,dst\nf,g\n");
  }

  @Example
  void quoteThatStaysOpenTooLongStopsTheInputBeforeItsLine() {
    byte[] csv = ("src,dst\na,b\nc,\"d\n" + "x,y\n".repeat(5_000) + "\"\n").getBytes(UTF_8);
    var excerpts = new ArrayList<Excerpt>();
    var splitter = new Splitter(BodyFormat.CSV, false, 1 << 20, excerpts::add);

    assertThatThrownBy(() -> splitter.feed(csv, csv.length))
        .hasMessageContainingAll("Line 3: a quote opens", "remove the quote");

    splitter.flush();
    assertThat(excerpts).extracting(SplitterTest::text).containsExactly("src,dst\na,b\n");
  }

  @Example
  void lineThatIsCutShortDoesNotSwallowTheRest() {
    assertThat(split(BodyFormat.SURICATA, "{\"a\":{\"b\":\"x\n{\"c\":1}\n{\"d\":2}\n", 1))
        .extracting(SplitterTest::text)
        .containsExactly("{\"a\":{\"b\":\"x\n{\"c\":1}", "{\"d\":2}");
  }

  @Example
  void everyPieceOfZeeksTableHasTheHeaderInForceAndKnowsItsLine() {
    String log = "#separator ,\n#path,a\n#fields,x\n1\n\n2\n#close,now\n#separator ,\n#fields,y\n3";
    assertThat(split(BodyFormat.ZEEK, log, 1))
        .extracting(
            SplitterTest::text,
            excerpt -> excerpt.lineInInput((int) excerpt.header().lines().count() + 1))
        .containsExactly(
            tuple("#separator ,\n#path,a\n#fields,x\n1\n", 4L),
            tuple("#separator ,\n#path,a\n#fields,x\n2\n", 6L),
            tuple("#separator ,\n#fields,y\n3", 10L));
  }

  @Example
  void firstRowOfCsvIsRepeatedOnlyIfItIsAHeader() {
    assertThat(split(BodyFormat.CSV, "dst,src\r\na,b\r\nc,d\r\n", 1))
        .extracting(SplitterTest::text)
        .containsExactly("dst,src\na,b\r\n", "dst,src\nc,d\r\n");
    assertThatThrownBy(() -> split(BodyFormat.CSV, "a,b\nc,d\n", 1))
        .hasMessageContainingAll("'a,b'", "--columns");
  }

  @Example
  void rowThatSpellsTitlesIsALinkWhereverABatchBegins() {
    byte[] rows = "a,b,1767225600\nclient-host,server-host,1767225600\n".getBytes(UTF_8);
    var declared = new Declarations(Map.of(Declarations.COLUMNS, "src,dst,time"));
    var reading =
        new ParseOptions(BodyFormat.CSV, false, "", null, List.of(), Set.of(), 0).with(declared);
    var excerpts = new ArrayList<Excerpt>();

    new Splitter(BodyFormat.CSV, false, 1, declared.columns(), excerpts::add)
        .feed(rows, rows.length);

    assertThat(excerpts)
        .map(
            it ->
                new BodyParser()
                    .read(new ByteArrayInputStream(it.body()), null, reading, _ -> {})
                    .links())
        .containsExactly(1, 1);
  }

  @Example
  void titlesAreSentOnceWithTheHeaderBelowThem() {
    String start = "Report\n# by fw\n\nMonday\nsrc\tdst\t\n";

    assertThat(split(BodyFormat.CSV, start + "a\tb\t\"x\ny\"\nc\td\t\n", 1))
        .extracting(SplitterTest::text, Excerpt::firstLine)
        .containsExactly(
            tuple(start, 1L),
            tuple("src\tdst\t\na\tb\t\"x\ny\"\n", 6L),
            tuple("src\tdst\t\nc\td\t\n", 8L));
  }

  @Example
  void linesAfterAnOpenQuoteWaitHoweverOftenTheInputPauses() {
    byte[] start = "src,dst,note\na,b,\"it said:\nc,d,hello\n".getBytes(UTF_8);
    var excerpts = new ArrayList<Excerpt>();
    var splitter = new Splitter(BodyFormat.CSV, false, 1, excerpts::add);

    splitter.feed(start, start.length);
    splitter.flush();
    assertThat(excerpts).isEmpty();
    assertThat(splitter.openQuoteLine()).isEqualTo(2);

    splitter.feed("\"\n".getBytes(UTF_8), 2);
    assertThat(excerpts)
        .extracting(SplitterTest::text)
        .containsExactly(new String(start, UTF_8) + "\"\n");
  }

  @Example
  void csvFilesThatWereJoinedEachKeepTheirOwnHeader() {
    assertThat(split(BodyFormat.CSV, "dst,src\na,b\nsource,target,time\nc,d,1\ne,f,2\n", 1))
        .extracting(SplitterTest::text)
        .containsExactly(
            "dst,src\na,b\n", "source,target,time\nc,d,1\n", "source,target,time\ne,f,2\n");
  }

  @Example
  void headerAfterACommentIsRepeated() {
    assertThat(split(BodyFormat.CSV, "sep=,\n# by fw-1, today\ndst,src\na,b\nc,d\n", 1))
        .extracting(SplitterTest::text, Excerpt::firstLine)
        .containsExactly(tuple("dst,src\na,b\n", 4L), tuple("dst,src\nc,d\n", 5L));
  }

  @Example
  void arrayThatIsCutShortBetweenRecordsIsAnError() {
    for (String input : List.of("[{},\n{},\n", "[{}", "[", "[{},\n[{}]")) {
      assertThatThrownBy(() -> split(BodyFormat.LINKS, input, 1))
          .hasMessageContaining("no closing bracket");
    }
    assertThat(split(BodyFormat.SURICATA, "[warn\n{}\n", 1)).hasSize(2);
  }

  @Example
  void noExcerptHasSoManyRecordsThatItsBadOnesCouldRefuseItsGoodOnes() {
    assertThat(split(BodyFormat.CSV, "src,dst\na,b\n" + ",\n".repeat(80_000), 512 << 10))
        .allMatch(excerpt -> excerpt.records() <= 50_000);
  }

  @Example
  void itemThatIsNoObjectCostsNoOtherOnItsLine() {
    String link = "{\"src\":\"a\",\"dst\":\"b\"}";
    String array = "[null,%s,\"x,{\",%<s,[7,8],%<s,1]".formatted(link);
    var skipping = new ParseOptions(BodyFormat.LINKS, true, "", null, List.of(), Set.of(), 0);

    byte[] body = split(BodyFormat.LINKS, array, 1000).getFirst().body();

    assertThat(
            new BodyParser().read(new ByteArrayInputStream(body), null, skipping, _ -> {}).links())
        .isEqualTo(3);
  }

  @Example
  void strayBytesBetweenObjectsCostNoOtherWhereverABatchEnds() {
    String link = "{\"src\":\"a\",\"dst\":\"b\"}";
    var skipping = new ParseOptions(BodyFormat.LINKS, true, "", null, List.of(), Set.of(), 0);

    var excerpts = split(BodyFormat.LINKS, "%s%<sx%<s%<s;;%<s%<s".formatted(link), 40);

    assertThat(
            excerpts.stream()
                .map(it -> new ByteArrayInputStream(it.body()))
                .mapToInt(body -> new BodyParser().read(body, null, skipping, _ -> {}).links())
                .sum())
        .isEqualTo(6);
  }

  @Example
  void halfWrittenLineWaitsForItsEnd() {
    var excerpts = new ArrayList<Excerpt>();
    var splitter = new Splitter(BodyFormat.EDGES, false, 1000, excerpts::add);
    splitter.feed("a b\nc d".getBytes(UTF_8), 7);
    splitter.flush();
    splitter.feed("e\n".getBytes(UTF_8), 2);
    splitter.flush();
    assertThat(excerpts)
        .extracting(SplitterTest::text, Excerpt::firstLine)
        .containsExactly(tuple("a b\n", 1L), tuple("c de\n", 2L));
  }

  private static String spell(List<Object> records, Layout layout) throws IOException {
    var objects = new ArrayList<String>();
    for (Object record : records) {
      objects.add(Json.MAPPER.writeValueAsString(record));
    }
    return switch (layout) {
      case LINES -> String.join("\n", objects);
      case BACK_TO_BACK -> String.join("", objects);
      case ARRAY -> Json.MAPPER.writeValueAsString(records);
      case INDENTED_ARRAY ->
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(records);
    };
  }

  private static List<Excerpt> split(BodyFormat format, String input, int excerptBytes) {
    byte[] bytes = input.getBytes(UTF_8);
    var excerpts = new ArrayList<Excerpt>();
    var splitter =
        new Splitter(
            format,
            Splitter.isJson(format, Splitter.beginsAsJson(input)),
            excerptBytes,
            excerpts::add);
    splitter.feed(bytes, bytes.length);
    splitter.finish();
    return excerpts;
  }

  private static String text(Excerpt excerpt) {
    return new String(excerpt.body(), UTF_8);
  }
}
