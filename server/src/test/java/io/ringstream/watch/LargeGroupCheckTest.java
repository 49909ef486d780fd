package io.ringstream.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Answer;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.loop.ManualEventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A watch on groups of five or more, in a forest whose groups all have that size. */
class LargeGroupCheckTest implements WatchLog, GroupLookup {
  private static final int SIZE = 5;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final GroupWatchEvaluator evaluator =
      new GroupWatchEvaluator(this, new LargeGroupCheck(this), loop, () -> Instant.EPOCH);

  /** One of each group. */
  private final List<String> members = new ArrayList<>();

  private WatchState state = WatchState.EMPTY;

  @Test
  @ExpectedToFail(
      value = "A watch remembers at most 1,000 large groups",
      withExceptions = KnownBug.class)
  void aLargeGroupAlertsHoweverManyThereAre() {
    var lists = WatchLists.onGroups(new GroupRule(null, 0, SIZE), null);
    commit(
        List.of(
            new WatchLogRecord.Upload(0, CborCodec.encode(lists)),
            new WatchLogRecord.Put("w", null, "ann", 0, "ann")));
    addGroups(IntStream.range(0, 1_000).mapToObj(it -> "host:" + it).toList());
    assertThat(alertedNames()).containsExactlyInAnyOrderElementsOf(members);

    addGroups(List.of("host:worm"));

    KnownBug.showsIn(() -> assertThat(alertedNames()).contains("host:worm"));
  }

  private void addGroups(List<String> oneOfEach) {
    members.addAll(oneOfEach);
    loop.execute(evaluator::wake);
    loop.runFor(60_000);
  }

  private List<String> alertedNames() {
    return state.alerts().after(0, 10_000).stream().map(StoredAlert::a).toList();
  }

  @Override
  public CompletableFuture<Answer.Groups> largest(long generation, long minSize, int limit) {
    List<Answer.Listed> listed =
        members.stream().limit(limit).map(it -> new Answer.Listed(it, SIZE, it)).toList();
    return completedFuture(
        new Answer.Groups(members.size(), false, List.of(), listed, false, null));
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return completedFuture(
        new Groups(
            members.size(),
            entities.stream().map(it -> new EntityLookup(it, it, SIZE, 0, 0, 0)).toList()));
  }

  @Override
  public CompletableFuture<Sightings> search(
      long generation, List<Label> names, SearchedStages earlier) {
    throw new AssertionError("no name is sought");
  }

  @Override
  public View view() {
    return new View(state, FakeControl.KEY, 1, 1, members.size(), members.size());
  }

  @Override
  public CompletableFuture<?> commit(Function<WatchState, List<WatchLogRecord>> changes) {
    changes.apply(state).forEach(change -> state = state.apply(change));
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<?> confirmLeadership() {
    return completedFuture(true);
  }

  @Override
  public long doubtfulMillis() {
    return 0;
  }

  @Override
  public boolean hasEnded() {
    return false;
  }
}
