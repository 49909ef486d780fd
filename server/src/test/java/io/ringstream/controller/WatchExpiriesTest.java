package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.LinkWatches;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.Sighting;
import io.ringstream.watch.WatchLists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The name "bad" expires after ten seconds, in one watch with targets and in one without. */
class WatchExpiriesTest extends WatchCoordinatorFixture {
  private boolean isLinked;
  private boolean answers = true;

  @BeforeEach
  void setWatches() {
    setBoth(List.of("bad"), 10_000);
    runFor(1_000);
  }

  @Test
  void aLinkFromBeforeTheExpiryAlertsThoughItIsCheckedAfterIt() {
    answers = false;
    saveTheLink();
    runFor(20_000);
    setBoth(List.of("bad", "stale"), 10_000, 5_000);

    answers = true;
    runFor(2_000);

    assertThat(rounds.state().watches().alerts().after(0, 10))
        .extracting(alert -> alert.watch() + " " + alert.a())
        .containsExactlyInAnyOrder("seen bad", "joined bad");
  }

  @Test
  void aLinkFromAfterTheExpiryDoesNot() {
    runFor(9_500);
    saveTheLink();
    runFor(2_000);

    assertThat(rounds.state().watches().alerts().newest()).isZero();
  }

  @Test
  void aLinkFromAfterTheExpiryDoesNotEvenIfTheTimeThenComesIntoDoubt() {
    runFor(9_500);
    doubtfulMillis = 8_000;
    setBoth(List.of("bad", "stale"), 10_000, 5_000);
    saveTheLink();
    runFor(2_000);

    assertThat(rounds.state().watches().alerts().newest()).isZero();
  }

  private void setBoth(List<String> names, long... expiries) {
    var a = PackedNameList.of(names);
    set("seen", new WatchLists(a, null, null, null, expiries));
    set("joined", new WatchLists(a, PackedNameList.of(List.of("vault")), null, null, expiries));
  }

  private void set(String id, WatchLists lists) {
    await(watches.put(new PutWatch(id, lists, null, null, null, null, null, ADMIN))).resultNow();
  }

  private void saveTheLink() {
    isLinked = true;
    decide(NextControllerState::nextWatermark);
  }

  private void runFor(long millis) {
    await(loop.pause(millis)).resultNow();
  }

  private <T> CompletableFuture<T> answer(T answer) {
    return answers
        ? loop.pause(1).thenApply(_ -> answer)
        : CompletableFuture.failedFuture(RpcException.declined("it is down"));
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return answer(groupsOf(entities, isLinked));
  }

  @Override
  public CompletableFuture<Found> search(Extent at, LinkWatches lists, Search search) {
    List<Sighting> sightings =
        search.names().stream()
            .filter(_ -> isLinked)
            .mapToObj(name -> new Sighting(name, null, 0, 0))
            .toList();
    return answer(new Found(sightings, search.to(), false));
  }
}
