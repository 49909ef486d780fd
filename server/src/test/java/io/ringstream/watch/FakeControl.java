package io.ringstream.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.RpcException;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A log that commits at once, and a forest whose groups a test sets by hand. */
final class FakeControl implements WatchLog, GroupLookup {

  static final Label KEY = new Label(1, 2);

  final ManualEventLoop loop = new ManualEventLoop();
  final WatchEvaluator evaluator = new WatchEvaluator(this, this, null, loop, () -> Instant.EPOCH);
  WatchState state = WatchState.EMPTY;
  long watermark;
  long labelsAsked;
  long doubtfulMillis;

  long namesSearchedFor;
  int searchesFromTheStart;
  long lookupMillis = 10;
  boolean silent;
  boolean failing;
  boolean deposed;
  boolean nextIsSilent;
  Runnable afterEachBatch = () -> {};
  long generation = 1;
  long ringEpoch = 1;
  private Map<Label, Label> groups = new HashMap<>();

  /** The groups of the generation that a job builds. */
  private Map<Label, Label> nextGroups = new HashMap<>();

  void put(String id, List<String> a, List<String> b) {
    put(id, new WatchLists(PackedNameList.of(a), b == null ? null : PackedNameList.of(b)));
  }

  void put(String id, WatchLists lists) {
    commit(
        List.of(
            new WatchLogRecord.Upload(0, CborCodec.encode(lists)),
            new WatchLogRecord.Put(id, null, "ann", 0, "ann")));
  }

  /** Merges the groups of these names, under the label of the first. */
  void join(String... names) {
    merge(groups, names);
  }

  /** Makes each name an entity in a group of its own. */
  void addAlone(List<String> names) {
    names.forEach(name -> groups.put(label(name), label(name)));
  }

  /** Like {@link #join}, with links that the next job keeps. */
  void joinInBoth(String... names) {
    merge(nextGroups, names);
    merge(groups, names);
  }

  private void merge(Map<Label, Label> forest, String... names) {
    Label label = label(names[0]);
    for (String name : names) {
      Label old = forest.computeIfAbsent(label(name), own -> own);
      forest.replaceAll((_, group) -> group.equals(old) ? label : group);
    }
    watermark++;
    loop.execute(evaluator::wake);
  }

  /** A cut takes effect that drops every link but those from {@link #joinInBoth}. */
  void cutAll() {
    groups = nextGroups;
    nextGroups = new HashMap<>();
    generation++;
    watermark++;
    loop.execute(evaluator::wake);
  }

  List<String> alertedNames() {
    return state.alerts().after(0, 100_000).stream().map(alert -> alert.a()).toList();
  }

  @Override
  public View view() {
    return new View(state, KEY, generation, ringEpoch, watermark, watermark);
  }

  @Override
  public CompletableFuture<?> commit(Function<WatchState, List<WatchLogRecord>> changes) {
    changes.apply(state).forEach(change -> state = state.apply(change));
    loop.execute(evaluator::wake);
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<?> confirmLeadership() {
    return deposed
        ? CompletableFuture.failedFuture(RpcException.unknown("deposed"))
        : completedFuture(true);
  }

  @Override
  public long doubtfulMillis() {
    return doubtfulMillis;
  }

  @Override
  public boolean hasEnded() {
    return false;
  }

  @Override
  public CompletableFuture<Groups> find(long asked, List<Label> entities) {
    labelsAsked += entities.size();
    Map<Label, Label> forest = asked == generation ? groups : nextGroups;
    return (asked == generation ? silent : nextIsSilent)
        ? new CompletableFuture<>()
        : loop.pause(lookupMillis)
            .thenApply(
                _ -> {
                  if (asked < generation || failing) {
                    throw RpcException.declined("that generation does not answer");
                  }
                  return answer(forest, entities);
                });
  }

  @Override
  public CompletableFuture<Sightings> search(
      long asked, List<Label> names, SearchedStages earlier) {
    namesSearchedFor += names.size();
    searchesFromTheStart += earlier.stages() == 0 ? 1 : 0;
    Map<Label, Label> forest = asked == generation ? groups : nextGroups;
    return find(asked, List.of())
        .thenApply(
            fresh -> {
              var found = new BitSet();
              for (int i = 0; i < names.size(); i++) {
                found.set(i, forest.containsKey(names.get(i)));
              }
              return new Sightings(fresh.watermark(), found, new SearchedStages(1, 1));
            });
  }

  private Groups answer(Map<Label, Label> forest, List<Label> entities) {
    List<EntityLookup> found =
        entities.stream()
            .map(
                it ->
                    forest.containsKey(it)
                        ? new EntityLookup(forest.get(it), forest.get(it), 1, 0, 0, 0)
                        : EntityLookup.of(it))
            .toList();
    var answer = new Groups(watermark, found);
    afterEachBatch.run();
    return answer;
  }

  private static Label label(String name) {
    return new NameHasher(KEY).of(name);
  }

  /** No listing ever ends. */
  @Override
  public CompletableFuture<Answer.Groups> largest(long asked, long minSize, int limit) {
    return new CompletableFuture<>();
  }
}
