package io.ringstream.control;

import io.ringstream.control.ControlMessages.HistoryPage;
import io.ringstream.control.ControlMessages.PullHistory;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import io.ringstream.plan.HistoryLog;
import io.ringstream.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Hands settled orders and audit entries to the nodes, and takes them out of control's state once
 * the nodes have them on disk.
 */
final class HistoryRetention {
  // A backup or a cursor reads at an older watermark, and needs the orders that have come since.
  // A cut ends those reads anyway, so the plan keeps only orders after the last one, and only so
  // many.
  static final int KEPT_ORDERS = 128;
  private static final long KEPT_BYTES = 256 << 10;

  private final IntPredicate isUp;
  private final OrderWeights weights = new OrderWeights();
  private final Map<Integer, PullHistory> saved = new HashMap<>();

  HistoryRetention(IntPredicate isUp) {
    this.isUp = isUp;
  }

  /** A request says what its node has on disk, and gets what follows. */
  HistoryPage pull(ControlState state, PullHistory request) {
    Plan plan = state.plan();
    if (plan.member(request.node()).isPresent()) {
      saved.put(request.node(), request);
    }
    boolean hasOrders = request.orders() >= plan.retiredOrders();
    boolean hasAudit = request.audit() >= state.auditArchived();
    return new HistoryPage(
        hasOrders
            ? page(plan.orders((int) request.orders(), plan.settledOrders()), History::entry)
            : List.of(),
        hasAudit
            ? page(
                state.audit().stream().filter(entry -> entry.number() > request.audit()).toList(),
                History::entry)
            : List.of(),
        !hasOrders || !hasAudit);
  }

  /** {@code purgedThrough} is how many of the first orders every member has purged. */
  void tend(Draft draft, int purgedThrough) {
    retireOrders(draft, purgedThrough);
    Plan plan = draft.plan();
    List<Integer> up = plan.memberIds().stream().filter(isUp::test).toList();
    List<Integer> control = plan.control().holders();
    // The audit log must not wait for a lost node, and must be as safe as it was in control's log.
    if (2 * control.stream().filter(up::contains).count() > control.size()) {
      draft.forgetAudit(up.stream().mapToLong(node -> savedBy(node).audit()).min().orElse(0));
    }
  }

  private void retireOrders(Draft draft, int purgedThrough) {
    Plan plan = draft.plan();
    long everywhere =
        plan.memberIds().stream().mapToLong(node -> savedBy(node).orders()).min().orElse(0);
    int safe = (int) Math.min(everywhere, purgedThrough);
    if (safe <= plan.retiredOrders()) {
      return;
    }
    List<Directive> recent =
        plan.orders(Math.max(plan.retiredOrders(), plan.lastPurgedCut()), plan.settledOrders());
    int fitting = Directive.asManyAsFit(recent.reversed(), KEPT_BYTES, weights::bytes).size();
    int through = Math.min(safe, plan.settledOrders() - Math.min(fitting, KEPT_ORDERS));
    if (through > plan.retiredOrders()) {
      draft.revise(plan.retiring(through));
      weights.forget(through);
    }
  }

  private PullHistory savedBy(int node) {
    return saved.getOrDefault(node, new PullHistory(node, 0, 0));
  }

  private static <T> List<HistoryLog.Entry> page(
      List<T> records, Function<T, HistoryLog.Entry> encode) {
    var page = new ArrayList<HistoryLog.Entry>();
    for (long bytes = 0; page.size() < records.size() && bytes < HistoryFollower.PAGE_BYTES; ) {
      page.add(encode.apply(records.get(page.size())));
      bytes += page.getLast().bytes().length;
    }
    return page;
  }
}
