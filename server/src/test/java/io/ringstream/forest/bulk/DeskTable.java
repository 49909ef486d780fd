package io.ringstream.forest.bulk;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.forest.pairs.AnchorFile;
import io.ringstream.forest.pairs.AnchorNumbers;
import io.ringstream.forest.pairs.NumberSet;
import io.ringstream.forest.pairs.PairBlock;
import io.ringstream.forest.pairs.PairFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The table that one node's share of a desk's links would give, drawn without the links. Sites,
 * their hosts and each host's habits are skewed. A third of the habits lead to other hosts, and one
 * link in twenty has a new domain. The hosts with links of their own are the anchors.
 */
final class DeskTable {
  static final long LINKS = 1_450_000_000;

  private static final int SITES = 2_000;
  private static final int HOSTS = 1 << 13;
  private static final int HABITS = 32;
  private static final int HOURS = 37 * 24;
  private static final double NEW_DOMAINS = 0.05;

  // A name is its kind (2 bits), site (11) and number (15), or a serial number above those.
  private static final int FIRST_SERIAL = 1 << 28;
  private static final int SPREAD = 0x9e3779b9;

  private final SplittableRandom random = new SplittableRandom(1);
  private final BitSet anchors = new BitSet();
  private final BitSet names = new BitSet();

  /** The row's name and the anchor's, each spread over 32 bits, with the sign flipped. */
  private final long[] entries;

  /** It has one site in that many. */
  DeskTable(int divisor) {
    LongStream.Builder drawn = LongStream.builder();
    int serial = FIRST_SERIAL;
    for (int site = divisor / 3; site < SITES; site += divisor) {
      for (int host = 0; host < HOSTS; host++) {
        double links = LINKS * share(site, SITES) * share(host, HOSTS);
        for (int habit = 0; habit < HABITS; habit++) {
          if (random.nextDouble() > Math.exp(-links * (1 - NEW_DOMAINS) * share(habit, HABITS))) {
            int partner = (int) Math.pow(4 * HOSTS + 1, random.nextDouble()) - 1;
            drawn.add(entry(name(habit % 3, site, partner), name(0, site, host)));
          }
        }
        for (int left = (int) (links * NEW_DOMAINS + random.nextDouble()); left > 0; left--) {
          drawn.add(entry(serial++, name(0, site, host)));
        }
      }
    }
    entries = drawn.build().toArray();
    Arrays.parallelSort(entries);
  }

  /** Returns the number of entities. */
  long writeTo(Path folder) {
    var file = new AnchorFile.Writer(open(folder, ForestFileId.Kind.ANCHORS));
    anchors.stream()
        .mapToLong(name -> Integer.toUnsignedLong(name * SPREAD))
        .sorted()
        .forEach(spread -> file.add(low((int) spread), high((int) spread)));
    file.commit();
    writePairs(open(folder, ForestFileId.Kind.PAIRS));
    System.out.printf(
        "%d entities, %d anchors, %d entries%n",
        names.cardinality(), anchors.cardinality(), entries.length);
    return names.cardinality();
  }

  private void writePairs(PagedFileWriter output) {
    LongFunction<MemorySegment> heap = bytes -> MemorySegment.ofArray(new byte[(int) bytes]);
    var numbers = new AnchorNumbers(anchors.cardinality(), heap);
    var file = new PairFile.Writer(output, numbers, new NumberSet(numbers.capacity, heap));
    var block = new PairBlock();
    for (int index = 0; index < entries.length; index++) {
      if (index > 0 && entries[index] == entries[index - 1]) {
        continue;
      }
      if (block.size == PairBlock.MAX_ENTRIES) {
        file.add(block);
        block.size = 0;
      }
      int row = (int) ((entries[index] ^ Long.MIN_VALUE) >>> Integer.SIZE);
      int anchor = (int) entries[index];
      int at = block.size++;
      block.low[at] = low(row);
      block.high[at] = high(row);
      block.anchor[at] = numbers.add(low(anchor), high(anchor));
      block.witness[at] = LinkEnd.source(0, Math.floorMod(index * 1_000_000_007L, LINKS));
      block.hour[at] = random.nextInt(HOURS);
    }
    file.add(block);
    boolean hasMore;
    do {
      hasMore = file.addSomeAnchors();
    } while (hasMore);
    file.commit();
  }

  private long entry(int row, int anchor) {
    names.set(row);
    names.set(anchor);
    anchors.set(anchor);
    return ((long) (row * SPREAD) << Integer.SIZE | Integer.toUnsignedLong(anchor * SPREAD))
        ^ Long.MIN_VALUE;
  }

  private static int name(int kind, int site, int number) {
    return (kind << 26) | (site << 15) | number;
  }

  /** Of the numbers below the bound, each is about as likely as 1 / (number + 1). */
  private static double share(int number, int bound) {
    return Math.log((number + 2.0) / (number + 1)) / Math.log(bound + 1.0);
  }

  private static long low(int spread) {
    return ((long) spread << Integer.SIZE) | (high(spread) >>> Integer.SIZE);
  }

  private static long high(int spread) {
    return LinkEnd.scramble(spread + (1L << Integer.SIZE));
  }

  private static PagedFileWriter open(Path folder, ForestFileId.Kind kind) {
    ForestFileId id = LocalBuild.fileId(0, kind);
    return new PagedFileWriter(
        folder.resolve(id.exportName()), id, "table", PagedFileWriter.Durability.SYNCED);
  }
}
