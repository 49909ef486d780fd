package io.ringstream.predicate.eval;

import static io.ringstream.predicate.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cel.common.CelException;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.Samples;
import io.ringstream.predicate.compile.Interpreter;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;

class LinkPredicateTest {
  @Property(tries = 4_000, edgeCases = EdgeCasesMode.NONE)
  void matchesWhatCelsOwnInterpreterMatches(
      @ForAll("expressions") String cel, @ForAll("links") List<Link> links) throws CelException {
    BitSet matched = unlessTagLoopsAreTooMuch(cel).matches(Chunks.of(links));

    var interpreter = new Interpreter(cel, NOW);
    var expected = new BitSet();
    for (int row = 0; row < links.size(); row++) {
      expected.set(row, interpreter.test(links.get(row)));
    }
    assertThat(matched).isEqualTo(expected);
    Statistics.label("splits the chunk")
        .collect(!matched.isEmpty() && matched.cardinality() < links.size())
        .coverage(coverage -> coverage.check(true).percentage(share -> share > 20));
  }

  @Property(tries = 1_000, edgeCases = EdgeCasesMode.NONE)
  void aTagChangesMatchesOnlyAsItsEffectSays(
      @ForAll("expressions") String cel, @ForAll("links") List<Link> links) {
    LinkPredicate predicate = unlessTagLoopsAreTooMuch(cel);
    Formula formula = PredicateCompiler.compile(cel, NOW);
    Chunk chunk = Chunks.of(links);
    BitSet before = predicate.matches(chunk);
    var all = new BitSet();
    all.set(0, links.size());
    for (String tag : links.stream().flatMap(link -> link.tags().stream()).distinct().toList()) {
      TagEffect effect = TagEffect.of(formula, tag);
      BitSet changed = predicate.matches(chunk.tagged(all, tag));
      changed.xor(before);
      assertThat(changed.stream())
          .allMatch(row -> before.get(row) ? effect.mayRemove() : effect.mayAdd());
    }
  }

  @Property(tries = 2_000, edgeCases = EdgeCasesMode.NONE)
  void matchesNoLinkBeyondItsReach(
      @ForAll("expressions") String cel, @ForAll("links") List<Link> links) {
    BitSet matched = unlessTagLoopsAreTooMuch(cel).matches(Chunks.of(links));
    Reach reach = Reach.of(PredicateCompiler.compile(cel, NOW)).orElse(null);
    Statistics.label("has a reach and a match")
        .collect(reach != null && !matched.isEmpty())
        .coverage(coverage -> coverage.check(true).count(count -> count > 10));
    if (reach != null) {
      BitSet reached = LinkPredicate.of(reach.formula()).matches(Chunks.of(links));
      assertThat(matched.stream()).allMatch(reached::get);
      // The table must forget exactly the entries whose links are read again.
      for (int row = 0; row < links.size(); row++) {
        Link link = links.get(row);
        assertThat(reached.get(row))
            .isEqualTo(
                Reach.hourOf(link.time().toEpochMilli()) < reach.hours()
                    || reach.names().contains(link.src())
                    || reach.names().contains(link.dst()));
      }
    }
  }

  @Property(tries = 2_000, edgeCases = EdgeCasesMode.NONE)
  void verdictHoldsForEveryLinkInItsRange(
      @ForAll("expressions") String cel,
      @ForAll("links") List<Link> links,
      @ForAll("times") long oneEnd,
      @ForAll("times") long otherEnd) {
    long earliest = Math.min(oneEnd, otherEnd);
    long latest = Math.max(oneEnd, otherEnd);
    List<Link> within = links.stream().map(link -> clamped(link, earliest, latest)).toList();
    LinkPredicate predicate = unlessTagLoopsAreTooMuch(cel);

    RangeMatch verdict = predicate.over(earliest, latest);

    if (verdict != RangeMatch.SOME) {
      assertThat(predicate.matches(Chunks.of(within)).cardinality())
          .isEqualTo(verdict == RangeMatch.ALL ? within.size() : 0);
    }
    boolean wide = predicate.over(Link.MIN_TIME_MILLIS, Link.MAX_TIME_MILLIS) == verdict;
    Statistics.label("settled by the range")
        .collect(!wide)
        .coverage(coverage -> coverage.check(true).count(count -> count > 30));
  }

  @Example
  void weeklyCutSkipsWhatIsRecentAndReadsWhatIsOld() {
    LinkPredicate cut = predicate("time < now - duration('720h') && !('incident-7' in tags)");
    long firstKept = Instant.parse("2026-02-27T01:00:00.001Z").toEpochMilli();

    assertThat(cut.over(firstKept, Link.MAX_TIME_MILLIS)).isEqualTo(RangeMatch.NONE);
    assertThat(cut.over(firstKept - 1, firstKept)).isEqualTo(RangeMatch.SOME);
    assertThat(cut.over(0, firstKept - 1)).isEqualTo(RangeMatch.SOME);
  }

  @Example
  void windowOfTimeTakesWholeRangesWithinIt() {
    LinkPredicate window = predicate("time >= timestamp(10) && time < timestamp(20)");

    assertThat(window.over(10_000, 19_999)).isEqualTo(RangeMatch.ALL);
    assertThat(window.over(9_999, 19_999)).isEqualTo(RangeMatch.SOME);
    assertThat(window.over(10_000, 20_000)).isEqualTo(RangeMatch.SOME);
    assertThat(window.over(20_000, 30_000)).isEqualTo(RangeMatch.NONE);
  }

  @Example
  void timeArithmeticIsExactWhereCelWouldOverflow() {
    var firstAndLast =
        Chunks.of(
            LongStream.of(Link.MIN_TIME_MILLIS, Link.MAX_TIME_MILLIS)
                .mapToObj(time -> new Link("a", "b", Instant.ofEpochMilli(time), "", List.of()))
                .toList());

    for (String old :
        List.of(
            "now - time > duration('720h')",
            "time + duration('1h') < now",
            "time - duration('1h') < now",
            "(now - time).getHours() > 24")) {
      assertThat(predicate(old).matches(firstAndLast).stream()).as(old).containsExactly(0);
    }
  }

  @Example
  void saysWhetherItReadsTags() {
    assertThat(predicate("time < now && !('a' in tags)").readsTags()).isTrue();
    assertThat(predicate("size(src) < size(tags)").readsTags()).isTrue();
    assertThat(predicate("time < now && src == 'tags'").readsTags()).isFalse();
  }

  private static Link clamped(Link link, long earliest, long latest) {
    var time = Instant.ofEpochMilli(Math.clamp(link.time().toEpochMilli(), earliest, latest));
    return new Link(
        link.src(),
        link.dst(),
        time,
        link.sensor(),
        link.tags(),
        link.kind(),
        link.sender(),
        link.received());
  }

  private static LinkPredicate predicate(String cel) {
    return LinkPredicate.of(PredicateCompiler.compile(cel, NOW));
  }

  /** Any other refusal of a sample is a failure. */
  private static LinkPredicate unlessTagLoopsAreTooMuch(String cel) {
    boolean isTooCostly = false;
    try {
      return predicate(cel);
    } catch (Refusal refusal) {
      isTooCostly = refusal.detail().startsWith("This costs too much");
      Assume.that(
          !isTooCostly && !refusal.detail().startsWith("Searches of tags are nested too deeply"));
      throw refusal;
    } finally {
      // One search of tags within another counts 256 times. About one sample in 60,000 is rightly
      // refused for that.
      Statistics.label("costs too much")
          .collect(isTooCostly)
          .coverage(coverage -> coverage.check(true).count(count -> count <= 10));
    }
  }

  @Provide
  Arbitrary<String> expressions() {
    return Samples.expressions();
  }

  @Provide
  Arbitrary<List<Link>> links() {
    return Samples.links();
  }

  @Provide
  Arbitrary<Long> times() {
    return Samples.times();
  }
}
