package io.ringstream.control;

import io.ringstream.api.Refusal;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each generation's ring in one piece. There is a single remedy for everything: a new layout,
 * in which all stages start again from the last checkpoint, and the shards feed them from there.
 */
final class RingSteward {
  private static final Logger LOG = LoggerFactory.getLogger(RingSteward.class);
  private static final long KEEPER_AWAY_MILLIS = 10_000;

  private final Roster roster;
  private final RingWatch watch;

  RingSteward(Roster roster, RingWatch watch) {
    this.roster = roster;
    this.watch = watch;
  }

  void tend(Draft draft) {
    for (Generation generation : draft.plan().generations()) {
      Plan plan = draft.plan();
      if (generation.posts().isEmpty()) {
        if (roster.hasHeardFromAll(plan)) {
          layOut(draft, generation, generation.base(), null);
        }
      } else if (!generation.posts().stream().allMatch(post -> isManned(plan, post))) {
        layOut(draft, generation, draft.checkpoint(generation), "a stage has lost its host");
      } else if (canLeaveSlowHost(plan, generation)) {
        layOut(draft, generation, draft.checkpoint(generation), "a stage's host is slow");
      } else if (generation.isFull()
          && roster.hasHeardFromAll(plan)
          && roster.room(plan) > generation.fullAt()) {
        layOut(draft, generation.withFullAt(0), draft.checkpoint(generation), "there is more room");
      } else {
        saveCheckpoint(draft, generation);
        replaceKeepers(draft, generation);
      }
    }
  }

  void extend(Draft draft, LayoutId layout, int stage) {
    Plan plan = draft.plan();
    Generation generation =
        plan.generation(layout).orElseThrow(() -> Refusal.unavailable("that layout is gone"));
    if (stage == generation.posts().size() && stage < plan.maxStages()) {
      Post post =
          Posts.host(plan, roster, generation, stage)
              .orElseThrow(() -> Refusal.unavailable("no living node has room for a stage"));
      draft.revise(
          plan.with(
              generation.withPosts(
                  Stream.concat(generation.posts().stream(), Stream.of(post)).toList())));
    }
  }

  void broken(Draft draft, LayoutId layout, int suspect) {
    draft
        .plan()
        .generation(layout)
        .ifPresent(
            generation -> {
              roster.suspect(suspect);
              require(
                  layOut(
                      draft,
                      generation,
                      draft.checkpoint(generation),
                      "a parcel was lost on the way to node " + suspect));
            });
  }

  void lost(Draft draft, LayoutId layout) {
    Checkpoint nothing = Checkpoint.empty(draft.plan().shards().size());
    draft
        .plan()
        .generation(layout)
        .ifPresent(
            generation ->
                require(
                    layOut(
                        draft,
                        generation.withFullAt(0),
                        nothing,
                        "no copy of a stage is left, so the shards rebuild it")));
  }

  /** Sets a ring back to a point that fitted, and leaves it there. */
  void full(Draft draft, Generation generation, Checkpoint fitted) {
    long room = roster.room(draft.plan());
    require(layOut(draft, generation.withFullAt(room), fitted, "the ring is full"));
  }

  /** False, with nothing changed, if too few nodes are up. */
  private boolean layOut(Draft draft, Generation old, Checkpoint base, @Nullable String why) {
    Generation next = old.restartedFrom(base);
    // A full ring never gets beyond its base, and has not answered beyond it.
    next = next.isFull() ? next : next.withFloor(draft.watermark());
    for (int stage = 0; stage < Math.max(1, next.posts().size()); stage++) {
      var posts = new ArrayList<>(next.posts());
      if (stage < posts.size()
          && isManned(draft.plan(), posts.get(stage))
          && !draft.plan().isSlow(posts.get(stage).host())
          && !roster.isSuspect(posts.get(stage).host())) {
        continue;
      }
      Optional<Post> post = Posts.host(draft.plan().with(next), roster, next, stage);
      if (post.isEmpty()) {
        return false;
      }
      if (stage < posts.size()) {
        posts.set(stage, post.get());
      } else {
        posts.add(post.get());
      }
      next = next.withPosts(posts);
    }
    if (why != null) {
      LOG.info(
          "Generation {} gets layout {} on nodes {}: {}",
          next.id(),
          next.layout(),
          next.posts().stream().map(Post::host).toList(),
          why);
    }
    draft.revise(draft.plan().with(next));
    draft.save(next, base);
    return true;
  }

  private boolean canLeaveSlowHost(Plan plan, Generation generation) {
    return IntStream.range(0, generation.posts().size())
        .filter(stage -> plan.isSlow(generation.posts().get(stage).host()))
        .mapToObj(stage -> Posts.host(plan, roster, generation, stage))
        .anyMatch(next -> next.filter(post -> !plan.isSlow(post.host())).isPresent());
  }

  private boolean isManned(Plan plan, Post post) {
    return plan.workers().contains(post.host())
        && !roster.isDown(post.host())
        && roster
            .vitals(post.host())
            .map(vitals -> vitals.incarnation() == post.incarnation())
            .orElse(true);
  }

  private void saveCheckpoint(Draft draft, Generation generation) {
    Checkpoint candidate = watch.awaitingCopies(generation).orElse(null);
    if (candidate == null) {
      return;
    }
    for (int stage = 0; stage < candidate.stages().size(); stage++) {
      for (int holder : generation.posts().get(stage).holders()) {
        if (!roster.isDown(holder)
            && !roster.keeps(holder, generation.layoutId(), stage, candidate.extent(stage))) {
          return;
        }
      }
    }
    watch.copied(generation);
    Checkpoint saved = draft.checkpoint(generation);
    if (candidate.fed() > saved.fed()
        || (candidate.fed() == saved.fed() && candidate.watermark() > saved.watermark())) {
      draft.save(generation, candidate);
    }
  }

  private void replaceKeepers(Draft draft, Generation generation) {
    Plan plan = draft.plan();
    var posts = new ArrayList<Post>();
    for (Post post : generation.posts()) {
      List<Integer> staying =
          post.keepers().stream()
              .filter(
                  node ->
                      plan.workers().contains(node)
                          && roster.silentMillis(node) < KEEPER_AWAY_MILLIS)
              .toList();
      Post mended =
          Posts.withAllKeepers(plan, roster, new Post(post.host(), post.incarnation(), staying));
      // An absent keeper is better than none, for it may come back.
      boolean worse =
          mended.keepers().size() < post.keepers().size()
              && plan.workers().containsAll(post.keepers());
      posts.add(worse ? post : mended);
    }
    if (!posts.equals(generation.posts())) {
      draft.revise(plan.with(generation.withPosts(posts)));
    }
  }

  private static void require(boolean laidOut) {
    if (!laidOut) {
      throw Refusal.unavailable("too few nodes are up to hold the ring");
    }
  }
}
