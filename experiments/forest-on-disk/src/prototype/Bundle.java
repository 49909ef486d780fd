package prototype;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Links that point into a table of distinct labels, as in the server. Only a spanning forest of
 * them is kept. Each label has a {@link SetInfo}, which is zero for an entity that is not known.
 *
 * <pre>link = source's number u16 | destination's number u16 | position in the stream u32</pre>
 */
record Bundle(long[] labels, long[] infos, long[] links) {
  static final int MAX_BATCHES = 32;

  /** Generates this node's share of the batches from {@code first} up to {@code end}. */
  static Bundle generate(Workload workload, int first, int end, Rpc rpc) {
    Counter.BUNDLES.add(1);
    int[] batches = IntStream.range(first, end).filter(b -> b % rpc.nodes == rpc.self).toArray();
    long[] links = new long[batches.length * Workload.BATCH];
    var index = new LabelIndex(2 * links.length);
    var print = new Fingerprint();
    int count = 0;
    for (int batch : batches) {
      long[] ends = workload.batch(batch);
      for (int i = 0; i < Workload.BATCH; i++) {
        int src = index.add(print.of(ends[2 * i]).high, print.low);
        int dst = index.add(print.of(ends[2 * i + 1]).high, print.low);
        links[count++] = link(src, dst, (long) batch * Workload.BATCH + i);
      }
    }
    long[] labels = Arrays.copyOf(index.labels, 2 * index.count);
    return new Bundle(labels, new long[index.count], links).reduce(0);
  }

  /** A bundle without links, which carries questions. */
  static Bundle ofEntities(long[] entities) {
    var print = new Fingerprint();
    var labels = new Longs();
    for (long entity : entities) {
      labels.add(print.of(entity).high, print.low);
    }
    return new Bundle(labels.toArray(), new long[entities.length], Rpc.EMPTY);
  }

  static long link(int src, int dst, long position) {
    return (long) src << 48 | (long) dst << 32 | position;
  }

  static int src(long link) {
    return (int) (link >>> 48);
  }

  static int dst(long link) {
    return (int) (link >>> 32) & 0xffff;
  }

  static long position(long link) {
    return link & 0xffffffffL;
  }

  int labelCount() {
    return infos.length;
  }

  void set(int label, long high, long low, long info) {
    labels[2 * label] = high;
    labels[2 * label + 1] = low;
    infos[label] = info;
  }

  /**
   * Merges equal labels, and drops the links before {@code firstLink} and all that join nothing.
   */
  Bundle reduce(int firstLink) {
    var distinct = new LabelIndex(labelCount());
    int[] same = new int[labelCount()];
    long[] distinctInfos = new long[labelCount()];
    for (int label = 0; label < same.length; label++) {
      same[label] = distinct.add(labels[2 * label], labels[2 * label + 1]);
      distinctInfos[same[label]] = infos[label];
    }
    int[] parents = IntStream.range(0, distinct.count).toArray();
    int[] numbers = new int[distinct.count];
    long[] kept = new long[links.length];
    int keptCount = 0;
    int used = 0;
    for (int i = firstLink; i < links.length; i++) {
      int src = same[src(links[i])];
      int dst = same[dst(links[i])];
      // A link from an unknown entity to itself still has to create that entity.
      if (union(parents, src, dst) || (distinctInfos[src] == 0 && numbers[src] == 0)) {
        numbers[src] = numbers[src] == 0 ? ++used : numbers[src];
        numbers[dst] = numbers[dst] == 0 ? ++used : numbers[dst];
        kept[keptCount++] = link(numbers[src] - 1, numbers[dst] - 1, position(links[i]));
      }
    }
    var reduced = new Bundle(new long[2 * used], new long[used], Arrays.copyOf(kept, keptCount));
    for (int label = 0; label < distinct.count; label++) {
      if (numbers[label] != 0) {
        long high = distinct.labels[2 * label];
        reduced.set(numbers[label] - 1, high, distinct.labels[2 * label + 1], distinctInfos[label]);
      }
    }
    return reduced;
  }

  /** For each label, the first label of its connected component within this bundle. */
  int[] components() {
    int[] parents = IntStream.range(0, labelCount()).toArray();
    for (long link : links) {
      union(parents, src(link), dst(link));
    }
    Arrays.setAll(parents, label -> parents[parents[label]]);
    return parents;
  }

  Longs writeTo(Longs out) {
    return out.add(infos.length, links.length).add(labels).add(infos).add(links);
  }

  static Bundle read(LongBuffer in) {
    int labelCount = (int) in.get();
    int linkCount = (int) in.get();
    var bundle = new Bundle(new long[2 * labelCount], new long[labelCount], new long[linkCount]);
    in.get(bundle.labels).get(bundle.infos).get(bundle.links);
    return bundle;
  }

  private static boolean union(int[] parents, int a, int b) {
    int rootA = root(parents, a);
    int rootB = root(parents, b);
    parents[Math.max(rootA, rootB)] = Math.min(rootA, rootB);
    return rootA != rootB;
  }

  private static int root(int[] parents, int label) {
    int at = label;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
