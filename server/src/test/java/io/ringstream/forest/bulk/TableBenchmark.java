package io.ringstream.forest.bulk;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.forest.pairs.AnchorFile;
import io.ringstream.forest.pairs.PairBlock;
import io.ringstream.forest.pairs.PairFile;
import io.ringstream.forest.pairs.TableSource;
import io.ringstream.platform.disk.DurableFiles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Times each step of a build that makes a base from one partition of a table of pairs. Its
 * arguments are a folder, the satellites, the anchors, and the mean entries of a row.
 *
 * <p>Anchors belong to sites, and a row keeps to one site. Half of the entries have any of its
 * anchors, and half favour a few.
 */
final class TableBenchmark {
  private static final int ANCHORS_PER_SITE = 8_400;
  private static final long LINKS = 1_450_000_000;
  private static final int HOURS = 35 * 24;
  private static final long MEMORY_BYTES = 618L << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PairBlock block = new PairBlock();
  private final long[] lows;
  private final int[] numbersPlusOne;

  private TableBenchmark(int anchors) {
    // Unsigned, each site's anchors are in order.
    lows = random.longs(anchors).toArray();
    for (int from = 0; from < anchors; from += ANCHORS_PER_SITE) {
      Arrays.sort(lows, from, from + ANCHORS_PER_SITE);
    }
    Arrays.setAll(lows, at -> lows[at] ^ Long.MIN_VALUE);
    numbersPlusOne = new int[anchors];
  }

  public static void main(String[] args) {
    Path root = Path.of(args[0]);
    long rows = Long.parseLong(args[1]);
    var table = new TableBenchmark(Integer.parseInt(args[2]) / ANCHORS_PER_SITE * ANCHORS_PER_SITE);
    ForestFolders.create(root.resolve("0"));
    ForestFolders.create(root.resolve("1"));
    table.writeAnchors(root.resolve("0"));
    table.writePairs(root.resolve("0"), rows, Double.parseDouble(args[3]));

    var spec = new BuildSpec(List.of(LINKS), 1, MEMORY_BYTES, new TableSource(0, List.of(), 0));
    var build = new LocalBuild(spec, root.resolve("1"), (_, _) -> {});
    build.durability = PagedFileWriter.Durability.SYNCED;
    time(build);
    long anchors = IntStream.of(table.numbersPlusOne).filter(number -> number > 0).count();
    if (build.totals().entities() != rows + anchors) {
      throw new AssertionError("the base has " + build.totals());
    }
    DurableFiles.deleteTree(root);
  }

  private static void time(LocalBuild build) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long begin = System.nanoTime();
    do {
      long wall = System.nanoTime();
      long cpu = threads.getCurrentThreadCpuTime();
      long user = threads.getCurrentThreadUserTime();
      build.runStep();
      System.out.printf(
          "%s %.1f s (CPU %.1f, user %.1f); ",
          build.step.kind(),
          (System.nanoTime() - wall) / 1e9,
          (threads.getCurrentThreadCpuTime() - cpu) / 1e9,
          (threads.getCurrentThreadUserTime() - user) / 1e9);
    } while (build.advance());
    System.out.printf("in all %.1f s%n", (System.nanoTime() - begin) / 1e9);
  }

  private void writeAnchors(Path folder) {
    var file = new AnchorFile.Writer(open(folder, ForestFileId.Kind.ANCHORS));
    Arrays.stream(lows)
        .map(low -> low ^ Long.MIN_VALUE)
        .sorted()
        .map(low -> low ^ Long.MIN_VALUE)
        .forEach(low -> file.add(low, LinkEnd.scramble(low)));
    file.commit();
  }

  private void writePairs(Path folder, long rows, double entriesPerRow) {
    var file = new PairFile.Writer(open(folder, ForestFileId.Kind.PAIRS));
    long step = Long.divideUnsigned(-1, rows);
    for (long row = 0; row < rows; row++) {
      long low = row * step + random.nextLong(step);
      int first = random.nextInt(lows.length / ANCHORS_PER_SITE) * ANCHORS_PER_SITE;
      int[] anchors = new int[(int) (entriesPerRow + random.nextDouble())];
      Arrays.setAll(anchors, _ -> first + anchorOfSite());
      Arrays.sort(anchors);
      for (int at = 0; at < anchors.length; at++) {
        if (block.size == PairBlock.MAX_ENTRIES) {
          file.add(block);
          block.size = 0;
          block.firstNewAnchor += block.newAnchorCount;
          block.newAnchorCount = 0;
        }
        if (at == 0 || anchors[at] != anchors[at - 1]) {
          addEntry(low, anchors[at]);
        }
      }
    }
    file.add(block);
    file.commit();
  }

  private int anchorOfSite() {
    return random.nextBoolean()
        ? random.nextInt(ANCHORS_PER_SITE)
        : (int) Math.pow(ANCHORS_PER_SITE, random.nextDouble()) - 1;
  }

  private void addEntry(long low, int anchor) {
    if (numbersPlusOne[anchor] == 0) {
      block.newAnchors[2 * block.newAnchorCount] = lows[anchor];
      block.newAnchors[2 * block.newAnchorCount + 1] = LinkEnd.scramble(lows[anchor]);
      numbersPlusOne[anchor] = block.firstNewAnchor + ++block.newAnchorCount;
    }
    int at = block.size++;
    block.low[at] = low;
    block.high[at] = LinkEnd.scramble(low);
    block.anchor[at] = numbersPlusOne[anchor] - 1;
    block.witness[at] = LinkEnd.source(0, random.nextLong(LINKS));
    block.hour[at] = random.nextInt(HOURS);
  }

  private static PagedFileWriter open(Path folder, ForestFileId.Kind kind) {
    ForestFileId id = LocalBuild.fileId(0, kind);
    return new PagedFileWriter(
        folder.resolve(id.exportName()), id, "table", PagedFileWriter.Durability.SYNCED);
  }
}
