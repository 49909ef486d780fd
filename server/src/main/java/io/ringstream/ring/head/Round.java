package io.ringstream.ring.head;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.home.Attempt;
import io.ringstream.home.GridRoute;
import io.ringstream.home.Straggler;
import io.ringstream.home.WindowFeeder;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The windows of one attempt at a round, and the sum of those that have come back. */
final class Round {
  private final long number;
  private final WindowFeeder.Context shared;
  private final WatermarkResponse goal;
  private final ReadPolicy policy;
  private final boolean answersQuestions;
  private final List<Range> ranges;
  private final Set<Range> open;
  private final long beganMillis;
  private final RingCheckpoint start;
  private final long[] ends;
  private final Map<Integer, Straggler> stragglers = new TreeMap<>();
  private final List<byte[]> bundles = new ArrayList<>();
  private final List<Fed> fed = new ArrayList<>();
  private final Set<Integer> feeders = new TreeSet<>();
  private boolean awaitsHomes;
  private boolean followsPlan;
  private long links;
  private JobMatchCounts counts;
  private long newNames;
  private int requests;
  private int secondBindVotes;
  private long bundleBytes;

  /**
   * The positions of a window, and which of its shard's replicas to ask first.
   *
   * @param mayGoOn it may read past its end, as long as it selects no more links than it has
   *     positions
   */
  record Range(int shard, long from, long to, int turn, boolean mayGoOn) {
    long size() {
      return to - from;
    }
  }

  /** A window that has come back, after reading so many positions. */
  record Fed(long positions, long links, WindowOutcome outcome) {}

  Round(
      long number,
      WindowFeeder.Context shared,
      RingCheckpoint start,
      WatermarkResponse goal,
      List<Range> ranges,
      ReadPolicy policy,
      boolean answersQuestions,
      long nowMillis) {
    this.number = number;
    this.shared = shared;
    this.goal = goal;
    this.policy = policy;
    this.answersQuestions = answersQuestions;
    this.ranges = ranges;
    this.open = new HashSet<>(ranges);
    this.beganMillis = nowMillis;
    this.start = start;
    this.awaitsHomes = shared.attempt() != null && shared.attempt().isRepeat();
    checkState(awaitsHomes || !ranges.isEmpty(), "a round without windows would never end");
    this.ends = start.positions().clone();
    this.links = start.links();
    this.counts = start.counts();
    for (Range range : ranges) {
      checkState(range.from() == ends[range.shard()], "%s skips or repeats links", range);
      ends[range.shard()] = range.to();
    }
  }

  /** The next attempt, from the same start. */
  Round repeatedAs(Attempt next, List<Range> windows, long nowMillis) {
    var again = new WindowFeeder.Context(shared.ringEpoch(), era(), watermark(), retired(), next);
    return new Round(
        next.number(), again, start, goal, windows, policy, answersQuestions, nowMillis);
  }

  /** Null below feature level 3, at which it cannot be abandoned. */
  @Nullable Attempt attempt() {
    return shared.attempt();
  }

  /** Whether it is a repeat that some home has yet to enter. */
  boolean awaitsHomes() {
    return awaitsHomes;
  }

  void homesEntered() {
    awaitsHomes = false;
  }

  /** The nodes that have been asked for its windows, or to hand them out. */
  Set<Integer> feeders() {
    return feeders;
  }

  List<Fed> fed() {
    return fed;
  }

  /** Attempts count from 1 in each ring epoch. */
  long number() {
    return number;
  }

  /** The watermark that it reaches, or is on the way to. */
  long watermark() {
    return goal.watermark();
  }

  /** Whether the ring comes to rest at its end. */
  boolean reachesWatermark() {
    return Arrays.equals(ends, goal.positions());
  }

  /** Notes that the homes will be told how many windows it has. */
  void followPlan() {
    followsPlan = true;
  }

  /** Notes a window that is fed apart from the others, so that the homes' count says nothing. */
  void leavePlan() {
    followsPlan = false;
  }

  /** Whether, so far, a home that has had the planned windows has had all. */
  boolean followsPlan() {
    return followsPlan;
  }

  /** The nodes for which its windows waited, each with the longest such wait. */
  Collection<Straggler> stragglers() {
    return stragglers.values();
  }

  /** The windows with which it began. */
  List<Range> ranges() {
    return ranges;
  }

  int leaderOf(int shard) {
    return goal.leaders()[shard];
  }

  FeedWindow request(Range range, @Nullable GridRoute route) {
    int shard = range.shard();
    var read =
        new Feed(
            shard,
            goal.epochs()[shard],
            range.from(),
            limitOf(range),
            shared.ringEpoch(),
            shared.retired(),
            range.mayGoOn() ? (int) (2 * (range.to() - range.from())) : Integer.MAX_VALUE,
            policy.readsLive(answersQuestions, goal.positions()[shard] - range.from()));
    return new FeedWindow(read, shared.era(), shared.watermark(), route, shared.attempt());
  }

  /** Returns the rest of the range, if the window stopped short. That is then a window too. */
  Optional<Range> add(Range range, WindowResponse reply) {
    WindowOutcome outcome = reply.outcome();
    long reached = reply.reached();
    checkState(open.remove(range), "%s is no open window of this round", range);
    checkState(!outcome.failed(), "%s failed, so its round must never end", range);
    checkState(
        reached <= limitOf(range) && reply.links() <= reached - range.from(),
        "%s came back at position %s with %s links",
        range,
        reached,
        reply.links());
    secondBindVotes += outcome.boundTwice() ? 1 : -1;
    Straggler last =
        requireNonNullElse(
            outcome.straggler(), new Straggler(outcome.lastHome(), outcome.lateMillis()));
    stragglers.merge(last.node(), last, Straggler::orLater);
    fed.add(new Fed(reached - range.from(), reply.links(), outcome));
    links += reply.links();
    counts = counts.plus(reply.counts());
    newNames += outcome.newNames();
    requests += outcome.requests();
    bundleBytes += outcome.bundleBytes();
    bundles.addAll(outcome.bundles());
    ends[range.shard()] = Math.max(ends[range.shard()], reached);
    if (reached >= range.to()) {
      return Optional.empty();
    }
    var rest = new Range(range.shard(), reached, range.to(), range.turn(), range.mayGoOn());
    open.add(rest);
    return Optional.of(rest);
  }

  boolean servesMainForest() {
    return answersQuestions && policy.mayReadLive();
  }

  boolean isComplete() {
    return open.isEmpty() && !awaitsHomes;
  }

  /** The number of retired stages through which its windows resolve their sets. */
  int retired() {
    return shared.retired();
  }

  int era() {
    return shared.era();
  }

  long beganMillis() {
    return beganMillis;
  }

  /** How many positions it covers. */
  long size() {
    return LongStream.of(ends).sum() - start.fed();
  }

  long plannedSize() {
    return ranges.stream().mapToLong(Range::size).sum();
  }

  long[] ends() {
    return ends;
  }

  /** Like {@link #counts}, this includes all earlier rounds. */
  long links() {
    return links;
  }

  JobMatchCounts counts() {
    return counts;
  }

  long newNames() {
    return newNames;
  }

  int requests() {
    return requests;
  }

  /** The ring gets none of them before the round has ended. */
  List<byte[]> bundles() {
    return bundles;
  }

  long bundleBytes() {
    return bundleBytes;
  }

  boolean mostlyBoundTwice() {
    return secondBindVotes > 0;
  }

  private long limitOf(Range range) {
    return range.mayGoOn() ? goal.limitFrom(start.positions())[range.shard()] : range.to();
  }
}
