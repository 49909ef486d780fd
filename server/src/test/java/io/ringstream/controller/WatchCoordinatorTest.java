package io.ringstream.controller;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.controller.protocol.WatchMessages.DeleteWatch;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.protocol.WatchMessages.SetPrefixes;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import io.ringstream.watch.WatchLogRecord;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes to watches, beside a forest that gives no answers. */
class WatchCoordinatorTest extends WatchCoordinatorFixture {
  @Test
  void aWatchThatHoldsUpAJobIsRemovedUncheckedOnlyOnExplicitOrder() {
    await(put(1, ANALYST));
    assertThat(await(watches.delete(new DeleteWatch("feed", true, ADMIN))))
        .as("while no job waits")
        .isCompletedExceptionally();
    var cut = new JobRecord(1, TestMetadata.largeCut(1), 1, new long[1], new JobRecord.Running());
    decide(state -> state.revise(state.metadata().with(cut)));
    loop.runFor(130_000);
    assertThat(watches.warnings()).anyMatch(warning -> warning.startsWith("A job waits"));

    assertThat(await(watches.delete(new DeleteWatch("feed", false, ADMIN))))
        .isCompletedExceptionally();
    assertThat(rounds.state().watches().watches()).containsKey("feed");

    assertThat(await(watches.delete(new DeleteWatch("feed", true, ADMIN)))).isCompleted();
    assertThat(rounds.state().audit()).extracting(AuditEntry::action).contains("watches.unchecked");
  }

  @Test
  void anAnalystsChangesAreLimitedAndAnAdminsAreNot() {
    int watch = 0;
    while (watch < 2 * WatchCoordinator.BURST_OF_CHANGES
        && !await(put(watch + 1, ANALYST)).isCompletedExceptionally()) {
      watch++;
    }

    assertThat(watch).isBetween(WatchCoordinator.BURST_OF_CHANGES, 2_100);
    assertThat(await(put(watch, ANALYST))).as("no change").isCompleted();
    assertThat(await(put(watch + 1, ADMIN))).isCompleted();
    loop.runFor(WatchCoordinator.CHANGE_EVERY_MILLIS);
    assertThat(await(put(watch + 2, ANALYST))).isCompleted();
  }

  @Test
  void aChangeThatOnlyAddsDoesNotWaitBehindARemoval() {
    await(put(1, ANALYST));
    var _ = watches.delete(new DeleteWatch("feed", false, ADMIN));
    long startMillis = loop.nowMillis();
    var lists = new WatchLists(PackedNameList.of(List.of("a")), PackedNameList.of(List.of("b")));

    assertThat(
            await(watches.put(new PutWatch("other", lists, null, null, null, null, null, ADMIN))))
        .isCompleted();

    assertThat(loop.nowMillis() - startMillis).isLessThan(1_000);
  }

  @Test
  void settingAWatchUnchangedDoesNotOvertakeItsRemoval() {
    await(put(1, ANALYST));
    var removal = watches.delete(new DeleteWatch("feed", false, ADMIN));
    var repeat = put(1, ANALYST);
    loop.runFor(500);
    assertThat(removal).isNotDone();
    assertThat(repeat).isNotDone();

    assertThat(await(repeat)).isCompleted();
    assertThat(removal).isDone();
  }

  @Test
  void aWebhookKeepsItsAuthorizationOnlyWhileItsUrlStays() {
    await(watches.setPrefixes(new SetPrefixes(List.of("https://hooks.example/"), ADMIN)));

    assertThat(authorizationAfterSetting("a", "Splunk 7")).isEqualTo("Splunk 7");
    assertThat(authorizationAfterSetting("a", null)).isEqualTo("Splunk 7");
    assertThat(authorizationAfterSetting("a", "Splunk 8")).isEqualTo("Splunk 8");
    assertThat(authorizationAfterSetting("b", null)).isNull();
  }

  @Test
  void aNewOwnerIsNotGivenTheOldAuthorization() {
    await(watches.setPrefixes(new SetPrefixes(List.of("https://hooks.example/"), ADMIN)));

    assertThat(authorizationAfterSetting("a", "Splunk 7", "ann")).isEqualTo("Splunk 7");
    assertThat(authorizationAfterSetting("a", null, "ann")).isEqualTo("Splunk 7");
    assertThat(authorizationAfterSetting("a", null, "bob")).isNull();
  }

  private String authorizationAfterSetting(String path, String authorization) {
    return authorizationAfterSetting(path, authorization, null);
  }

  private String authorizationAfterSetting(String path, String authorization, String owner) {
    var lists = new WatchLists(PackedNameList.of(List.of("a")), PackedNameList.of(List.of("b")));
    String url = "https://hooks.example/" + path;
    await(watches.put(new PutWatch("siem", lists, url, authorization, null, null, owner, ADMIN)));
    return rounds.state().watches().watches().get("siem").webhook().authorization();
  }

  @Test
  void alertsWaitForRoomOnTheDisksAndOtherRecordsDoNot() {
    freeDiskBytes = 0;
    await(put(2_000, ANALYST));
    assertThat(await(raise(0, 1_000))).as("while the alerts take no room").isCompleted();

    CompletableFuture<?> more = await(raise(1_000, 2_000));

    assertThat(more).isNotDone();
    assertThat(watches.warnings()).anyMatch(it -> it.startsWith("New alerts wait, because"));
    assertThat(await(watches.commit(List.of(new WatchLogRecord.Delivered(Map.of())))))
        .isCompleted();
    freeDiskBytes = 1 << 20;
    assertThat(await(more)).isCompleted();
    assertThat(rounds.state().watches().alerts().newest()).isEqualTo(2_000);
  }

  private CompletableFuture<?> raise(int from, int to) {
    long revision = rounds.state().watches().watches().get("feed").revision();
    int[] names = IntStream.range(from, to).toArray();
    return watches.commit(
        List.of(
            new WatchLogRecord.Matched("feed", revision, names, new int[names.length], 1, 0, 0)));
  }

  private CompletableFuture<?> put(int names, Author author) {
    var a = PackedNameList.of(IntStream.range(0, names).mapToObj("%04d"::formatted).toList());
    return watches.put(
        new PutWatch(
            "feed",
            new WatchLists(a, PackedNameList.of(List.of("vault"))),
            null,
            null,
            null,
            null,
            null,
            author));
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return failedFuture(RpcException.declined("the ring is full"));
  }

  @Override
  public CompletableFuture<Sightings> search(
      long generation, List<Label> names, SearchedStages earlier) {
    return failedFuture(RpcException.declined("the ring is full"));
  }
}
