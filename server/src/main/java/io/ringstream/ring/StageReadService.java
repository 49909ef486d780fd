package io.ringstream.ring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.forest.MemberAndPathReader;
import io.ringstream.forest.RetiredStageFile;
import io.ringstream.forest.Stage;
import io.ringstream.forest.StageSetPage;
import io.ringstream.forest.journal.CorruptJournalException;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.FindSets;
import io.ringstream.ring.protocol.RingMessages.FoundSets;
import io.ringstream.ring.protocol.RingMessages.LookUpInStage;
import io.ringstream.ring.protocol.RingMessages.StageRef;
import io.ringstream.ring.protocol.StageReadMessages.FindPath;
import io.ringstream.ring.protocol.StageReadMessages.ListMembers;
import io.ringstream.ring.protocol.StageReadMessages.ListPieces;
import io.ringstream.ring.stage.StageRunner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reads of a single stage that members, paths and listings make. The asker says whether
 * it wants the stage in this node's memory or the retired stage on this node's disk.
 */
final class StageReadService {
  private final Rpc peers;
  private final EventLoops loops;
  private final DirectoryServer directory;
  private final Function<StageRef, StageRunner> runners;

  StageReadService(
      Rpc peers,
      EventLoops loops,
      DirectoryServer directory,
      Function<StageRef, StageRunner> runners) {
    this.peers = peers;
    this.loops = loops;
    this.directory = directory;
    this.runners = runners;
    var parts = new StagePartReader(this::withReader);
    serve(ListMembers.class, ListMembers::stage, parts::listMembers);
    serve(ListPieces.class, ListPieces::stage, parts::listPieces);
    serve(FindPath.class, FindPath::stage, parts::findPath);
    serve(FindSets.class, FindSets::stage, ask -> new FoundSets(findSets(ask)));
    serve(
        LookUpInStage.class,
        LookUpInStage::stage,
        ask -> new LookedUp(inMemory(ask.stage(), stage -> stage.lookUp(ask.labels()))));
  }

  /** A read from disk may be long, so it stays off the loops that links pass through. */
  private <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, StageRef> stageOf, Function<Q, R> handler) {
    peers.serve(
        type,
        request ->
            (stageOf.apply(request).retired() ? loops.query() : loops.ring())
                .submitReadOnly(() -> completedFuture(handler.apply(request))));
  }

  private <T> T withReader(StageRef ref, Function<MemberAndPathReader, T> read) {
    return ref.retired()
        ? onDisk(ref, file -> read.apply(file.reader()))
        : inMemory(ref, stage -> read.apply(stage.reader()));
  }

  /** Null if the stage's undo log no longer reaches back to the moment. */
  private @Nullable StageSetPage findSets(FindSets ask) {
    GroupSizeHistogram.SnapshotPoint moment = ask.moment();
    if (ask.stage().retired()) {
      return onDisk(ask.stage(), file -> file.find(ask.search(), moment));
    }
    return inMemory(
            ask.stage(),
            stage -> stage.setsAt(moment == null ? stage.mark() : moment).find(ask.search()))
        .orElse(null);
  }

  private <T> T onDisk(StageRef ref, Function<RetiredStageFile, T> read) {
    return directory.readStage(ref.ringEpoch().generation(), ref.index(), read);
  }

  private <T> T inMemory(StageRef ref, Function<Stage, T> read) {
    StageRunner runner = runners.apply(ref);
    try {
      return read.apply(runner.stage().orElseThrow(RingNode::notHere));
    } catch (CorruptJournalException damage) {
      runner.damaged(String.valueOf(damage.getMessage()));
      throw RingNode.notHere();
    }
  }
}
