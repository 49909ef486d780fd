package io.ringstream.ring;

import io.ringstream.control.Vitals;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.forest.Stage;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.ring.RingMessages.Copied;
import io.ringstream.ring.RingMessages.Follow;
import io.ringstream.ring.RingMessages.Recover;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stage's journal on this node, and the stage itself if this node is its host. Otherwise the
 * node is a keeper, follows the host's journal, and may have a {@link Standby}. Either way it syncs
 * and scrubs the file.
 */
final class Holding {
  static final int SLICE_BYTES = 256 * 1024;

  private static final Logger LOG = LoggerFactory.getLogger(Holding.class);
  private static final long TICK_MILLIS = 250;
  private static final long FOLLOW_MILLIS = 20_000;

  /** Several parcels' worth: a keeper asks once in a round trip, and must outrun a busy builder. */
  private static final int FOLLOW_BYTES = 8 * SLICE_BYTES;

  /** Between a standby's steps. It has all the time in the world, and the ring has not. */
  private static final long STANDBY_REST_MILLIS = 2;

  private final Site site;
  private final int index;
  private final Journal journal;
  private final long scrubEveryMillis;
  private Generation generation;
  private Duty duty = Duty.KEEPER;
  private @Nullable Station station;
  private @Nullable Standby standby;

  /** The last point between two parcels that has been copied, and the layout that it was in. */
  private Extent settled = Extent.EMPTY;

  private long settledInLayout;

  /** Grows when the journal changes hands or is cut back, so that work begun before is dropped. */
  private int epoch;

  private boolean endKnown;
  private boolean confirmed;
  private boolean complete;
  private boolean following;
  private boolean replaying;
  private boolean syncing;
  private boolean closed;
  private long syncedBytes;
  private @Nullable Extent scrubbed;
  private long nextScrubMillis;

  enum Duty {
    HOST,
    STANDBY,
    KEEPER
  }

  Holding(Site site, Path file, Generation generation, int index, Duration scrubEvery) {
    this.site = site;
    this.index = index;
    this.journal = new Journal(file);
    this.generation = generation;
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.nextScrubMillis = site.loop().nowMillis() + scrubEveryMillis;
    site.loop().execute(this::tick);
  }

  Optional<Station> station(LayoutId layout) {
    return Optional.ofNullable(station).filter(here -> here.layout().equals(layout));
  }

  /** First step of a new plan: gives up the stage, unless it can go on as it stands. */
  void release(Generation next, Duty nextDuty) {
    duty = nextDuty;
    if (duty == Duty.KEEPER) {
      dropStandby();
    }
    boolean sameLayout = next.layout() == generation.layout();
    generation = next;
    if (sameLayout) {
      return;
    }
    restart();
    if (station != null) {
      boolean reusable =
          duty == Duty.HOST
              && station.stage().isPresent()
              && mayStartAt(journal.end(), station.layout().layout());
      Stage stage = station.close();
      station = null;
      if (reusable) {
        station = new Station(site, next.layoutId(), index, stage);
        station.loaded(Loader.isSealed(next, index));
      } else {
        stage.close();
        endKnown = false;
      }
    }
  }

  /** Second step, once the memory of all stages that had to go is free. */
  void host() {
    if (station == null) {
      restart();
      Extent base = generation.base().extent(index);
      boolean isAhead = settled.bytes() > base.bytes();
      if (standby != null
          && (standby.hasFailed()
              || !journal.holds(base)
              || (isAhead && !mayStartAt(settled, settledInLayout)))) {
        dropStandby();
      }
      Extent target = standby != null && isAhead ? settled : base;
      Standby start = standby != null ? standby : newStandby();
      standby = null;
      settled = Extent.EMPTY;
      station = new Station(site, generation.layoutId(), index, start.stage());
      new Loader(site, generation, index, journal, start, target, station).start();
    }
    station.forward();
  }

  Optional<Vitals.Kept> vitals() {
    return isConfirmed()
        ? Optional.of(
            new Vitals.Kept(
                generation.layoutId(), index, syncedBytes, standby != null && !standby.hasFailed()))
        : Optional.empty();
  }

  Copied serve(Follow request) {
    Station here =
        station(request.layout())
            .filter(it -> it.stage().isPresent())
            .orElseThrow(() -> PeerFailure.declined("the stage is not here"));
    Extent end = journal.end();
    boolean follows = journal.holds(request.from());
    Journal.Frames frames =
        follows ? journal.read(request.from(), end.bytes(), FOLLOW_BYTES) : null;
    if (!journal.holds(end)
        || (frames != null && frames.bytes().length == 0 && !frames.end().equals(end))) {
      here.damaged(new IllegalStateException("its journal is damaged"));
      throw PeerFailure.declined("the journal is damaged");
    }
    boolean isCurrent = frames != null && frames.end().equals(end);
    return new Copied(frames, isCurrent, isCurrent && here.stage().orElseThrow().isSealed());
  }

  Copied serve(Recover request) {
    return new Copied(
        journal.holds(request.target())
            ? journal.read(request.from(), request.target().bytes(), SLICE_BYTES)
            : null,
        false,
        false);
  }

  void close() {
    closed = true;
    if (station != null) {
      station.close().close();
    }
    dropStandby();
    journal.close();
  }

  private boolean mayStartAt(Extent end, long reachedInLayout) {
    Extent base = generation.base().extent(index);
    return generation.mayBeAhead(index, reachedInLayout) ? journal.holds(base) : end.equals(base);
  }

  private Standby newStandby() {
    return new Standby(new Stage(index, site.stageCapacity(), journal), journal);
  }

  private void dropStandby() {
    if (standby != null) {
      standby.stage().close();
      standby = null;
    }
  }

  private void replay() {
    if (standby == null && duty == Duty.STANDBY && !closed && settled.bytes() > 0) {
      standby = newStandby();
    }
    replaying = standby != null && standby.isShortOf(settled);
    if (standby != null && replaying) {
      standby.stepTowards(settled);
      site.loop().after(STANDBY_REST_MILLIS, this::replay);
    }
  }

  private void restart() {
    epoch++;
    confirmed = false;
    complete = false;
    following = false;
    syncedBytes = 0;
    scrubbed = null;
  }

  /** Whether all of the journal is known to belong to the present layout. */
  private boolean isConfirmed() {
    return station == null ? confirmed : station.stage().isPresent();
  }

  private void tick() {
    if (closed) {
      return;
    }
    if (station == null && !following && !complete) {
      following = true;
      follow(epoch, Extent.EMPTY);
    }
    if (!replaying) {
      replay();
    }
    if (isConfirmed()) {
      sync();
      scrub();
    }
    site.loop().after(TICK_MILLIS, this::tick);
  }

  private void follow(int began, Extent read) {
    if (closed || began != epoch) {
      return;
    }
    if (!endKnown) {
      // Nothing is cut off until the host says that it differs: this may be the last copy.
      Journal.Frames frames = journal.read(read, Long.MAX_VALUE, SLICE_BYTES);
      endKnown = frames.bytes().length == 0;
      if (endKnown) {
        journal.keep(read);
      }
      site.loop().execute(() -> follow(began, frames.end()));
      return;
    }
    var request = new Follow(generation.layoutId(), index, journal.end());
    site.loop()
        .when(
            site.endpoint().call(generation.posts().get(index).host(), request, FOLLOW_MILLIS),
            copied -> {
              if (!closed && began == epoch) {
                append(copied);
              }
            },
            _ -> following &= began != epoch);
  }

  private void append(Copied copied) {
    Journal.Frames frames = copied.frames();
    if (frames == null) {
      Extent base = generation.base().extent(index);
      cutBack(journal.holds(base) && !journal.end().equals(base) ? base : Extent.EMPTY);
    } else if (!journal.appendCopied(frames)) {
      cutBack(Extent.EMPTY);
    } else {
      confirmed = true;
      complete = copied.isFinal();
      if (copied.isCurrent()) {
        settled = frames.end();
        settledInLayout = generation.layout();
      }
      following = !copied.isCurrent();
      if (following) {
        follow(epoch, Extent.EMPTY);
      } else {
        sync();
      }
    }
  }

  private void cutBack(Extent extent) {
    if (extent.bytes() < settled.bytes()) {
      dropStandby();
      settled = Extent.EMPTY;
    }
    journal.keep(extent);
    restart();
  }

  private void sync() {
    long bytes = journal.end().bytes();
    if (syncing || bytes == syncedBytes) {
      return;
    }
    int began = epoch;
    syncing = true;
    journal.flush();
    site.upkeep()
        .execute(
            () -> {
              journal.sync();
              site.loop()
                  .execute(
                      () -> {
                        syncing = false;
                        syncedBytes = began == epoch ? bytes : syncedBytes;
                      });
            });
  }

  private void scrub() {
    if (scrubbed == null && site.loop().nowMillis() >= nextScrubMillis) {
      scrubbed = Extent.EMPTY;
      nextScrubMillis = site.loop().nowMillis() + scrubEveryMillis;
    }
    if (scrubbed == null) {
      return;
    }
    Journal.Frames frames = journal.read(scrubbed, journal.end().bytes(), 4 * SLICE_BYTES);
    scrubbed = frames.bytes().length > 0 ? frames.end() : null;
    if (scrubbed == null && !frames.end().equals(journal.end())) {
      if (station != null) {
        station.damaged(
            new IllegalStateException("its journal is damaged at byte " + frames.end().bytes()));
      } else {
        LOG.warn(
            "The journal of stage {} is damaged at byte {}, and will be copied again",
            index,
            frames.end().bytes());
        cutBack(frames.end());
      }
    }
  }
}
