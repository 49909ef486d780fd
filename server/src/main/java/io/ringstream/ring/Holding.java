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
 * node is a keeper, and follows the host's journal. Either way it syncs and scrubs the file.
 */
final class Holding {
  static final int SLICE_BYTES = 512 * 1024;
  private static final Logger LOG = LoggerFactory.getLogger(Holding.class);
  private static final long TICK_MILLIS = 250;
  private static final long FOLLOW_MILLIS = 20_000;

  private final Site site;
  private final int index;
  private final Journal journal;
  private final long scrubEveryMillis;
  private Generation generation;
  private @Nullable Station station;

  /** Grows when the journal changes hands or is cut back, so that work begun before is dropped. */
  private int epoch;

  private boolean endKnown;
  private boolean confirmed;
  private boolean complete;
  private boolean following;
  private boolean syncing;
  private boolean closed;
  private long syncedBytes;
  private @Nullable Extent scrubbed;
  private long nextScrubMillis;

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
  void release(Generation next, boolean hosts) {
    boolean sameLayout = next.layout() == generation.layout();
    generation = next;
    if (sameLayout) {
      return;
    }
    restart();
    if (station != null) {
      boolean reusable = hosts && station.stage().isPresent() && mayGoOn(station.layout(), next);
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
      var stage = new Stage(index, site.stageCapacity(), journal);
      station = new Station(site, generation.layoutId(), index, stage);
      new Loader(site, generation, index, journal, stage, station).start();
    }
    station.forward();
  }

  Optional<Vitals.Kept> vitals() {
    return isConfirmed()
        ? Optional.of(new Vitals.Kept(generation.layoutId(), index, syncedBytes))
        : Optional.empty();
  }

  Copied serve(Follow request) {
    Station here =
        station(request.layout())
            .filter(it -> it.stage().isPresent())
            .orElseThrow(() -> PeerFailure.declined("the stage is not here"));
    Extent end = journal.end();
    boolean follows = journal.holds(request.from());
    Journal.Frames frames = follows ? journal.read(request.from(), end.bytes(), SLICE_BYTES) : null;
    if (!journal.holds(end)
        || (frames != null && frames.bytes().length == 0 && !frames.end().equals(end))) {
      here.damaged(new IllegalStateException("its journal is damaged"));
      throw PeerFailure.declined("the journal is damaged");
    }
    return new Copied(
        frames,
        frames != null && frames.end().equals(end) && here.stage().orElseThrow().isSealed());
  }

  Copied serve(Recover request) {
    return new Copied(
        journal.holds(request.target())
            ? journal.read(request.from(), request.target().bytes(), SLICE_BYTES)
            : null,
        false);
  }

  void close() {
    closed = true;
    if (station != null) {
      station.close().close();
    }
    journal.close();
  }

  /**
   * The builder may be ahead of the base. All that it has joined since is below the layout's floor
   * and came through the same sealed stages, so the same links will only find their work done. But
   * a full ring answers at its base, and must stand exactly there.
   */
  private boolean mayGoOn(LayoutId last, Generation next) {
    Extent base = next.base().extent(index);
    boolean mayBeAhead =
        index == next.base().stages().size() - 1
            && next.layout() == last.layout() + 1
            && !next.isFull();
    return mayBeAhead ? journal.holds(base) : journal.end().equals(base);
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
      following = !complete && frames.bytes().length >= SLICE_BYTES;
      if (following) {
        follow(epoch, Extent.EMPTY);
      } else {
        sync();
      }
    }
  }

  private void cutBack(Extent extent) {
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
    Journal.Frames frames = journal.read(scrubbed, journal.end().bytes(), 2 * SLICE_BYTES);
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
