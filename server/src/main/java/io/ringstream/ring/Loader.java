package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.control.ControlMessages.Lost;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import io.ringstream.plan.Generation;
import io.ringstream.ring.RingMessages.Copied;
import io.ringstream.ring.RingMessages.Recover;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a stage to where its layout starts, by replaying its journal. What this node lacks of
 * that, or has only damaged, comes from the other holders as it goes.
 */
final class Loader {
  private static final Logger LOG = LoggerFactory.getLogger(Loader.class);
  private static final long CALL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 200;

  /** The shards can rebuild the forest, so a holder that stays out of reach is not waited for. */
  private static final long GIVE_UP_MILLIS = 10_000;

  private final Site site;
  private final Generation generation;
  private final int index;
  private final Journal journal;
  private final Standby standby;
  private final Station station;
  private final Extent target;
  private final List<Integer> sources;

  private long startBytes;
  private long startMillis;
  private long lastProgressMillis;

  Loader(
      Site site,
      Generation generation,
      int index,
      Journal journal,
      Standby standby,
      Extent target,
      Station station) {
    this.site = site;
    this.generation = generation;
    this.index = index;
    this.journal = journal;
    this.standby = standby;
    this.station = station;
    this.target = target;
    this.sources = new ArrayList<>(generation.posts().get(index).keepers());
  }

  static boolean isSealed(Generation generation, int index) {
    return index + 1 < generation.base().stages().size();
  }

  void start() {
    startMillis = site.loop().nowMillis();
    lastProgressMillis = startMillis;
    startBytes = standby.reached().bytes();
    step(journal.holds(target));
  }

  private void step(boolean local) {
    if (station.isClosed()) {
      return;
    }
    Extent reached = standby.reached();
    if (reached.equals(target)) {
      journal.keep(target);
      station.loaded(isSealed(generation, index));
      if (target.bytes() > 0) {
        LOG.info(
            "Stage {} of generation {} has loaded {} MiB of journal in {} ms",
            index,
            generation.id(),
            (target.bytes() - startBytes) >> 20,
            site.loop().nowMillis() - startMillis);
      }
      return;
    }
    Journal.Frames frames =
        local ? journal.read(reached, target.bytes(), Holding.SLICE_BYTES) : null;
    if (frames != null && frames.bytes().length > 0) {
      replay(frames, true);
    } else if (sources.isEmpty() || site.loop().nowMillis() - lastProgressMillis > GIVE_UP_MILLIS) {
      lost("no sound copy of its journal is within reach");
    } else {
      journal.keep(reached);
      var request = new Recover(generation.id(), index, reached, target);
      site.loop()
          .when(
              site.endpoint().call(sources.getFirst(), request, CALL_MILLIS),
              this::received,
              _ -> {
                Collections.rotate(sources, 1);
                site.loop().after(RETRY_MILLIS, () -> step(false));
              });
    }
  }

  private void received(Copied copied) {
    Journal.Frames frames = copied.frames();
    if (station.isClosed()) {
      return;
    }
    if (frames != null && frames.bytes().length > 0 && journal.appendCopied(frames)) {
      replay(frames, false);
    } else {
      sources.removeFirst();
      step(false);
    }
  }

  private void replay(Journal.Frames frames, boolean local) {
    standby.replay(frames);
    if (standby.hasFailed()) {
      lost("it was made by a node with more memory");
    } else {
      lastProgressMillis = site.loop().nowMillis();
      site.loop().execute(() -> step(local));
    }
  }

  private void lost(String why) {
    LOG.warn("Stage {} of generation {} cannot be loaded: {}", index, generation.id(), why);
    // What a standby had beyond the base is not needed: the next layout loads only the base.
    Request<Request.Done> report =
        target.equals(generation.base().extent(index))
            ? new Lost(generation.layoutId())
            : new Broken(generation.layoutId(), PeerFailure.NOBODY);
    site.insist(report, () -> !station.isClosed(), _ -> {});
  }
}
