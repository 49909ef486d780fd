package io.ringstream.question;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.forest.Candidates;
import io.ringstream.forest.Census;
import io.ringstream.forest.Label;
import io.ringstream.forest.Portion;
import io.ringstream.forest.Sets;
import io.ringstream.forest.Sighting;
import io.ringstream.net.Futures;
import io.ringstream.ring.RingMessages.FindSets;
import io.ringstream.ring.RingMessages.FindStrangers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the groups that a census counted. No stage knows them: each has sets, and a set is a group
 * only if no later stage has it as a block.
 *
 * @param ifForgotten the failure when the builder can no longer look back as far as the census
 */
record Canvass(
    Witnesses witnesses, List<Census.Moment> moments, Supplier<RuntimeException> ifForgotten) {
  /** Bounds the messages, and what one visit costs a stage. */
  static final int MAX_CANDIDATES = 8192;

  /** A group that has no name yet. */
  record Found(Label label, long size) {}

  int lastStage() {
    return moments.size() - 1;
  }

  boolean isEnd(int stage, int block) {
    return block == moments.get(stage).blocks();
  }

  /** The groups among the next sets of one stage. */
  CompletableFuture<Candidates> groups(int stage, Sets.Search search) {
    var request = new FindSets(witnesses.vantage().layout(), stage, moments.get(stage), search);
    return witnesses
        .visit(stage, request)
        .thenCompose(
            found -> {
              if (found.candidates() == null) {
                throw ifForgotten.get();
              }
              return unjoined(found.candidates(), stage + 1);
            });
  }

  /** A group's label is one member's fingerprint, and the first stage to know that has its name. */
  CompletableFuture<List<Answer.Listed>> name(List<Found> groups) {
    if (groups.isEmpty()) {
      return completedFuture(List.of());
    }
    return witnesses
        .traceLabels(groups.stream().map(Found::label).toList())
        .thenCompose(traced -> names(traced.stream().map(Canvass::firstBlock).toList()))
        .thenApply(
            names ->
                IntStream.range(0, groups.size())
                    .mapToObj(
                        i ->
                            new Answer.Listed(
                                groups.get(i).label().text(), groups.get(i).size(), names.get(i)))
                    .toList());
  }

  private CompletableFuture<Candidates> unjoined(Candidates candidates, int stage) {
    if (stage > lastStage() || candidates.count() == 0) {
      return completedFuture(candidates);
    }
    var request =
        new FindStrangers(
            witnesses.vantage().layout(), stage, moments.get(stage), candidates.labels());
    return witnesses
        .visit(stage, request)
        .thenCompose(strangers -> unjoined(candidates.only(strangers.places()), stage + 1));
  }

  private static Portion.Run firstBlock(Sighting traced) {
    Sighting.Step first = requireNonNull(traced.steps()).getFirst();
    return new Portion.Run(first.stage(), first.block(), 1);
  }

  private CompletableFuture<List<String>> names(List<Portion.Run> blocks) {
    return entities(blocks)
        .thenCompose(
            entities ->
                witnesses
                    .bareLinks(entities.stream().map(Portion.Entity::address).toList())
                    .thenApply(
                        links ->
                            IntStream.range(0, links.size())
                                .mapToObj(i -> entities.get(i).nameIn(links.get(i)))
                                .toList()));
  }

  private CompletableFuture<List<Portion.Entity>> entities(List<Portion.Run> blocks) {
    var entities = new HashMap<Portion, Portion.Entity>();
    var visits = new ArrayList<CompletableFuture<Void>>();
    for (int stage : blocks.stream().map(Portion.Run::stage).distinct().toList()) {
      var here = List.<Portion>copyOf(blocks.stream().filter(run -> run.stage() == stage).toList());
      visits.add(
          witnesses
              .unfold(stage, here, here.size(), false)
              .thenAccept(
                  unfolded -> {
                    for (int i = 0; i < here.size(); i++) {
                      entities.put(here.get(i), (Portion.Entity) unfolded.get(i));
                    }
                  }));
    }
    return Futures.all(visits)
        .thenApply(_ -> blocks.stream().map(run -> requireNonNull(entities.get(run))).toList());
  }
}
