package io.ringstream.forest.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.ringstream.api.Link;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.NameHasher;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Links between numbered names, stored in shards. */
final class TestGraph {
  static final int HOURS = 8;

  final TreeMap<Long, Ends> links = new TreeMap<>();

  private final NameHasher hasher;
  private final long[] positions;

  record Ends(int src, int dst) {}

  enum Shape {
    SPARSE,
    DENSE,
    CHAIN_IN_ORDER,
    SHUFFLED_CHAINS,
    PAIRS,
    REPEATED_TINY_GROUPS,
    HUB,
    SKEWED;

    Ends link(int i, int count, Random random) {
      return switch (this) {
        case SPARSE -> new Ends(random.nextInt(count), random.nextInt(count));
        case DENSE -> new Ends(random.nextInt(count / 10 + 1), random.nextInt(count / 10 + 1));
        case CHAIN_IN_ORDER -> new Ends(i, i + 1);
        case SHUFFLED_CHAINS -> new Ends(i, i + 3);
        case PAIRS -> new Ends(2 * i, 2 * i + (i % 9 == 0 ? 0 : 1));
        case REPEATED_TINY_GROUPS -> {
          int first = 4 * random.nextInt(count / 12 + 1);
          yield new Ends(first + random.nextInt(4), first + random.nextInt(4));
        }
        case HUB -> i % 2 == 0 ? new Ends(0, i + 1) : new Ends(i + 1, i);
        case SKEWED -> new Ends((int) Math.pow(count, random.nextDouble()), random.nextInt(count));
      };
    }
  }

  TestGraph(Shape shape, int count, int shards, Random random) {
    hasher = new NameHasher(new Label(random.nextLong(), random.nextLong()));
    positions = new long[shards];
    var all =
        new ArrayList<>(
            IntStream.range(0, count).mapToObj(i -> shape.link(i, count, random)).toList());
    if (shape != Shape.CHAIN_IN_ORDER) {
      Collections.shuffle(all, random);
    }
    for (List<Ends> batch : Lists.partition(all, 1 + random.nextInt(100))) {
      int shard = random.nextInt(shards);
      positions[shard] += random.nextInt(3); // Purged links leave gaps.
      batch.forEach(ends -> links.put(LinkAddress.of(shard, positions[shard]++), ends));
    }
  }

  BuildSpec spec(int partitions, long memoryBytes) {
    return new BuildSpec(LongStream.of(positions).boxed().toList(), partitions, memoryBytes);
  }

  Label fingerprint(int name) {
    return hasher.of("n" + name);
  }

  Ends link(long address) {
    return requireNonNull(links.get(address));
  }

  int nameAt(long end) {
    Ends link = link(LinkAddress.linkOf(end));
    return LinkAddress.isDst(end) ? link.dst : link.src;
  }

  /** Hours have nothing to do with the order of arrival. */
  static int hourOf(long address) {
    return Math.floorMod(LinkEnd.scramble(address), HOURS);
  }

  void feed(LinkTask task, int shard, int linksPerChunk) {
    feed(task, shard, linksPerChunk, _ -> true);
  }

  void feed(LinkTask task, int shard, int linksPerChunk, Predicate<Long> isRead) {
    List<Long> stored =
        links.subMap(LinkAddress.of(shard, 0), LinkAddress.of(shard + 1, 0)).keySet().stream()
            .filter(isRead)
            .toList();
    var chunk = new ChunkBuilder();
    for (List<Long> addresses : Lists.partition(stored, linksPerChunk)) {
      for (long address : addresses) {
        Ends ends = link(address);
        Instant time = Instant.EPOCH.plus(Duration.ofHours(hourOf(address)));
        chunk.add(new Link("n" + ends.src, "n" + ends.dst, time, "", List.of()));
      }

      long[] at = addresses.stream().mapToLong(LinkAddress::position).toArray();
      var hashed = new HashedChunk(chunk.take(), at, hasher);
      // In two parts, as two builds would take different rows of it.
      var rows = new BitSet();
      rows.set(0, at.length / 2);
      task.add(hashed, rows);
      rows.flip(0, at.length);
      task.add(hashed, rows);
    }
  }
}
