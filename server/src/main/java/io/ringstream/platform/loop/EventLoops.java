package io.ringstream.platform.loop;

import io.ringstream.platform.disk.SyncGuard;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A node's loops. Even on one core there are several, so that slow work cannot hold up quick.
 *
 * @param main decisions and bookkeeping, none of it long
 * @param ring this node's stages, and the head if it has it
 * @param feed reading fresh links for the ring, and links for answers
 * @param scan reading history, for a ring that catches up and for dry runs
 * @param directory looking after the files of the forest, and writing and copying the newest eras
 * @param bulk copying, merging and scrubbing the forest's other files
 * @param maintenance whatever waits for the disk
 * @param query questions about the stored links
 * @param index building the index of the links
 * @param compiler checking the predicates that clients send
 * @param build the tasks of a bulk build
 * @param home this node's homes. On one core, it is the feed loop.
 * @param workers the feed's reads and lookups, which keep no state and so may run at once. On one
 *     core, it is the feed loop.
 */
public record EventLoops(
    EventLoop main,
    EventLoop ring,
    EventLoop feed,
    EventLoop scan,
    EventLoop directory,
    EventLoop bulk,
    EventLoop maintenance,
    EventLoop query,
    EventLoop index,
    EventLoop compiler,
    EventLoop build,
    EventLoop home,
    EventLoop workers) {
  static final String MAIN = "main";
  static final String RING = "ring";
  static final String FEED = "feed";
  static final String SCAN = "scan";
  static final String DIRECTORY = "directory";
  static final String QUERY = "query";
  static final String INDEX = "index";
  static final String COMPILER = "compiler";
  static final String BUILD = "build";
  static final String HOME = "home";
  static final String WORKER = "worker";

  /** Batches are acknowledged and rounds are run on these. */
  private static final Set<String> WITHOUT_SYNCS = Set.of(MAIN, RING, FEED, HOME, WORKER);

  /** Runs work of the loop of that name, under the {@link SyncGuard} if the loop must not sync. */
  public static void runGuarded(String name, Runnable work) {
    if (WITHOUT_SYNCS.contains(name)) {
      SyncGuard.runWithoutSyncs("on the " + name + " loop", work);
    } else {
      work.run();
    }
  }

  public static EventLoops named(Function<String, EventLoop> newLoop) {
    return named(newLoop, 1);
  }

  static EventLoops named(Function<String, EventLoop> newLoop, int cores) {
    EventLoop feed = newLoop.apply(FEED);
    return new EventLoops(
        newLoop.apply(MAIN),
        newLoop.apply(RING),
        feed,
        newLoop.apply(SCAN),
        newLoop.apply(DIRECTORY),
        newLoop.apply("bulk"),
        newLoop.apply("upkeep"),
        newLoop.apply(QUERY),
        newLoop.apply(INDEX),
        newLoop.apply(COMPILER),
        newLoop.apply(BUILD),
        cores == 1 ? feed : newLoop.apply(HOME),
        cores == 1
            ? feed
            : new WorkerPool(Stream.generate(() -> newLoop.apply(WORKER)).limit(cores).toList()));
  }

  public List<EventLoop> besidesMain() {
    return Stream.of(
            ring, feed, scan, directory, bulk, maintenance, query, index, compiler, build, home)
        .distinct()
        .toList();
  }
}
