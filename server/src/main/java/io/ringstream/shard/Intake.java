package io.ringstream.shard;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.consensus.EntryId;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.consensus.Seat;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Covered;
import io.ringstream.control.ControlMessages.Reached;
import io.ringstream.control.Stamp;
import io.ringstream.link.Batch;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Wire;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.Saved;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's leader, for as long as it leads without a break. It packs waiting batches into one log
 * entry at a time, tells control how far the shard has got, and acknowledges each batch when a
 * watermark covers it. The watermarks then go into the log too, for retries that come late.
 */
final class Intake {
  private static final Logger LOG = LoggerFactory.getLogger(Intake.class);
  private static final int FULL_ENTRY_BYTES = 1 << 20;
  private static final long REPORT_PATIENCE_MILLIS = 2_000;
  private static final long STAMP_WITHIN_MILLIS = 500;
  private static final long GIVE_UP_MILLIS = 5_000;

  private final int shard;
  private final Endpoint endpoint;
  private final Loop loop;
  private final ReplicatedLog<List<Outcome>> log;
  private final ShardMachine machine;
  private final ControlClient control;
  private final Lobby lobby;
  private final Limits limits;
  private final Overdraft overdraft = new Overdraft();
  private final Deque<Logging> logging = new ArrayDeque<>();
  private final List<Unacknowledged> unacknowledged = new ArrayList<>();
  private List<Stamp> stamps = List.of();
  private long coveredEnd = -1;
  private long creditLinks;
  private long linksSinceReport;
  private boolean diskFull;
  private boolean appending;
  private boolean reporting;
  private boolean ended;
  private long lastEntryMillis;
  private long lastReportMillis;

  record Limits(long paceMillis, long maxProducers, Lobby.Room room) {}

  private record Logging(Waiting batch, Piece piece) {}

  /** What one entry holds: batches for medleys, and then the pieces that stay as they are. */
  private record Load(List<Logging> small, List<Logging> others) {}

  private record Unacknowledged(long end, long deadlineMillis, CompletableFuture<Saved> reply) {}

  Intake(
      int shard,
      Endpoint endpoint,
      Seat.Taken<List<Outcome>, ShardMachine> seat,
      ControlClient control,
      Limits limits) {
    this.shard = shard;
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.log = seat.log();
    this.machine = seat.machine();
    this.control = control;
    this.limits = limits;
    this.lobby = new Lobby(limits.room());
    this.lastEntryMillis = loop.nowMillis();
    this.lastReportMillis = lastEntryMillis;
    // An empty entry ends any batch that an earlier leader left half written.
    appending = true;
    append();
  }

  boolean hasEnded() {
    return ended;
  }

  CompletableFuture<Saved> save(Save save) {
    Batch.Origin origin = save.piece().origin();
    Outcome known = origin == null ? null : recall(origin);
    CompletableFuture<Saved> reply;
    if (known != null) {
      reply = new CompletableFuture<>();
      settle(known, loop.nowMillis() + save.patienceMillis(), reply);
    } else {
      reply = lobby.admit(save, loop.nowMillis());
    }
    proceed();
    return reply;
  }

  void tick() {
    long now = loop.nowMillis();
    lobby.expire(now, this::whyWaiting);
    unacknowledged.removeIf(
        batch -> now > batch.deadlineMillis() && batch.reply().completeExceptionally(inDoubt()));
    proceed();
  }

  void end() {
    ended = true;
    lobby.clear(PeerFailure.notLeader(PeerFailure.NOBODY));
    abandon(List.copyOf(logging));
    logging.clear();
    unacknowledged.forEach(batch -> batch.reply().completeExceptionally(inDoubt()));
    unacknowledged.clear();
  }

  private void proceed() {
    if (ended) {
      return;
    }
    long sinceEntryMillis = loop.nowMillis() - lastEntryMillis;
    boolean hasWork =
        !logging.isEmpty()
            || mayTakeMore()
            || (hasStampsToStore() && sinceEntryMillis >= STAMP_WITHIN_MILLIS);
    if (!appending && hasWork) {
      appending = true;
      loop.after(
          logging.isEmpty() ? Math.max(0, limits.paceMillis() - sinceEntryMillis) : 0,
          this::append);
    }
    boolean needsLeave = !lobby.isEmpty() && !mayTakeMore();
    if (!reporting && (machine.store().end() > coveredEnd || needsLeave)) {
      reporting = true;
      loop.after(
          needsLeave ? Math.max(0, lastReportMillis + limits.paceMillis() - loop.nowMillis()) : 0,
          this::report);
    }
  }

  private boolean mayTakeMore() {
    return !lobby.isEmpty() && creditLinks > linksSinceReport && !diskFull;
  }

  private boolean hasStampsToStore() {
    return !stamps.isEmpty() && stamps.getLast().to() > machine.stampedThrough();
  }

  private void append() {
    if (ended) {
      return;
    }
    Load load = sort(takeForEntry());
    List<Logging> taken = Stream.concat(load.small().stream(), load.others().stream()).toList();
    List<Stamp> unstored =
        stamps.stream().filter(stamp -> stamp.to() > machine.stampedThrough()).toList();
    var entry =
        new ShardMachine.Entry(
            loop.nowMillis() - lastEntryMillis,
            unstored,
            Medley.of(load.small().stream().map(Logging::piece).toList()),
            load.others().stream().map(Logging::piece).toList());
    lastEntryMillis = loop.nowMillis();
    loop.when(
        log.append(Wire.encode(entry)),
        outcomes -> applied(taken, outcomes),
        _ -> {
          abandon(taken);
          end();
        });
  }

  private List<Logging> takeForEntry() {
    var taken = new ArrayList<Logging>();
    for (long bytes = 0; bytes < FULL_ENTRY_BYTES && (!logging.isEmpty() || mayTakeMore()); ) {
      if (logging.isEmpty()) {
        Waiting batch = lobby.takeNext();
        overdraft.earn(batch.links());
        log(batch);
      }
      taken.add(logging.remove());
      Piece piece = taken.getLast().piece();
      bytes += Medley.takes(piece) ? Medley.mostBytesFor(piece) : piece.bytes();
      linksSinceReport += piece.links();
    }
    return taken;
  }

  /**
   * No medley may come between the pieces of a batch that the last entry began. A retry stays out
   * of them, or each copy would have to pack the chunk again without it.
   */
  private Load sort(List<Logging> taken) {
    if (taken.size() < 2 || taken.getFirst().piece().index() > 0) {
      return new Load(List.of(), taken);
    }
    var load = new Load(new ArrayList<>(), new ArrayList<>());
    var origins = new HashSet<Batch.Origin>();
    for (Logging next : taken) {
      Batch.Origin origin = next.piece().origin();
      boolean isFirstHere = origin == null || origins.add(origin);
      boolean joins =
          isFirstHere && Medley.takes(next.piece()) && (origin == null || recall(origin) == null);
      (joins ? load.small() : load.others()).add(next);
    }
    return load;
  }

  private @Nullable Outcome recall(Batch.Origin origin) {
    return machine.recall(origin, limits.maxProducers());
  }

  private void log(Waiting batch) {
    batch.pieces().forEach(piece -> logging.add(new Logging(batch, piece)));
  }

  private void applied(List<Logging> taken, List<Outcome> outcomes) {
    appending = false;
    for (int i = 0; i < taken.size(); i++) {
      if (taken.get(i).piece().last()) {
        Waiting batch = taken.get(i).batch();
        lobby.release(batch);
        settle(outcomes.get(i), batch.deadlineMillis(), batch.reply());
      }
    }
    proceed();
  }

  private void abandon(List<Logging> pieces) {
    for (Logging abandoned : pieces) {
      if (abandoned.piece().last()) {
        lobby.release(abandoned.batch());
        abandoned.batch().reply().completeExceptionally(inDoubt());
      }
    }
  }

  private void settle(Outcome outcome, long deadlineMillis, CompletableFuture<Saved> reply) {
    switch (outcome) {
      case Outcome.Stamped stamped -> reply.complete(new Saved(stamped.watermark()));
      case Outcome.Refused refused ->
          reply.completeExceptionally(new Refusal(refused.code(), refused.why()));
      case Outcome.Incomplete _ -> reply.completeExceptionally(inDoubt());
      case Outcome.Stored stored -> {
        var batch = new Unacknowledged(stored.end(), deadlineMillis, reply);
        if (ended) {
          reply.completeExceptionally(inDoubt());
        } else if (!acknowledge(batch)) {
          unacknowledged.add(batch);
        }
      }
    }
  }

  /** False if no watermark is known to cover it yet. */
  private boolean acknowledge(Unacknowledged batch) {
    for (Stamp stamp : stamps) {
      if (stamp.covers(batch.end())) {
        batch.reply().complete(new Saved(stamp.watermark()));
        return true;
      }
    }
    // Its watermark has been stored meanwhile, and control has forgotten it. A retry will find it.
    return batch.end() <= coveredEnd && batch.reply().completeExceptionally(inDoubt());
  }

  private void report() {
    if (ended) {
      return;
    }
    long linksBefore = linksSinceReport;
    lastReportMillis = loop.nowMillis();
    long end = machine.store().end();
    long stampedThrough = machine.stampedThrough();
    // The log is asked last, so that the entry covers both figures.
    EntryId entry = log.lastCommitted().orElse(null);
    if (entry == null) {
      end();
      return;
    }
    var report = new Reached(endpoint.self(), shard, end, stampedThrough, entry, lobby.links());
    loop.when(
        control.call(report, REPORT_PATIENCE_MILLIS),
        covered -> covered(covered, linksBefore),
        _ -> {
          reporting = false;
          proceed();
        });
  }

  private void covered(Covered covered, long linksReported) {
    reporting = false;
    if (covered.end() > machine.store().end()) {
      // Either another leader has gone on, or all copies have lost links. It must not go on from
      // here.
      LOG.warn(
          "This copy of shard {} is behind, at {} of {}, and takes no links. That is usual when"
              + " another node has taken the lead; the status would warn if any were lost",
          shard,
          machine.store().end(),
          covered.end());
      reporting = true;
      loop.after(GIVE_UP_MILLIS, this::end);
      return;
    }
    stamps = covered.stamps();
    coveredEnd = covered.end();
    creditLinks = covered.creditLinks();
    linksSinceReport -= linksReported;
    diskFull = covered.diskFull();
    unacknowledged.removeIf(this::acknowledge);
    if (!diskFull && !mayTakeMore()) {
      lobby.takeWhile(batch -> overdraft.spend(batch.links())).forEach(this::log);
    }
    proceed();
  }

  private RuntimeException whyWaiting() {
    return diskFull
        ? new Refusal(
            Code.DISK_FULL,
            "A disk is nearly full. Nothing was saved: order a cut or free some space, and send the batch again.")
        : Lobby.backpressure();
  }

  private static PeerFailure inDoubt() {
    return PeerFailure.unknown("the batch may or may not be saved");
  }
}
