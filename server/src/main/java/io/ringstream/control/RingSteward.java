package io.ringstream.control;

import io.ringstream.api.Refusal;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import io.ringstream.plan.RingLayout;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each generation's ring in one piece. There is a single remedy for every failure: a new
 * layout, in which the stages in memory start again from the last checkpoint, and the shards feed
 * them from there.
 *
 * <p>It also takes a stage through its life. The stage is opened when the one before it seals. It
 * is final when a committed checkpoint has a stage after it, retired when the directory has it, and
 * freed when no parcel needs it any more.
 */
final class RingSteward {
  private static final Logger LOG = LoggerFactory.getLogger(RingSteward.class);
  private static final long KEEPER_AWAY_MILLIS = 10_000;

  private final Roster roster;
  private final RingWatch watch;
  private final DirectoryReconciler directory;

  RingSteward(Roster roster, RingWatch watch, DirectoryReconciler directory) {
    this.roster = roster;
    this.watch = watch;
    this.directory = directory;
  }

  void tend(Draft draft) {
    for (Generation generation : draft.plan().generations()) {
      Plan plan = draft.plan();
      if (!generation.isLaidOut()) {
        if (roster.hasHeardFromAll(plan) && plan.workers().stream().anyMatch(roster::isUp)) {
          Checkpoint nothing = Checkpoint.empty(plan.shards().size());
          layOut(draft, generation.with(directory.initial(plan)), nothing, null);
        }
      } else if (!generation.ring().posts().stream().allMatch(post -> isManned(plan, post))) {
        layOut(draft, generation, draft.checkpoint(generation), "a node has left the ring");
      } else if (hasSlowHost(plan, generation)) {
        layOut(draft, generation, draft.checkpoint(generation), "a node in the ring is slow");
      } else {
        advance(draft, generation);
      }
    }
  }

  void extend(Draft draft, LayoutId layout, int stage) {
    Plan plan = draft.plan();
    Generation generation =
        plan.generation(layout).orElseThrow(() -> Refusal.unavailable("that layout is gone"));
    if (stage == generation.ring().endStage()) {
      Post post =
          StagePlacer.host(plan, roster, generation, stage)
              .filter(_ -> generation.ring().stages().size() < plan.maxStages())
              .orElseThrow(() -> Refusal.unavailable("a stage must retire before another opens"));
      draft.revise(plan.with(generation.with(generation.ring().with(stage, post))));
    }
  }

  void broken(Draft draft, LayoutId layout, int suspect) {
    Generation generation = draft.plan().generation(layout).orElse(null);
    if (generation != null) {
      roster.suspect(suspect);
      String why = "a parcel was lost on the way to node " + suspect;
      if (!layOut(draft, generation, draft.checkpoint(generation), why)) {
        throw Refusal.unavailable("too few nodes are up to hold the ring");
      }
    }
  }

  private void advance(Draft draft, Generation generation) {
    saveCheckpoint(draft, generation);
    int sealed = Math.max(0, draft.checkpoint(generation).endStage() - 1);
    Generation next = generation.with(generation.directory().withSealed(sealed));
    next = next.with(directory.reconcile(draft.plan(), next));
    // Until the ring runs, a keeper that is away may have the only copy of a stage.
    Optional<Checkpoint> progress = watch.progress(generation);
    if (progress.isPresent()) {
      RingLayout ring = next.ring();
      int first = Math.max(ring.firstStage(), progress.get().firstStage());
      next = next.with(withLivingKeepers(draft.plan(), ring.only(first, ring.endStage())));
    }
    if (!next.ring().equals(generation.ring())
        || !next.directory().equals(generation.directory())) {
      draft.revise(draft.plan().with(next));
    }
  }

  /** False, with nothing changed, if too few nodes are up. */
  private boolean layOut(Draft draft, Generation old, Checkpoint checkpoint, @Nullable String why) {
    Plan plan = draft.plan();
    Generation next = old.restartedFrom(checkpoint).withFloor(draft.watermark());
    int first = next.ring().firstStage();
    for (int stage = first; stage < Math.max(first + 1, next.ring().endStage()); stage++) {
      if (!next.ring().has(stage) || !mayStay(plan, next.ring().post(stage))) {
        Optional<Post> post = StagePlacer.host(plan.with(next), roster, next, stage);
        if (post.isEmpty()) {
          return false;
        }
        next = next.with(next.ring().with(stage, post.get()));
      }
    }
    if (!mayStay(plan, next.ring().head())) {
      Optional<Post> head = StagePlacer.head(plan.with(next), roster, next);
      if (head.isEmpty()) {
        return false;
      }
      next = next.with(next.ring().withHead(head.get()));
    }
    if (why != null) {
      LOG.info(
          "Generation {} gets layout {}, with its head on node {} and its stages on nodes {}: {}",
          next.id(),
          next.layout(),
          next.head(),
          next.ring().stages().stream().map(Post::host).toList(),
          why);
    }
    draft.revise(plan.with(next));
    draft.save(next, next.base());
    return true;
  }

  private boolean mayStay(Plan plan, Post post) {
    return isManned(plan, post) && !roster.isSuspect(post.host()) && !plan.isSlow(post.host());
  }

  private boolean isManned(Plan plan, Post post) {
    return plan.workers().contains(post.host())
        && !roster.isDown(post.host())
        && roster
            .vitals(post.host())
            .map(vitals -> vitals.incarnation() == post.incarnation())
            .orElse(true);
  }

  /** It counts only if the work can go to a node that is not slow, or the layouts would not end. */
  private boolean hasSlowHost(Plan plan, Generation generation) {
    RingLayout ring = generation.ring();
    Stream<Optional<Post>> moves =
        Stream.concat(
            Stream.of(ring.head())
                .filter(head -> plan.isSlow(head.host()))
                .map(_ -> StagePlacer.head(plan, roster, generation)),
            ring.stageNumbers()
                .filter(stage -> plan.isSlow(ring.post(stage).host()))
                .mapToObj(stage -> StagePlacer.host(plan, roster, generation, stage)));
    return moves.flatMap(Optional::stream).anyMatch(post -> !plan.isSlow(post.host()));
  }

  /** A checkpoint waits for every holder of a journal that is neither down nor slow. */
  private void saveCheckpoint(Draft draft, Generation generation) {
    Checkpoint candidate = watch.awaitingCopies(generation).orElse(null);
    if (candidate == null) {
      return;
    }
    int first = Math.max(candidate.firstStage(), generation.directory().retired());
    for (int stage = first; stage < candidate.endStage(); stage++) {
      Post post = generation.ring().post(stage);
      for (int holder : post.holders()) {
        boolean isExcused =
            roster.isDown(holder) || (draft.plan().isSlow(holder) && holder != post.host());
        if (!isExcused
            && !roster.keeps(holder, generation.layoutId(), stage, candidate.extent(stage))) {
          return;
        }
      }
    }
    watch.copied(generation);
    if (candidate.isBeyond(draft.checkpoint(generation))) {
      draft.save(generation, candidate.startingAt(first));
    }
  }

  private RingLayout withLivingKeepers(Plan plan, RingLayout ring) {
    RingLayout next = ring;
    for (int stage = ring.firstStage(); stage < ring.endStage(); stage++) {
      Post post = ring.post(stage);
      List<Integer> staying =
          post.keepers().stream()
              .filter(
                  node ->
                      plan.workers().contains(node)
                          && roster.silentMillis(node) < KEEPER_AWAY_MILLIS)
              .toList();
      // After a repair there may be more than two. Those that are down go first.
      if (staying.size() >= Plan.COPIES) {
        staying =
            staying.stream()
                .sorted(Comparator.comparing(roster::isDown))
                .limit(Plan.COPIES - 1)
                .toList();
      }
      Post repaired =
          StagePlacer.withAllKeepers(
              plan, roster, new Post(post.host(), post.incarnation(), staying), stage);
      // An absent keeper is better than none, for it may come back.
      boolean worse =
          repaired.holders().size() < Math.min(Plan.COPIES, post.holders().size())
              && plan.workers().containsAll(post.keepers());
      next = next.with(stage, worse ? post : repaired);
    }
    return next;
  }
}
