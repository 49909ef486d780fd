package io.ringstream.forest.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.UnionFind;
import io.ringstream.model.LinkAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class JournalFrameTest {
  /** Steps between the extremes take the most bytes, and must still fit a frame. */
  @Property(tries = 200)
  void aFullFrameOfAnyRecordsReadsBackAsItWasWritten(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var written = new JournalFrame();
    var blocks = new ArrayList<List<Long>>();
    var joins = new ArrayList<JournalFrame.Join>();
    while (!written.isFull()) {
      long origin =
          random.nextInt(4) == 0
              ? -random.nextLong(1, 1L << UnionFind.SIZE_BITS)
              : random.nextBoolean() ? address(random) : LinkAddress.dstOf(address(random));
      blocks.add(List.of(random.nextLong(), random.nextLong(), origin));
      written.addBlock(blocks.getLast().get(0), blocks.getLast().get(1), origin);
      var join =
          new JournalFrame.Join(
              block(random), block(random), block(random), block(random), address(random));
      joins.add(join);
      written.addJoin(join.src(), join.dst(), join.root(), join.next(), join.address());
    }

    JournalFrame read =
        new JournalFrame().read(written.drainTo(new byte[StageJournal.MAX_CONTENTS_BYTES]));

    assertThat(
            IntStream.range(0, read.blocks())
                .mapToObj(block -> List.of(read.high(block), read.low(block), read.origin(block))))
        .isEqualTo(blocks);
    assertThat(IntStream.range(0, read.joins()).mapToObj(read::join)).isEqualTo(joins);
  }

  private static long address(RandomGenerator random) {
    return random.nextBoolean()
        ? LinkAddress.of(0, random.nextInt(3))
        : LinkAddress.of(LinkAddress.MAX_SHARDS - 1, (1L << 50) - 1 - random.nextInt(3));
  }

  private static int block(RandomGenerator random) {
    return random.nextBoolean() ? 0 : random.nextInt(1 << 26);
  }
}
