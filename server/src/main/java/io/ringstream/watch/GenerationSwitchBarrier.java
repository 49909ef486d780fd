package io.ringstream.watch;

import java.util.function.LongSupplier;

/**
 * Lets the watches see the last graph before a cut or mute takes effect, and the first one after. A
 * connection could otherwise come and go between two passes, or end and come back, unseen.
 *
 * <p>It first waits, at no cost to senders, until the watches have been checked at the job's scope.
 * It then holds the watermark for one pass on each side of the switch. Batches are still saved
 * meanwhile, and only their acknowledgements wait. Every wait has a limit, because a forest that
 * cannot answer must not stop a cut, which may be the remedy.
 */
public final class GenerationSwitchBarrier {
  static final long MAX_HOLD_MILLIS = 1_000;
  static final long MAX_WAIT_MILLIS = 60_000;

  private final WatchEvaluator evaluator;
  private final LongSupplier nowMillis;
  private Phase phase = new Idle();

  private sealed interface Phase {}

  private record Idle() implements Phase {}

  private record AwaitingScope(long scope, long revision, long untilMillis) implements Phase {}

  private record BeforeSwitch(long scope, long watermark, long untilMillis, boolean isRepeat)
      implements Phase {}

  private record AfterSwitch(long watermark, long untilMillis) implements Phase {}

  public GenerationSwitchBarrier(WatchEvaluator evaluator, LongSupplier nowMillis) {
    this.evaluator = evaluator;
    this.nowMillis = nowMillis;
  }

  /**
   * Called by a new leader, with the floor of the serving generation. If no watermark has followed
   * that one, its predecessor may have died before the watches saw the first graph after a switch.
   */
  public void resume(WatchState state, long floor, long watermark) {
    if (floor == watermark) {
      holdAfterSwitch(state, watermark);
    }
  }

  /** Whether the next round must give no watermark to new links. */
  public boolean holdsWatermark() {
    return switch (phase) {
      case Idle _, AwaitingScope _ -> false;
      case BeforeSwitch hold -> nowMillis.getAsLong() < hold.untilMillis();
      case AfterSwitch hold ->
          nowMillis.getAsLong() < hold.untilMillis()
              && !evaluator.checked().isExactThrough(hold.watermark());
    };
  }

  /**
   * Called again and again once the job with that scope is ready. After {@code true} the caller
   * must make it take effect at the watermark that follows {@code watermark}.
   */
  public boolean maySwitch(WatchState state, long scope, long watermark) {
    if (state.watches().isEmpty()) {
      phase = new Idle();
      return true;
    }
    long now = nowMillis.getAsLong();
    WatchEvaluator.Checked checked = evaluator.checked();
    if (phase instanceof BeforeSwitch hold && hold.scope() == scope) {
      if (hold.isRepeat() || now < hold.untilMillis() + MAX_HOLD_MILLIS) {
        boolean seen = checked.isExactThrough(hold.watermark());
        return (seen || now >= hold.untilMillis()) && switching(state, watermark);
      }
      // The job was not ready for a while, so that check is out of date. One repeat is the limit.
      holdBeforeSwitch(scope, watermark, true);
    } else if (!(phase instanceof AwaitingScope wait && wait.scope() == scope)) {
      if (!holdsWatermark()) {
        phase = new AwaitingScope(scope, state.revision(), now + MAX_WAIT_MILLIS);
      }
    } else if (checked.revision() >= wait.revision() && checked.watermark() >= scope) {
      holdBeforeSwitch(scope, watermark, false);
    } else if (now >= wait.untilMillis() || evaluator.stalledMillis() >= MAX_WAIT_MILLIS) {
      return switching(state, watermark);
    }
    return false;
  }

  private void holdBeforeSwitch(long scope, long watermark, boolean isRepeat) {
    phase = new BeforeSwitch(scope, watermark, nowMillis.getAsLong() + MAX_HOLD_MILLIS, isRepeat);
    evaluator.hurry(watermark);
  }

  private boolean switching(WatchState state, long watermark) {
    holdAfterSwitch(state, watermark + 1);
    return true;
  }

  /** The first graph after the switch matters only to names that could stop matching. */
  private void holdAfterSwitch(WatchState state, long watermark) {
    phase =
        state.hasAlertedNames()
            ? new AfterSwitch(watermark, nowMillis.getAsLong() + MAX_HOLD_MILLIS)
            : new Idle();
    evaluator.hurry(watermark);
  }
}
