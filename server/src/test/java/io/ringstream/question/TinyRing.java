package io.ringstream.question;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Link;
import io.ringstream.config.Member;
import io.ringstream.forest.Address;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.Bundler;
import io.ringstream.forest.Census;
import io.ringstream.forest.Fingerprints;
import io.ringstream.forest.Journal;
import io.ringstream.forest.Label;
import io.ringstream.forest.Sighting;
import io.ringstream.forest.Stage;
import io.ringstream.link.Chunks;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.Peers;
import io.ringstream.net.Request;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Post;
import io.ringstream.ring.RingMessages.FindSets;
import io.ringstream.ring.RingMessages.FindStrangers;
import io.ringstream.ring.RingMessages.FoundSets;
import io.ringstream.ring.RingMessages.Strangers;
import io.ringstream.ring.RingMessages.Trace;
import io.ringstream.ring.RingMessages.Traced;
import io.ringstream.ring.RingMessages.Unfold;
import io.ringstream.ring.RingMessages.Unfolded;
import io.ringstream.ring.RingMessages.Vantage;
import io.ringstream.ring.RingMessages.Walk;
import io.ringstream.ring.RingMessages.Walked;
import io.ringstream.shard.ShardMessages.Fetch;
import io.ringstream.shard.ShardMessages.Fetched;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Real stages of a few blocks each, in one thread. One more link is built in before every visit to
 * a stage, so an answer is right only if it truly looks back to where its question passed.
 */
final class TinyRing implements Peers, Loop, AutoCloseable {
  /** A tagging gives every link a tag at the watermark after this one. */
  static final long WATERMARK = 7;

  private static final Label KEY = new Label(1, 2);
  private static final int MAX_STAGES = 1_000;

  private final FileSystem disk = Jimfs.newFileSystem();
  private final int capacity;
  private final Iterator<Link> later;
  private final List<Stage> stages = new ArrayList<>();
  private final List<Link> stored = new ArrayList<>();
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private int hopsWalked;

  TinyRing(int capacity, List<Link> now, List<Link> later) {
    this.capacity = capacity;
    this.later = later.iterator();
    open();
    now.forEach(this::build);
  }

  int stages() {
    return stages.size();
  }

  int hopsWalked() {
    return hopsWalked;
  }

  Witnesses witnesses() {
    return witnessesAt(WATERMARK);
  }

  Witnesses witnessesAt(long watermark) {
    Plan founding = Plan.founding(Plans.members(1), KEY);
    List<Post> posts = Collections.nCopies(MAX_STAGES, new Post(0, 0, List.of()));
    Plan plan = founding.with(founding.serving().withPosts(posts));
    var vantage =
        new Vantage(watermark, false, List.of(), plan.serving().layoutId(), 1, new long[0]);
    return new Witnesses(new Endpoint(this, this), plan, Set.of(0), vantage);
  }

  Census census() {
    Census census = Census.blank();
    for (Stage stage : stages) {
      census = stage.pass(census);
    }
    return census;
  }

  Sighting sight(String entity) {
    return ride(Sighting.traced(new Fingerprints(KEY).of(entity)));
  }

  <T> T await(CompletableFuture<T> answer) {
    while (!answer.isDone()) {
      tasks.remove().run();
    }
    return answer.join();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    if (later.hasNext()) {
      build(later.next());
    }
    return completedFuture((R) reply(request));
  }

  private Object reply(Object request) {
    return switch (request) {
      case Trace ask -> new Traced(ask.sightings().stream().map(this::ride).toList());
      case Unfold ask ->
          new Unfolded(
              stages
                  .get(ask.stage())
                  .evidence()
                  .unfold(ask.portions(), ask.limit(), ask.withSeams()));
      case Walk ask -> walk(ask);
      case FindSets ask ->
          new FoundSets(
              stages.get(ask.stage()).setsAt(ask.moment()).find(ask.search()).orElse(null));
      case FindStrangers ask ->
          new Strangers(stages.get(ask.stage()).setsAt(ask.moment()).strangers(ask.labels()));
      case Fetch ask ->
          new Fetched(
              LongStream.of(ask.positions()).mapToObj(at -> link(at, ask.watermark())).toList());
      default -> throw new AssertionError(request);
    };
  }

  private Walked walk(Walk ask) {
    var walked =
        new Walked(stages.get(ask.stage()).evidence().path(ask.from(), ask.to(), ask.limit()));
    hopsWalked += walked.hops().size();
    return walked;
  }

  private Link link(long position, long watermark) {
    Link link = stored.get((int) position);
    List<String> tags = watermark > WATERMARK ? List.of("later") : link.tags();
    return link.withTags(tags);
  }

  private Sighting ride(Sighting entity) {
    Sighting seen = entity;
    for (Stage stage : stages) {
      seen = stage.pass(seen);
    }
    return seen;
  }

  private void build(Link link) {
    var bundler = new Bundler(1).begin(KEY, Address.of(0, stored.size()), 1);
    bundler.add(
        Chunks.of(List.of(link)), BitSet.valueOf(new long[] {1}), new long[] {stored.size()});
    stored.add(link);
    Bundle bundle = bundler.bundle();
    for (int stage = 0; bundle.links() > 0; stage++) {
      if (stage == stages.size()) {
        open();
      }
      stages.get(stage).pass(bundle);
    }
  }

  private void open() {
    stages.add(new Stage(stages.size(), capacity, new Journal(disk.getPath("j" + stages.size()))));
  }

  @Override
  public void close() throws IOException {
    stages.forEach(Stage::close);
    disk.close();
  }

  @Override
  public int self() {
    return 0;
  }

  @Override
  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    throw new AssertionError("Questions serve nothing");
  }

  @Override
  public void meet(Collection<Member> members) {
    throw new AssertionError("Questions meet nobody");
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void after(long millis, Runnable task) {
    tasks.add(task);
  }
}
