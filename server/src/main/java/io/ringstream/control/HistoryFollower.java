package io.ringstream.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.control.ControlMessages.CopyHistory;
import io.ringstream.control.ControlMessages.HistoryPage;
import io.ringstream.control.ControlMessages.PullHistory;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.History;
import io.ringstream.plan.Plan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps this node's {@link History} up to date. It pulls new records from control, and from another
 * member those that control has forgotten. Files are written on the upkeep loop.
 */
public final class HistoryFollower {
  static final long PAGE_BYTES = 1 << 20;
  private static final long IDLE_MILLIS = 1_000;
  private static final long PATIENCE_MILLIS = 5_000;

  private final Endpoint upkeep;
  private final Briefing briefing;
  private final ControlClient control;
  private final History history;
  private int turn;

  public HistoryFollower(
      Endpoint upkeep, Briefing briefing, ControlClient control, Duration scrubEvery) {
    this.upkeep = upkeep;
    this.briefing = briefing;
    this.control = control;
    this.history = briefing.history();
    upkeep.answer(CopyHistory.class, this::lend);
    upkeep.loop().afterEvery(scrubEvery.toMillis(), history::scrub);
    upkeep.loop().execute(this::pull);
  }

  private void pull() {
    var pull = new PullHistory(upkeep.self(), history.orders().last(), history.audit().last());
    Loop loop = upkeep.loop();
    loop.when(
        control.call(pull, PATIENCE_MILLIS),
        page -> loop.when(orFromAPeer(page, pull), better -> save(better, pull), _ -> rest()),
        _ -> rest());
  }

  private CompletableFuture<HistoryPage> orFromAPeer(HistoryPage page, PullHistory pull) {
    Plan plan = briefing.latest();
    if (!page.needsPeer() || !page.isEmpty() || plan == null) {
      return completedFuture(page);
    }
    List<Integer> members = plan.memberIds();
    int peer = members.get(Math.floorMod(upkeep.self() + ++turn, members.size()));
    return upkeep.call(peer, new CopyHistory(pull.orders(), pull.audit()), PATIENCE_MILLIS);
  }

  /** The audit log comes first, because a new copy of a shard waits only for the orders. */
  private void save(HistoryPage page, PullHistory pull) {
    history.audit().append(pull.audit(), page.audit());
    history.orders().append(pull.orders(), page.orders());
    if (page.isEmpty()) {
      rest();
    } else {
      pull();
    }
  }

  private void rest() {
    upkeep.loop().after(IDLE_MILLIS, this::pull);
  }

  private HistoryPage lend(CopyHistory request) {
    return new HistoryPage(
        history.orders().after(request.orders(), PAGE_BYTES),
        history.audit().after(request.audit(), PAGE_BYTES),
        false);
  }
}
