package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RecordsTest {
  /** Steps between the extremes take the most bytes, and must still fit a frame. */
  @Property(tries = 200)
  void aFullFrameOfAnyRecordsReadsBackAsItWasWritten(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var written = new Records();
    var blocks = new ArrayList<List<Long>>();
    var joins = new ArrayList<Records.Join>();
    while (!written.isFull()) {
      long origin =
          random.nextInt(4) == 0
              ? -random.nextLong(1, 1L << Blocks.SIZE_BITS)
              : random.nextBoolean() ? address(random) : Address.dstOf(address(random));
      blocks.add(List.of(random.nextLong(), random.nextLong(), origin));
      written.addBlock(blocks.getLast().get(0), blocks.getLast().get(1), origin);
      var join =
          new Records.Join(
              block(random), block(random), block(random), block(random), address(random));
      joins.add(join);
      written.addJoin(join.src(), join.dst(), join.root(), join.next(), join.address());
    }

    Records read = new Records().read(written.drainTo(new byte[Journal.MAX_CONTENTS_BYTES]));

    assertThat(
            IntStream.range(0, read.blocks())
                .mapToObj(block -> List.of(read.high(block), read.low(block), read.origin(block))))
        .isEqualTo(blocks);
    assertThat(IntStream.range(0, read.joins()).mapToObj(read::join)).isEqualTo(joins);
  }

  private static long address(RandomGenerator random) {
    return random.nextBoolean()
        ? Address.of(0, random.nextInt(3))
        : Address.of(Address.MAX_SHARDS - 1, (1L << 50) - 1 - random.nextInt(3));
  }

  private static int block(RandomGenerator random) {
    return random.nextBoolean() ? 0 : random.nextInt(1 << 26);
  }
}
