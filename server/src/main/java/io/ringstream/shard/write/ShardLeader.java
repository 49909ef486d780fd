package io.ringstream.shard.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.controller.state.LaggingReplicas;
import io.ringstream.metadata.ShardGap;
import io.ringstream.metadata.TermStart;
import io.ringstream.model.Batch;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.AppendPacer;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.FencingToken;
import io.ringstream.shard.dedup.DedupSettings;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import io.ringstream.shard.protocol.ShardTimes;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.MergedBatches;
import io.ringstream.shard.state.ProducerDedupTable;
import io.ringstream.shard.state.RetryCheck;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.TermHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write path of a shard's leader, for one uninterrupted term. It packs waiting batches into one
 * log entry at a time, tells the controller how far its replicas have got, and acknowledges each
 * batch when a watermark covers it. The watermarks then go into the log too, for retries that come
 * late.
 */
public final class ShardLeader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLeader.class);
  private static final int FULL_ENTRY_BYTES = 1 << 20;
  private static final int MANY_BATCHES = 8;

  /** Each round of the controller stores them, for as long as a replica is behind. */
  private static final int REPORTED_TERMS = 8;

  private static final long REPORT_TIMEOUT_MILLIS = 2_000;
  private static final long STORE_WATERMARKS_WITHIN_MILLIS = 500;

  private static final long RECHECK_REFUSALS_MILLIS = 1_000;
  private static final long RESIGN_AFTER_MILLIS = 5_000;

  /**
   * A replica can take a snapshot only between two batches. After this many entries in a row that
   * end within one, the next ends with a batch.
   */
  private static final int MAX_ENTRIES_WITHIN_BATCHES = 6;

  private final int shard;
  private final LoopRpc endpoint;
  private final EventLoop loop;
  private final ReplicatedLog<List<AppendResult>> log;
  private final ShardStateMachine machine;
  private final ControllerClient controller;
  private final AppendQueue appendQueue;
  private final Limits limits;
  private final @Nullable ShardGap gap;
  private final AppendPacer pacer;
  private final SmallBatchAllowance allowance = new SmallBatchAllowance();
  private final DiskAllowance disk = new DiskAllowance();
  private final RoutingFence routing = new RoutingFence();
  private final ReplicaWait replicas;
  private final Deque<PendingFragment> toAppend = new ArrayDeque<>();
  private final List<Unacknowledged> unacknowledged = new ArrayList<>();
  private List<WatermarkRange> watermarks = List.of();
  private List<Integer> reportedBehind = List.of();
  private List<Integer> reportedIncomplete = List.of();
  private @Nullable FencingToken fence;
  private boolean lastReportCounted;
  private long coveredEnd = -1;
  private long creditLinks;
  private long linksSinceReport;
  private boolean diskFull;
  private List<String> refusedSenders = List.of();
  private boolean appending;
  private boolean reporting;
  private State state = State.LEADING;
  private long lastEntryMillis;
  private long producersAgedMillis;
  private int entriesWithinBatches;
  private long lastReportMillis;

  /** It only ever moves down this list. */
  private enum State {
    LEADING,
    /** The controller knows of links that this replica lacks. It reports no more, and resigns. */
    BEHIND,
    ENDED
  }

  /** {@code tableBytes} gives the heap that each replica has for its table of producers. */
  public record Limits(
      long paceMillis, DedupSettings dedup, LongSupplier tableBytes, AppendQueue.MemoryPool room) {}

  private record PendingFragment(PendingBatch batch, BatchFragment fragment) {}

  /**
   * What one entry holds: small batches to be merged, and then the fragments that stay as they are.
   */
  private record EntryContents(List<PendingFragment> small, List<PendingFragment> others) {}

  private record Unacknowledged(
      long end, long deadlineMillis, @Nullable Logged logged, CompletableFuture<Saved> reply) {}

  /** When a batch passed each step on its way into the log. */
  private record Logged(long arrivedMillis, long appendedMillis, long appliedMillis) {}

  public ShardLeader(
      int shard,
      LoopRpc endpoint,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> replicaHandle,
      ControllerClient controller,
      IntFunction<FollowerHealth> health,
      @Nullable ShardGap gap,
      Limits limits) {
    this.shard = shard;
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.log = replicaHandle.log();
    this.machine = replicaHandle.machine();
    this.controller = controller;
    this.limits = limits;
    this.gap = gap;
    this.replicas = new ReplicaWait(health);
    this.pacer = new AppendPacer(limits.paceMillis(), MANY_BATCHES);
    this.appendQueue = new AppendQueue(limits.room());
    this.lastEntryMillis = loop.nowMillis();
    this.lastReportMillis = lastEntryMillis;
    this.producersAgedMillis = limits.dedup().clockMillis().getAsLong();
    // An empty entry ends any batch that an earlier leader left half written.
    appending = true;
    append();
  }

  public boolean hasEnded() {
    return state == State.ENDED;
  }

  /** The followers that are no full copies, by the last report. */
  public List<Integer> uncounted() {
    return Stream.concat(reportedBehind.stream(), reportedIncomplete.stream()).toList();
  }

  /** Replies as to a retry if this shard has the batch, and saves nothing. */
  public CompletableFuture<Saved> probe(Save probe) {
    learnRouting(probe.routingVersion());
    long deadlineMillis = loop.nowMillis() + probe.timeoutMillis();
    var reply = new CompletableFuture<Saved>();
    loop.when(
        routing.whenFenced(),
        _ -> answerProbe(requireNonNull(probe.fragment().origin()), deadlineMillis, reply),
        reply::completeExceptionally);
    proceed();
    return reply;
  }

  private void answerProbe(
      Batch.Origin origin, long deadlineMillis, CompletableFuture<Saved> reply) {
    AppendResult known =
        hasEnded() ? new AppendResult.Incomplete() : RetryCheck.onProbe(machine, origin);
    if (known == null) {
      reply.complete(RetryCheck.isNewest(machine, origin) ? Saved.NONE_FROM_HERE : Saved.NOT_YET);
    } else {
      settle(known, deadlineMillis, null, reply);
    }
  }

  private void learnRouting(int version) {
    if (routing.learn(version)) {
      appendQueue.returnAsMisrouted();
    }
  }

  public CompletableFuture<Saved> save(Save save) {
    learnRouting(save.routingVersion());
    if (save.routingVersion() < routing.version()) {
      return completedFuture(Saved.MISROUTED);
    }
    Batch.Origin origin = save.fragment().origin();
    AppendResult known =
        origin == null ? null : RetryCheck.onArrival(machine, origin, limits.dedup().maxNames());
    CompletableFuture<Saved> reply;
    if (known != null) {
      reply = new CompletableFuture<>();
      settle(known, loop.nowMillis() + save.timeoutMillis(), null, reply);
    } else if (save.fragment().index() == 0 && refusedSenders.contains(save.sender().token())) {
      throw overQuota(save.sender().token());
    } else {
      if (appendQueue.isEmpty()) {
        pacer.noteFirstRequest(loop.nowMillis());
      }
      reply = appendQueue.admit(save, loop.nowMillis());
    }
    proceed();
    return reply;
  }

  public void tick() {
    long now = loop.nowMillis();
    appendQueue.expire(now, this::whyWaiting);
    unacknowledged.removeIf(
        batch -> now > batch.deadlineMillis() && batch.reply().completeExceptionally(inDoubt()));
    proceed();
  }

  public void end() {
    state = State.ENDED;
    routing.end();
    appendQueue.clear(RpcException.notLeader(RpcException.NOBODY));
    abandon(List.copyOf(toAppend));
    toAppend.clear();
    unacknowledged.forEach(batch -> batch.reply().completeExceptionally(inDoubt()));
    unacknowledged.clear();
  }

  private void proceed() {
    if (hasEnded()) {
      return;
    }
    long sinceEntryMillis = loop.nowMillis() - lastEntryMillis;
    boolean hasWork =
        !toAppend.isEmpty()
            || mayTakeMore()
            || hasProducersToAge()
            || routing.needsEntry()
            || (hasWatermarksToStore() && sinceEntryMillis >= STORE_WATERMARKS_WITHIN_MILLIS);
    if (!appending && hasWork) {
      appending = true;
      // Waiting could not make a full entry any cheaper.
      boolean isFull = !toAppend.isEmpty() || appendQueue.bytes() >= FULL_ENTRY_BYTES;
      loop.after(
          isFull ? 0 : pacer.delayMillis(loop.nowMillis(), loop.isShortOfCpu()), this::append);
    }
    // Only a report tells it that a sender is no longer refused.
    boolean needsCredit =
        (!appendQueue.isEmpty() && !mayTakeMore())
            || (!refusedSenders.isEmpty()
                && loop.nowMillis() - lastReportMillis >= RECHECK_REFUSALS_MILLIS);
    if (state == State.LEADING
        && gapToClose() == null
        && holdProgress()
        && !reporting
        && (machine.store().end() > coveredEnd
            || !lastReportCounted
            || needsCredit
            || hasNewsOfReplicas())) {
      reporting = true;
      loop.after(
          needsCredit ? Math.max(0, lastReportMillis + limits.paceMillis() - loop.nowMillis()) : 0,
          this::report);
    }
  }

  /** Returns false, and ends, if this replica no longer leads. */
  private boolean holdProgress() {
    long end = machine.store().end();
    long stampedThrough = machine.stampedThrough();
    if (replicas.knows(end, stampedThrough, disk.stored())) {
      return true;
    }
    // The log is asked last, so that the entry covers both figures.
    LogEntryId entry = log.lastCommitted().orElse(null);
    if (entry == null) {
      end();
      return false;
    }
    replicas.hold(
        new ReplicaWait.Progress(entry, end, stampedThrough, machine.emptyBatches(), disk.stored()),
        loop.nowMillis());
    return true;
  }

  /** The status is to show when a replica has caught up, also under a new controller. */
  private boolean hasNewsOfReplicas() {
    return !uncounted().isEmpty()
        && (loop.nowMillis() - lastReportMillis >= LaggingReplicas.REPEAT_MILLIS
            || !replicas.behind(log.syncedByFollowers()).equals(reportedBehind)
            || !log.incompleteFollowers().equals(reportedIncomplete));
  }

  private boolean mayTakeMore() {
    return !appendQueue.isEmpty()
        && creditLinks > linksSinceReport
        && !diskFull
        && disk.coversAll(appendQueue, loop.nowMillis());
  }

  /**
   * Producers age only by entries, so a shard that refuses new names would stay full without any.
   */
  private boolean hasProducersToAge() {
    return machine.producers().names() > 0
        && limits.dedup().clockMillis().getAsLong() - producersAgedMillis
            >= ProducerDedupTable.MAX_ELAPSED_MILLIS / 2;
  }

  /** The first entry of an epoch that began with a gap closes it. */
  private @Nullable WatermarkRange gapToClose() {
    long stampedThrough = machine.stampedThrough();
    return gap == null || stampedThrough >= gap.to()
        ? null
        : new WatermarkRange(stampedThrough, gap.to(), gap.watermark());
  }

  private boolean hasWatermarksToStore() {
    return !watermarks.isEmpty() && watermarks.getLast().to() > machine.stampedThrough();
  }

  private void append() {
    if (hasEnded()) {
      return;
    }
    var retries = new RetryCheck(machine);
    EntryContents contents = partition(takeForEntry(retries));
    List<PendingFragment> taken =
        Stream.concat(contents.small().stream(), contents.others().stream()).toList();
    List<WatermarkRange> unstored =
        watermarks.stream().filter(range -> range.to() > machine.stampedThrough()).toList();
    long elapsedMillis = limits.dedup().clockMillis().getAsLong() - producersAgedMillis;
    producersAgedMillis += elapsedMillis;
    var entry =
        new ShardStateMachine.Entry(
            elapsedMillis,
            unstored,
            MergedBatches.of(contents.small().stream().map(PendingFragment::fragment).toList()),
            contents.others().stream().map(PendingFragment::fragment).toList(),
            retries.finish(limits.tableBytes().getAsLong()),
            gapToClose());
    lastEntryMillis = loop.nowMillis();
    pacer.noteAppend(lastEntryMillis, taken.size());
    int fencedVersion = toAppend.isEmpty() ? routing.version() : 0;
    loop.when(
        log.append(CborCodec.encode(entry)),
        outcomes -> {
          routing.noteApplied(fencedVersion);
          applied(taken, outcomes);
        },
        _ -> {
          abandon(taken);
          end();
        });
  }

  private List<PendingFragment> takeForEntry(RetryCheck retries) {
    var taken = new ArrayList<PendingFragment>();
    for (long bytes = 0; bytes < FULL_ENTRY_BYTES && (!toAppend.isEmpty() || mayTakeMore()); ) {
      if (toAppend.isEmpty()) {
        PendingBatch batch = appendQueue.takeNext();
        allowance.earn(batch.links());
        enqueue(batch);
      }
      taken.add(toAppend.remove());
      BatchFragment fragment = taken.getLast().fragment();
      bytes +=
          MergedBatches.takes(fragment) ? MergedBatches.mostBytesFor(fragment) : fragment.bytes();
      Batch.Origin origin = fragment.origin();
      if (origin != null && fragment.last()) {
        bytes += retries.add(origin);
      }
      linksSinceReport += fragment.links();
      if (fragment.last() && entriesWithinBatches >= MAX_ENTRIES_WITHIN_BATCHES) {
        break;
      }
    }
    entriesWithinBatches = toAppend.isEmpty() ? 0 : entriesWithinBatches + 1;
    return taken;
  }

  /**
   * No merged batch may come between the fragments of a batch that the last entry began. A retry
   * stays out of them, or each replica would have to pack the chunk again without it.
   */
  private EntryContents partition(List<PendingFragment> taken) {
    if (taken.size() < 2 || taken.getFirst().fragment().index() > 0) {
      return new EntryContents(List.of(), taken);
    }
    var contents = new EntryContents(new ArrayList<>(), new ArrayList<>());
    var origins = new HashSet<Batch.Origin>();
    for (PendingFragment next : taken) {
      Batch.Origin origin = next.fragment().origin();
      boolean isFirstHere = origin == null || origins.add(origin);
      boolean joins =
          isFirstHere
              && MergedBatches.takes(next.fragment())
              && (origin == null || machine.producers().recall(origin) == null);
      (joins ? contents.small() : contents.others()).add(next);
    }
    return contents;
  }

  private void enqueue(PendingBatch batch) {
    disk.noteTaken(batch);
    batch.fragments().forEach(fragment -> toAppend.add(new PendingFragment(batch, fragment)));
  }

  private void applied(List<PendingFragment> taken, List<AppendResult> outcomes) {
    appending = false;
    for (int i = 0; i < taken.size(); i++) {
      if (taken.get(i).fragment().last()) {
        PendingBatch batch = taken.get(i).batch();
        appendQueue.release(batch);
        disk.noteStored(batch);
        var logged = new Logged(batch.arrivedMillis(), lastEntryMillis, loop.nowMillis());
        settle(outcomes.get(i), batch.deadlineMillis(), logged, batch.reply());
      }
    }
    proceed();
  }

  private void abandon(List<PendingFragment> fragments) {
    for (PendingFragment abandoned : fragments) {
      if (abandoned.fragment().last()) {
        appendQueue.release(abandoned.batch());
        abandoned.batch().reply().completeExceptionally(inDoubt());
      }
    }
  }

  private void settle(
      AppendResult outcome,
      long deadlineMillis,
      @Nullable Logged logged,
      CompletableFuture<Saved> reply) {
    switch (outcome) {
      case AppendResult.Stamped stamped -> reply.complete(new Saved(stamped.watermark()));
      case AppendResult.Refused refused ->
          reply.completeExceptionally(new Refusal(refused.code(), refused.why()));
      case AppendResult.Incomplete _ -> reply.completeExceptionally(inDoubt());
      case AppendResult.Stored stored -> {
        var batch = new Unacknowledged(stored.end(), deadlineMillis, logged, reply);
        if (hasEnded()) {
          reply.completeExceptionally(inDoubt());
        } else if (!acknowledge(batch)) {
          unacknowledged.add(batch);
        }
      }
    }
  }

  /** Acknowledges a batch, or returns false if no watermark is known to cover it yet. */
  private boolean acknowledge(Unacknowledged batch) {
    for (WatermarkRange range : watermarks) {
      if (range.covers(batch.end())) {
        batch.reply().complete(new Saved(range.watermark(), timesOf(batch.logged())));
        return true;
      }
    }
    // The batch's watermark has been stored meanwhile, and the controller has forgotten it. A retry
    // will find it.
    return batch.end() <= coveredEnd && batch.reply().completeExceptionally(inDoubt());
  }

  private @Nullable ShardTimes timesOf(@Nullable Logged logged) {
    if (logged == null || controller.featureLevel() < FeatureLevels.THIRD) {
      return null;
    }
    long reportedMillis = Math.max(lastReportMillis, logged.appliedMillis());
    return new ShardTimes(
        logged.appendedMillis() - logged.arrivedMillis(),
        logged.appliedMillis() - logged.appendedMillis(),
        reportedMillis - logged.appliedMillis(),
        loop.nowMillis() - reportedMillis);
  }

  private void report() {
    if (hasEnded() || !holdProgress()) {
      return;
    }
    CompletableFuture<Done> news = log.nextFollowerSync();
    Map<Integer, Long> synced = log.syncedByFollowers();
    ReplicaWait.Progress progress = replicas.release(synced, loop.nowMillis()).orElse(null);
    if (progress == null) {
      loop.after(
          replicas.lookAgainMillis(synced, loop.nowMillis()), () -> news.complete(Done.DONE));
      loop.when(news, _ -> report(), _ -> end());
      return;
    }
    long linksBefore = linksSinceReport;
    lastReportMillis = loop.nowMillis();
    reportedBehind =
        controller.featureLevel() >= FeatureLevels.THIRD ? replicas.behind(synced) : List.of();
    reportedIncomplete = log.incompleteFollowers();
    Map<String, DiskCredit> taken = disk.takeCounts();
    var report =
        new ReportShardProgress(
            endpoint.self(),
            shard,
            progress.end(),
            progress.stampedThrough(),
            progress.entry(),
            appendQueue.links(),
            machine.store().bytes(),
            disk.takeDemand(progress.stored()),
            progress.emptyBatches(),
            fence,
            reportedBehind.isEmpty() ? null : reportedBehind,
            reportedIncomplete.isEmpty() ? null : reportedIncomplete,
            reportedBehind.isEmpty() || controller.featureLevel() < FeatureLevels.FOURTH
                ? null
                : latestTerms(),
            taken.isEmpty() || controller.featureLevel() < FeatureLevels.FOURTH ? null : taken);
    loop.when(
        controller.report(report, REPORT_TIMEOUT_MILLIS),
        covered -> {
          disk.grant(covered.room(), progress.stored(), loop.nowMillis());
          covered(covered, linksBefore);
        },
        _ -> {
          reporting = false;
          proceed();
        });
  }

  private List<TermStart> latestTerms() {
    List<TermHistory.Term> all = machine.history().terms();
    return all.subList(Math.max(0, all.size() - REPORTED_TERMS), all.size()).stream()
        .map(term -> new TermStart(term.number(), term.from()))
        .toList();
  }

  private void covered(ShardProgressResponse covered, long linksReported) {
    reporting = false;
    lastReportCounted = covered.fence().equals(fence);
    fence = covered.fence();
    if (covered.end() > machine.store().end()) {
      // Either another leader has taken over, or all replicas have lost links. This leader must not
      // continue.
      LOG.warn(
          "This replica of shard {} is behind, at {} of {}, and takes no links. That is usual when"
              + " another node has taken the lead; the status would warn if any were lost",
          shard,
          machine.store().end(),
          covered.end());
      if (state == State.LEADING) {
        state = State.BEHIND;
      }
      loop.after(RESIGN_AFTER_MILLIS, this::end);
      return;
    }
    learnRouting(covered.routingVersion());
    watermarks = covered.stamps();
    coveredEnd = covered.end();
    creditLinks = covered.creditLinks();
    linksSinceReport -= linksReported;
    diskFull = covered.diskFull();
    refusedSenders = covered.refusedSenders();
    for (String token : refusedSenders) {
      appendQueue.refuseAll(batch -> batch.sender().token().equals(token), () -> overQuota(token));
    }
    unacknowledged.removeIf(this::acknowledge);
    if (!diskFull && !mayTakeMore()) {
      appendQueue.refuseAll(
          batch -> disk.refuses(batch, covered.greatestRoom()), ShardLeader::tooLargeForTheDisks);
      appendQueue.takeWhile(this::enqueueIfItFits);
    }
    proceed();
  }

  /** When credit is short, some batches may fit though not all that wait do. */
  private boolean enqueueIfItFits(PendingBatch batch) {
    long takenLinks =
        linksSinceReport + toAppend.stream().mapToLong(next -> next.fragment().links()).sum();
    if (!disk.covers(batch, loop.nowMillis())) {
      disk.noteWaiting(batch);
      return false;
    }
    boolean fits = creditLinks > takenLinks || allowance.spend(batch.links());
    if (fits) {
      enqueue(batch);
    }
    return fits;
  }

  private static Refusal overQuota(String token) {
    return new Refusal(
        Code.DISK_FULL,
        "A disk is short of room, and the token %s is well over its quota of links, or has had its share of the last room. Nothing was saved: send the batch again later."
            .formatted(token));
  }

  private static Refusal tooLargeForTheDisks() {
    return new Refusal(
        Code.DISK_FULL,
        "A disk is too full for a batch of this size. Nothing was saved: order a cut or free some space, or send smaller batches.");
  }

  private RuntimeException whyWaiting() {
    return diskFull
        ? new Refusal(
            Code.DISK_FULL,
            "A disk is nearly full. Nothing was saved: order a cut or free some space, and send the batch again.")
        : AppendQueue.backpressure();
  }

  private static RpcException inDoubt() {
    return RpcException.unknown("the batch may or may not be saved");
  }
}
