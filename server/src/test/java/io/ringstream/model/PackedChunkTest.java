package io.ringstream.model;

import static io.ringstream.model.Chunks.linksOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class PackedChunkTest {
  private final Random random = new Random(1);

  @Property(tries = 200)
  void anyLinksComeBackAsTheyWentIn(@ForAll("links") List<Link> links) {
    assertRoundTrip(links);
  }

  @Property(tries = 200)
  void anOutlineSaysWhatTheUnpackedChunkDoes(@ForAll("links") List<Link> links) {
    Assume.that(!links.isEmpty());
    PackedChunk packed = Chunks.pack(links);

    assertThat(packed.outline())
        .usingRecursiveComparison()
        .isEqualTo(ChunkOutline.of(packed.unpack()));
  }

  @Example
  void theLargestLinksComeBack() {
    assertRoundTrip(Stream.generate(this::largestLink).limit(300).toList());
  }

  @Example
  void aChunkFullOfBothRowsAndTextComesBack() {
    int nameBytes = ChunkBuilder.MAX_TEXT_BYTES / Chunk.MAX_LINKS / 3;
    var links = new ArrayList<Link>();
    while (links.size() < Chunk.MAX_LINKS - 1) {
      links.add(
          new Link(
              noise(nameBytes), noise(nameBytes), extremeTime(), noise(15), List.of(noise(4))));
    }
    links.add(largestLink());

    assertThat(assertRoundTrip(links)).hasSize(1);
  }

  @Example
  void manyDistinctSetsOfEmptyTagsComeBack() {
    var links = new ArrayList<Link>();
    for (int row = 0; row < 3 * Chunk.MAX_LINKS; row++) {
      List<String> tags =
          Stream.generate(() -> noise(random.nextInt(2))).limit(Link.MAX_TAGS).toList();
      links.add(new Link("a", "a", extremeTime(), "", tags));
    }
    assertRoundTrip(links);
  }

  @Property(tries = 50)
  void aLinkComesBackHoweverManyTagsTaggingsHaveAdded(
      @ForAll @IntRange(min = 250, max = 260) int count) {
    List<String> tags = IntStream.range(0, count).mapToObj(i -> "incident-" + i).toList();
    assertRoundTrip(List.of(new Link("a", "b", Instant.EPOCH, "", tags), largestLink()));
  }

  @Example
  void aChunkOfVersion0IsReadAndItsLinksGetTheArrivalOfTheUpgradeEvenAmongNewerOnes() {
    var old = new Link("a", "b", Instant.ofEpochMilli(7), "s", List.of("t"));
    Link recent = largestLink();
    var merged = new ChunkMerger();
    merged.add(Chunks.OF_VERSION_0.unpack(), 0);
    merged.add(Chunks.of(List.of(recent)), 0);

    Chunk chunk = merged.finish().getFirst().unpack().receivedByDefaultAt(9_999);

    assertThat(linksOf(Chunks.OF_VERSION_0)).containsExactly(old);
    assertThat(chunk.link(0).asSent()).isEqualTo(old);
    assertThat(chunk.link(0).received()).isEqualTo(Instant.ofEpochSecond(9));
    assertThat(chunk.link(1)).isEqualTo(recent);
  }

  @Example
  void theKindSenderAndArrivalOfOneBatchCostNothingPerLink() {
    Instant now = Instant.parse("2026-05-05T05:05:05Z");
    var sent = new ArrayList<Link>();
    var saved = new ArrayList<Link>();
    for (int row = 0; row < 1_000; row++) {
      sent.add(new Link("a" + row, "b", now, "s", List.of()));
      saved.add(new Link("a" + row, "b", now, "s", List.of(), "dns", "token", now));
    }

    assertThat(Chunks.pack(saved).plainBytes() - Chunks.pack(sent).plainBytes()).isLessThan(16);
  }

  @Provide
  Arbitrary<List<Link>> links() {
    Arbitrary<String> name = text(Link.MAX_NAME_BYTES).filter(text -> !text.isEmpty());
    Arbitrary<Instant> time =
        Arbitraries.longs()
            .between(Link.MIN_TIME_MILLIS, Link.MAX_TIME_MILLIS)
            .map(Instant::ofEpochMilli);
    Arbitrary<List<String>> tags = text(Link.MAX_TAG_BYTES).list().ofMaxSize(Link.MAX_TAGS);
    Arbitrary<Instant> received =
        time.map(any -> any.truncatedTo(ChronoUnit.SECONDS))
            .filter(any -> !any.equals(Instant.EPOCH));
    return Combinators.combine(
            name,
            name,
            time,
            text(Link.MAX_SENSOR_BYTES),
            tags,
            text(Link.MAX_KIND_BYTES),
            text(Link.MAX_SENDER_BYTES),
            received)
        .as(Link::new)
        .list()
        .ofMinSize(1)
        .ofMaxSize(100);
  }

  private static Arbitrary<String> text(int maxBytes) {
    return Arbitraries.oneOf(
        Arbitraries.of("", "a", "host:10.1.2.3", "🙂"),
        Arbitraries.strings().withCharRange(' ', '\ud7ff').ofMaxLength(maxBytes / 3));
  }

  private Link largestLink() {
    return new Link(
        noise(Link.MAX_NAME_BYTES),
        noise(Link.MAX_NAME_BYTES),
        extremeTime(),
        noise(Link.MAX_SENSOR_BYTES),
        Stream.generate(() -> noise(Link.MAX_TAG_BYTES)).limit(Link.MAX_TAGS).toList(),
        noise(Link.MAX_KIND_BYTES),
        noise(Link.MAX_SENDER_BYTES),
        extremeTime().truncatedTo(ChronoUnit.SECONDS));
  }

  private Instant extremeTime() {
    return Instant.ofEpochMilli(random.nextBoolean() ? Link.MIN_TIME_MILLIS : Link.MAX_TIME_MILLIS);
  }

  private String noise(int bytes) {
    return new String(random.ints(bytes, ' ', '~').toArray(), 0, bytes);
  }

  private static List<PackedChunk> assertRoundTrip(List<Link> links) {
    var builder = new ChunkBuilder();
    var chunks = new ArrayList<PackedChunk>();
    for (Link link : links) {
      if (builder.isFull()) {
        chunks.add(PackedChunk.of(builder.take()));
      }
      builder.add(link);
    }
    chunks.add(PackedChunk.of(builder.take()));

    assertThat(chunks.stream().flatMap(packed -> linksOf(packed).stream()).toList())
        .isEqualTo(links);
    for (PackedChunk packed : chunks) {
      var times =
          linksOf(packed).stream().mapToLong(l -> l.time().toEpochMilli()).summaryStatistics();
      assertThat(packed.links()).isEqualTo(times.getCount());
      assertThat(packed.earliestMillis()).isEqualTo(times.getMin());
      assertThat(packed.latestMillis()).isEqualTo(times.getMax());
    }
    return chunks;
  }
}
