package io.ringstream.simulation;

import io.ringstream.api.Answer;
import io.ringstream.api.Refusal;
import io.ringstream.service.GraphQueries;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** What analysts ask about: the whole graph, or a view. */
interface Subject {
  /** Like {@link Fleet#ask}. */
  <A extends Answer> void ask(
      Function<GraphQueries, CompletableFuture<A>> question,
      Consumer<A> answered,
      Consumer<Refusal> refused);

  /** The truth at the watermark of some answer. */
  Graph at(long watermark);

  record WholeGraph(Fleet fleet, Oracle oracle) implements Subject {
    @Override
    public <A extends Answer> void ask(
        Function<GraphQueries, CompletableFuture<A>> question,
        Consumer<A> answered,
        Consumer<Refusal> refused) {
      fleet.ask(question::apply, answered, refused);
    }

    @Override
    public Graph at(long watermark) {
      return oracle.at(watermark);
    }
  }
}
