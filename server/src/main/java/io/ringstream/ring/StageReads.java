package io.ringstream.ring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.forest.Candidates;
import io.ringstream.forest.Census;
import io.ringstream.forest.DamagedJournal;
import io.ringstream.forest.Evidence;
import io.ringstream.forest.Stage;
import io.ringstream.forest.StageFile;
import io.ringstream.net.Loops;
import io.ringstream.net.Peers;
import io.ringstream.net.Request;
import io.ringstream.ring.RingMessages.FindSets;
import io.ringstream.ring.RingMessages.FoundSets;
import io.ringstream.ring.RingMessages.LookUpInStage;
import io.ringstream.ring.RingMessages.StageRef;
import io.ringstream.ring.RingMessages.Unfold;
import io.ringstream.ring.RingMessages.Unfolded;
import io.ringstream.ring.RingMessages.Walk;
import io.ringstream.ring.RingMessages.Walked;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reads of a single stage that members, paths and listings make. The asker says whether
 * it wants the stage in this node's memory or the retired stage on this node's disk.
 */
final class StageReads {
  private final Peers peers;
  private final Loops loops;
  private final DirectoryServer directory;
  private final Function<StageRef, StageRunner> runners;

  StageReads(
      Peers peers,
      Loops loops,
      DirectoryServer directory,
      Function<StageRef, StageRunner> runners) {
    this.peers = peers;
    this.loops = loops;
    this.directory = directory;
    this.runners = runners;
    serve(Unfold.class, Unfold::stage, ask -> evidence(ask.stage(), in -> unfold(in, ask)));
    serve(
        Walk.class,
        Walk::stage,
        ask -> new Walked(evidence(ask.stage(), in -> in.path(ask.from(), ask.to(), ask.limit()))));
    serve(FindSets.class, FindSets::stage, ask -> new FoundSets(findSets(ask)));
    serve(
        LookUpInStage.class,
        LookUpInStage::stage,
        ask -> new LookedUp(inMemory(ask.stage(), stage -> stage.lookUp(ask.labels()))));
  }

  /** A read from disk may be long, so it stays off the loops that links pass through. */
  private <R, Q extends Request<R>> void serve(
      Class<Q> type, Function<Q, StageRef> stageOf, Function<Q, R> handler) {
    peers.serve(
        type,
        request ->
            (stageOf.apply(request).retired() ? loops.query() : loops.ring())
                .submitReadOnly(() -> completedFuture(handler.apply(request))));
  }

  static Unfolded unfold(Evidence evidence, Unfold ask) {
    return new Unfolded(
        ask.runs().stream()
            .map(part -> evidence.unfold(part.run(), part.limit(), ask.withSeams()))
            .toList());
  }

  private <T> T evidence(StageRef ref, Function<Evidence, T> read) {
    return ref.retired()
        ? onDisk(ref, file -> read.apply(file.evidence()))
        : inMemory(ref, stage -> read.apply(stage.evidence()));
  }

  /** Only a stage in memory can look back to a moment before it was sealed. */
  private @Nullable Candidates findSets(FindSets ask) {
    Census.Moment moment = ask.moment();
    if (ask.stage().retired()) {
      return moment == null ? onDisk(ask.stage(), file -> file.find(ask.search())) : null;
    }
    return inMemory(
            ask.stage(),
            stage -> stage.setsAt(moment == null ? stage.mark() : moment).find(ask.search()))
        .orElse(null);
  }

  private <T> T onDisk(StageRef ref, Function<StageFile, T> read) {
    return directory.readStage(ref.layout().generation(), ref.index(), read);
  }

  private <T> T inMemory(StageRef ref, Function<Stage, T> read) {
    StageRunner runner = runners.apply(ref);
    try {
      return read.apply(runner.stage().orElseThrow(Ring::notHere));
    } catch (DamagedJournal damage) {
      runner.damaged(String.valueOf(damage.getMessage()));
      throw Ring.notHere();
    }
  }
}
