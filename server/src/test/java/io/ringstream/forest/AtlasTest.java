package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class AtlasTest {
  private static final Binding BINDING = new Binding(List.of(4, 7, 9));
  private static final int SHARDS = 3;

  /**
   * Shards take turns, tell the sheets late or never, and the smallest sheets forget all the time.
   */
  @Property(tries = 300)
  void whatPassesJoinsExactlyWhatAllTheLinksWould(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 100) int buckets,
      @ForAll @IntRange(min = 2, max = 400) int entities) {
    var random = new SplittableRandom(seed);
    var all = new Groups();
    var passed = new Groups();
    var atlas = new Sheets(buckets * 64L);
    var untold = new ArrayList<Anchoring>();
    for (int run = 0; run < 30; run++) {
      List<List<Link>> bundles =
          Stream.generate(() -> Forest.randomLinks(random, entities, 6)).limit(3).toList();
      bundles.forEach(links -> links.forEach(all::add));
      Thinned thinned = atlas.thin(random.nextInt(SHARDS), bundles, random.nextInt(12));
      thinned.links().forEach(passed::add);
      assertThat(passed.all()).isEqualTo(all.all());

      untold.add(random.nextInt(untold.size() + 1), thinned.anchoring());
      while (!untold.isEmpty() && random.nextBoolean()) {
        atlas.tell(untold.removeLast());
      }
    }
  }

  @Test
  void aLinkBetweenEntitiesThatOtherShardsJoinedIsHeldBack() {
    var atlas = new Sheets(4096);
    atlas.feed(0, Forest.link(1, 2), Forest.link(2, 3));
    atlas.feed(1, Forest.link(3, 4));

    assertThat(
            atlas.feed(
                2, Forest.link(1, 4), Forest.link(2, 2), Forest.link(4, 5), Forest.link(6, 6)))
        .containsExactly(Forest.link(4, 5), Forest.link(6, 6));
  }

  @Test
  void aMemberThatMissedItsGroupsMergerCostsOneLinkAndThenAgrees() {
    var atlas = new Sheets(4096);
    atlas.feed(0, Forest.link(1, 2));
    atlas.feed(1, Forest.link(3, 4));
    atlas.feed(2, Forest.link(2, 3));

    assertThat(atlas.feed(0, Forest.link(1, 4))).hasSize(1);
    assertThat(atlas.feed(1, Forest.link(2, 4))).isEmpty();
  }

  @Test
  void aNodeThatLeavesMovesOnlyItsOwnEntities() {
    var fewer = new Binding(List.of(4, 9));
    int moved = 0;
    for (long high = 0; high < 8192; high++) {
      int before = BINDING.nodes().get(BINDING.sheetOf(high));
      if (before == 7) {
        moved++;
      } else {
        assertThat(fewer.nodes().get(fewer.sheetOf(high))).isEqualTo(before);
      }
    }
    assertThat(moved).isBetween(2500, 3000);
  }

  private record Thinned(Anchoring anchoring, List<Link> links) {}

  /** Small enough to live on the heap, so there is nothing to close. */
  private static final class Sheets {
    private final List<Sheet> sheets;
    private final List<Link> stored = new ArrayList<>();

    Sheets(long bytesEach) {
      sheets = BINDING.nodes().stream().map(_ -> new Sheet(bytesEach)).toList();
    }

    List<Link> feed(int shard, Link... links) {
      Thinned thinned = thin(shard, List.of(List.of(links)), -1);
      tell(thinned.anchoring());
      return thinned.links();
    }

    Thinned thin(int shard, List<List<Link>> linksOfBundles, int silentSheet) {
      List<Bundle> bundles = linksOfBundles.stream().map(links -> bundle(shard, links)).toList();
      var anchoring = new Anchoring(bundles);
      List<byte[]> questions = anchoring.questions(BINDING);
      anchoring.thin(
          BINDING,
          IntStream.range(0, sheets.size())
              .mapToObj(
                  sheet ->
                      sheet == silentSheet
                          ? new byte[0]
                          : sheets.get(sheet).answer(questions.get(sheet)))
              .toList());
      return new Thinned(anchoring, bundles.stream().flatMap(this::links).toList());
    }

    void tell(Anchoring anchoring) {
      List<byte[]> notes = anchoring.notes(BINDING);
      IntStream.range(0, sheets.size()).forEach(sheet -> sheets.get(sheet).note(notes.get(sheet)));
    }

    private Bundle bundle(int shard, List<Link> links) {
      Bundle bundle = Forest.bundle(Address.of(shard, stored.size()), links);
      stored.addAll(links);
      return bundle;
    }

    private Stream<Link> links(Bundle bundle) {
      return IntStream.range(0, bundle.links())
          .mapToObj(
              link ->
                  stored.get((int) Address.position(bundle.firstAddress) + bundle.offsets[link]));
    }
  }
}
