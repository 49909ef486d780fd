package io.ringstream.watch;

import io.ringstream.model.Label;
import io.ringstream.platform.loop.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Takes the place of a {@link GenerationSwitchBarrier} for a view that gives no answers. While
 * nothing is muted, the main forest has all links of every view, so names that it does not connect
 * are connected in no view.
 *
 * <p>A job may therefore take effect if no name that has yet to alert matches in the main forest
 * before it, and none that has alerted matches there after it.
 */
public final class MainForestCheck {
  private final NextGenerationCheck before;
  private final NextGenerationCheck after;

  /** {@code serving} and {@code next} are the main forest's generations. */
  public MainForestCheck(long serving, long next, Label key, GroupLookup lookup, EventLoop loop) {
    before = new NextGenerationCheck(serving, MainForestCheck::yetToAlert, key, lookup, loop);
    after = new NextGenerationCheck(next, key, lookup, loop);
  }

  /** Whether the main forest has a match, of which only the view can say if it is one there. */
  public boolean needsTheView(WatchState state) {
    return before.hasSeenAMatch(state) || after.hasSeenAMatch(state);
  }

  /** See {@link GenerationSwitchBarrier#permit}. */
  public Optional<WatchLogRecord.EndedByJob> permit(WatchState state, long watermark) {
    return !needsTheView(state)
            && before.isExactAt(state, watermark)
            && after.isExactAt(state, watermark)
        ? Optional.of(after.ended(state))
        : Optional.empty();
  }

  /** See {@link GenerationSwitchBarrier#check}. */
  public void check(WatchState state, long watermark) {
    for (NextGenerationCheck side : List.of(before, after)) {
      if (!side.isExactAt(state, watermark)) {
        side.hurry(watermark);
        side.refresh(state, watermark);
      }
    }
  }

  private static BitSet yetToAlert(StoredWatch watch) {
    BitSet names = watch.alertedNames();
    names.flip(0, watch.lists().a().size());
    return names;
  }
}
