package io.ringstream.predicate;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.compile.Interpreter;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.LinkPredicate;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Prints nanoseconds a link for CEL's interpreter and for ours. Run it pinned to one core. */
final class PredicateBenchmark {
  private static final int CHUNKS = 16;
  private static final int LINKS = CHUNKS * Chunk.MAX_LINKS;
  private static final long SIXTY_DAYS_MILLIS = 60 * 86_400_000L;
  private static final long ROUND_NANOS = 700_000_000;

  private static final List<String> PREDICATES =
      List.of(
          "time < now - duration('720h') && !('incident-7' in tags)",
          "src.startsWith('host:10.1.') || dst.endsWith('7.example')",
          "[src, dst].exists(e, e.contains('123'))",
          "src in ['host:10.1.2.3', 'host:10.2.3.4', 'host:10.3.4.5']",
          "src == dst",
          "src.matches(r'^host:10\\.1\\.\\d+\\.1$')",
          "dst.matches(r'[0-9]{3}7\\.example$')",
          "dst.matches('(?i)EXAMPLE$')");

  private PredicateBenchmark() {}

  public static void main(String[] args) throws Exception {
    var random = new Random(1);
    List<List<Link>> batches =
        Stream.generate(() -> Stream.generate(() -> link(random)).limit(Chunk.MAX_LINKS).toList())
            .limit(CHUNKS)
            .toList();
    List<Chunk> chunks = batches.stream().map(Chunks::of).toList();
    List<Link> links = batches.stream().flatMap(List::stream).toList();
    // A node has run many predicates, so none of them gets the just-in-time compiler to itself.
    for (String pass : List.of("warming", "measured")) {
      for (String cel : PREDICATES) {
        var interpreter = new Interpreter(cel, Samples.NOW);
        var predicate = LinkPredicate.of(PredicateCompiler.compile(cel, Samples.NOW));
        int expected = count(interpreter, links);
        double theirs = nanosPerLink(() -> count(interpreter, links), expected);
        double ours = nanosPerLink(() -> count(predicate, chunks), expected);
        System.out.printf("%-8s CEL %6.0f  ours %6.1f  %s%n", pass, theirs, ours, cel);
      }
    }
  }

  /** Names hardly ever recur within a chunk, which is the worst case for dictionaries. */
  private static Link link(Random random) {
    return new Link(
        "host:10." + random.nextInt(8) + "." + random.nextInt(256) + "." + random.nextInt(256),
        "domain:w" + random.nextInt(1_000_000) + ".example",
        Samples.NOW.minusMillis(random.nextLong(SIXTY_DAYS_MILLIS)).minusNanos(400_000),
        "s-" + random.nextInt(50),
        random.nextInt(20) == 0 ? List.of("incident-" + random.nextInt(10)) : List.of());
  }

  private static int count(Interpreter interpreter, List<Link> links) throws Exception {
    int count = 0;
    for (Link link : links) {
      count += interpreter.test(link) ? 1 : 0;
    }
    return count;
  }

  private static int count(LinkPredicate predicate, List<Chunk> chunks) {
    return chunks.stream().mapToInt(chunk -> predicate.matches(chunk).cardinality()).sum();
  }

  private static double nanosPerLink(Callable<Integer> count, int expected) throws Exception {
    long start = System.nanoTime();
    long links = 0;
    while (System.nanoTime() - start < ROUND_NANOS) {
      if (count.call() != expected) {
        throw new AssertionError("The evaluators disagree");
      }
      links += LINKS;
    }
    return (double) (System.nanoTime() - start) / links;
  }
}
