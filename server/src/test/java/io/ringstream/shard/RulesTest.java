package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Order;
import io.ringstream.link.ChunkBuilder;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.PredicateCompiler;
import io.ringstream.store.StoredChunk;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a purge writes must read exactly as the original links did, at every order. */
class RulesTest {
  @TempDir private Path folder;
  private Plan plan = Plans.founding(1);

  @Test
  void purgedLinksReadTheSameEvenIfTheCopyForgetsThatItPurged() {
    List<StoredChunk> original = chunk(List.of(link("a"), link("b", "x"), link("c", "y")));
    // Each of these would do something else if it saw the tags that later ones add.
    cut("'x' in tags");
    tag("z", "'x' in tags || 'y' in tags");
    tag("x", "src != 'c'");
    tag("y", "true");
    List<StoredChunk> purged = purge(original, 0);

    assertThat(read(purged, 4, 4)).containsExactly("a[x, y]", "c[y, z]");
    for (int orders = 1; orders <= 4; orders++) {
      assertThat(read(purged, orders, 4)).isEqualTo(read(original, orders, 0));
      assertThat(read(purged, orders, 0)).isEqualTo(read(original, orders, 0));
    }
    assertThat(purge(purged, 0)).isEqualTo(purged);
  }

  @Test
  void aSensorCannotPassOffItsOwnTagsAsATaggingsToEscapeACut() {
    List<StoredChunk> forged = chunk(List.of(link("a", "#".repeat(Link.MAX_TAG_BYTES), "9 x")));
    cut("true");

    assertThat(read(forged, 1, 0)).isEmpty();
  }

  @Test
  void aChunkThatTagsMakeTooLargeIsSplit() {
    List<StoredChunk> original =
        chunk(IntStream.range(0, 4_000).mapToObj(i -> link("h" + i, "own-" + i)).toList());
    tag("t".repeat(Link.MAX_TAG_BYTES), "true");
    cut("src.endsWith('7')");

    List<StoredChunk> purged = purge(original, 0);

    assertThat(purged).hasSizeGreaterThan(1);
    assertThat(purged.stream().mapToLong(chunk -> chunk.span().length()).sum()).isEqualTo(4_000);
    assertThat(read(purged, 2, 2)).isEqualTo(read(original, 2, 0));
  }

  @Test
  void aTaggingCountsTheLinksThatHaveNoRoomForItsTag() {
    String[] most =
        IntStream.range(0, Link.MAX_TAGS_AFTER_TAGGINGS)
            .mapToObj(i -> "t" + i)
            .toArray(String[]::new);
    StoredChunk stored = chunk(List.of(link("full", most), link("other"))).getFirst();
    tag("more", "true");

    assertThat(new Rules(plan, 0, 1, 0).sift(stored, stored.span()).counts().untaggable()).isOne();
  }

  @Test
  void anOldCopyServesNothingUntilItHasPurgedTheRetiredOrdersFromTheHistory() {
    List<StoredChunk> old = chunk(List.of(link("a"), link("b")));
    tag("keep", "src == 'a'");
    cut("!('keep' in tags)");
    tag("later", "true");
    var entries = plan.orders().stream().map(History::entry).toList();
    plan = plan.retiring(3);
    var history = new History(folder);

    assertThatThrownBy(() -> read(old, 3, 0)).isInstanceOf(PeerFailure.class);
    assertThat(Rules.toPurge(plan, history, 0, 0)).isEmpty();
    history.orders().append(0, entries);

    assertThat(read(purge(old, 0), 3, 3)).containsExactly("a[keep, later]");
  }

  private List<StoredChunk> purge(List<StoredChunk> chunks, int purgedThrough) {
    Rules rules = Rules.toPurge(plan, new History(folder), 0, purgedThrough).orElseThrow();
    return chunks.stream().flatMap(chunk -> rules.purged(chunk).stream()).toList();
  }

  private List<String> read(List<StoredChunk> chunks, int orders, int purgedThrough) {
    var rules = new Rules(plan, 0, orders, purgedThrough);
    var links = new ArrayList<String>();
    for (StoredChunk stored : chunks) {
      Rules.Sifted sifted = rules.sift(stored, stored.span());
      sifted.rows().stream()
          .mapToObj(sifted.chunk()::link)
          .forEach(link -> links.add(link.src() + link.tags()));
    }
    return links;
  }

  private void cut(String drop) {
    order(Order.Kind.CUT, drop, null);
  }

  private void tag(String tag, String where) {
    order(Order.Kind.TAGGING, where, tag);
  }

  private void order(Order.Kind kind, String cel, String tag) {
    int number = plan.placedOrders() + 1;
    var terms =
        new Terms(
            kind, "o" + number, cel, PredicateCompiler.compile(cel, Instant.EPOCH), tag, "desk", 0);
    plan =
        plan.with(
            new Directive(
                number,
                terms,
                number,
                new long[] {10_000},
                new Directive.Done(number, 0, 0, true)));
  }

  private static Link link(String src, String... tags) {
    return new Link(src, "hub", Instant.EPOCH, "", List.of(tags));
  }

  private static List<StoredChunk> chunk(List<Link> links) {
    var builder = new ChunkBuilder();
    links.forEach(builder::add);
    return List.of(StoredChunk.dense(0, PackedChunk.of(builder.take())));
  }
}
