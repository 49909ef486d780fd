package io.ringstream.controller.changes;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import io.ringstream.api.Changes.Gap;
import io.ringstream.api.Job;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import io.ringstream.controller.state.ChangeFeed;
import io.ringstream.controller.state.ChangeFeed.Cursor;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.RingFreeze;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.ShardGaps;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Begins and ends the feeds, and writes a gap in the very round that changes a graph by anything
 * but new links. So no reader sees a finished cut together with the steps before it.
 */
public final class ChangeGaps {
  private final ControllerState before;
  private final NextControllerState next;
  private final List<Effect> effects;

  /** A job that takes effect in this round. */
  private record Effect(long watermark, Gap gap) {}

  private ChangeGaps(ControllerState before, NextControllerState next) {
    this.before = before;
    this.next = next;
    Set<Long> known = effectsIn(before.metadata()).map(Effect::watermark).collect(toSet());
    this.effects =
        effectsIn(next.metadata())
            .filter(it -> !known.contains(it.watermark()) && it.watermark() <= next.watermark())
            .sorted(comparingLong(Effect::watermark))
            .toList();
  }

  /** Call it last in every round. */
  @SuppressWarnings("ReferenceEquality") // Most rounds leave the metadata alone.
  public static void write(ControllerState before, NextControllerState next) {
    boolean hasNews =
        before.metadata() != next.metadata()
            || before.feeds().isEmpty()
            || before.ledger().freeze() != null;
    if (hasNews && next.metadata().featureLevel() >= FeatureLevels.THIRD) {
      new ChangeGaps(before, next).write();
    }
  }

  private void write() {
    for (String view : List.copyOf(next.feeds().keySet())) {
      if (next.metadata().forests().byView().getOrDefault(view, Forest.NONE).serving() == null) {
        next.change(new ChangeFeed.Update(view, null, true, List.of()));
      }
    }
    next.metadata()
        .forests()
        .byView()
        .forEach(
            (view, forest) -> {
              if (forest.serving() != null) {
                new Gaps(view, forest.serving(), next.feeds().get(view)).write();
              }
            });
  }

  private static Stream<Effect> effectsIn(ClusterMetadata metadata) {
    return metadata.jobs().all().stream()
        .flatMap(
            job ->
                job.state() instanceof JobRecord.Done done
                    ? Stream.of(new Effect(done.watermark(), gapOf(job.kind())))
                    : Stream.empty());
  }

  private static Gap gapOf(Job.Kind kind) {
    return switch (kind) {
      case CUT -> Gap.CUT;
      case MUTE, UNMUTE -> Gap.MUTE;
      case TAGGING -> Gap.TAGGING;
    };
  }

  /** For a watermark at which this round switches. One that a freeze reserved has no links. */
  private long[] positionsOfSwitch(long watermark) {
    RingFreeze freeze = before.ledger().freeze();
    return freeze != null && watermark <= before.ledger().watermark()
        ? freeze.positions()
        : next.positions();
  }

  /** One forest's gaps. They end at positions that no ring has passed yet. */
  private final class Gaps {
    private final String view;
    private final ForestGeneration serving;
    private final @Nullable ChangeFeed feed;
    private final List<StoredStep> steps = new ArrayList<>();
    private boolean dropsEarlier;
    private long watermark;
    private long @Nullable [] positions;

    Gaps(String view, ForestGeneration serving, @Nullable ChangeFeed feed) {
      this.view = view;
      this.serving = serving;
      this.feed = feed;
      this.watermark = feed == null ? 0 : feed.cursor().watermark();
    }

    void write() {
      boolean switches = feed == null || feed.cursor().generation() != serving.id();
      boolean lostLinks = feed != null && ShardGaps.anyAfter(next.metadata(), watermark);
      for (Effect effect : effects) {
        if (effect.watermark() > watermark && (switches || effect.gap() == Gap.CUT)) {
          add(effect.gap(), effect.watermark(), positionsOfSwitch(effect.watermark()));
        }
      }
      ForestGeneration old =
          before.metadata().forests().byView().getOrDefault(view, Forest.NONE).serving();
      if (serving.isOfView() && (old == null || old.id() != serving.id())) {
        long since = serving.scope().sinceWatermark();
        boolean refreshes = old != null && !old.scope().hasSameNow(serving.scope());
        add(refreshes ? Gap.REFRESH : Gap.REBUILD, since, positionsOfSwitch(since));
      }
      if (lostLinks) {
        dropEarlier();
      }
      if (lostLinks || (switches && positions == null)) {
        RingFreeze freeze = next.freeze();
        add(
            Gap.REBUILD,
            next.ringWatermark(),
            freeze == null ? next.positions() : freeze.positions());
      }
      if (positions != null) {
        var cursor = new Cursor(serving.id(), Cursor.NO_EPOCH, watermark, positions, new byte[0]);
        next.change(new ChangeFeed.Update(view, cursor, dropsEarlier, steps));
      }
    }

    private void add(Gap why, long to, long[] positionsThere) {
      if (why == Gap.CUT) {
        dropEarlier();
      }
      if (to > watermark) {
        steps.add(StoredStep.gap(watermark, to, feed == null && why != Gap.CUT ? Gap.START : why));
      }
      if (to >= watermark) {
        watermark = to;
        positions = positionsThere;
      }
    }

    private void dropEarlier() {
      dropsEarlier = true;
      steps.clear();
      watermark = 0;
    }
  }
}
