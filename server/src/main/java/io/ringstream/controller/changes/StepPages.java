package io.ringstream.controller.changes;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ChangeMessages.ReadChanges;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import io.ringstream.controller.protocol.ChangeMessages.StoredSteps;
import io.ringstream.controller.state.ChangeFeed;
import io.ringstream.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.List;

/** Reads the committed steps. */
public final class StepPages {
  /** A page ends with the step that brings it to this size. */
  private static final int PAGE_BYTES = 128 << 10;

  private StepPages() {}

  public static StoredSteps read(ControllerState state, ReadChanges ask) {
    ChangeFeed feed = state.feeds().get(ask.view());
    if (feed == null) {
      throw state.metadata().forests().byView().containsKey(ask.view())
          ? Refusal.unavailable("That forest gives no answers now. Ask again when it is ready.")
          : Refusal.notFound("view " + ask.view());
    }
    if (ask.after() > state.ledger().watermark()) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "This cluster has never had the watermark %d: its newest is %d. A restored cluster counts from the start, and its groups have other ids. Begin again with after=0."
              .formatted(ask.after(), state.ledger().watermark()));
    }
    List<StoredStep> all = feed.steps();
    int next = all.size();
    while (next > 0 && all.get(next - 1).to() > ask.after()) {
      next--;
    }
    var page = new ArrayList<StoredStep>();
    for (int bytes = 0; next < all.size() && page.size() < ask.limit() && bytes < PAGE_BYTES; ) {
      page.add(all.get(next++));
      bytes += page.getLast().groups().length;
    }
    return new StoredSteps(
        page,
        next < all.size() ? page.getLast().to() : feed.cursor().watermark(),
        state.ledger().ringWatermark(),
        state.metadata().version());
  }
}
