package io.ringstream.control;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.control.ControlMessages.SetHold;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Plan;
import io.ringstream.plan.StandingHold;
import java.util.List;
import java.util.TreeMap;

/** Sets and lifts holds. */
final class HoldChanges {
  // Every cut carries all holds, and must still fit a log entry.
  static final int MAX_HOLDS = 64;
  private static final int MAX_TOTAL_BYTES = 256 << 10;

  private HoldChanges() {}

  /**
   * A cut that is under way was ordered without this hold, so the same round cancels it. A hold
   * that is set again as it stands changes nothing.
   */
  static void set(Draft draft, SetHold request) {
    Plan plan = draft.plan();
    StandingHold known = plan.holds().get(request.id());
    if (known != null && known.keep().equals(request.keep())) {
      return;
    }
    List<Directive> cuts =
        plan.orders().stream()
            .filter(order -> order.kind() == Order.Kind.CUT && !order.hasEnded())
            .toList();
    List<String> ids = cuts.stream().map(cut -> cut.terms().id()).toList();
    var holds = new TreeMap<>(plan.holds());
    holds.put(
        request.id(),
        new StandingHold(request.keep(), request.bytes(), request.by(), request.atMillis(), ids));
    if (holds.size() > MAX_HOLDS
        || holds.values().stream().mapToLong(StandingHold::bytes).sum() > MAX_TOTAL_BYTES) {
      throw new Refusal(
          Code.CONFLICT,
          "With this one, the holds would be too many or too long. Lift one, or tag the links and hold the tag.");
    }
    // Waiting orders must not be able to keep a hold out, so the holds have room of their own.
    draft.reviseUrgently(plan.withHolds(holds));
    cuts.forEach(cut -> OrderSteward.end(draft, cut, new Directive.Cancelled()));
  }

  static void lift(Draft draft, String id) {
    var holds = new TreeMap<>(draft.plan().holds());
    if (holds.remove(id) != null) {
      draft.revise(draft.plan().withHolds(holds));
    }
  }
}
