package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks until it has fresh answers, which the oracle then judges. */
record Census(World world, Analysts analysts) {
  /** One question of each kind, and the group of every entity below that number. */
  void take(int entities) {
    var questions = new ArrayList<>(analysts.questions());
    for (int entity = 0; entity < entities; entity++) {
      questions.add(analysts.group(Sensors.entity(entity)));
    }
    demand(questions);
  }

  void awaitAnAnswer() {
    demand(List.of(analysts.summary()));
  }

  private void demand(List<Analysts.Question> questions) {
    var open = new AtomicInteger(questions.size());
    questions.forEach(question -> ask(question, open));
    assertThat(world.runUntil(() -> open.get() == 0, 90 * SECOND)).as("fresh answers").isTrue();
  }

  private void ask(Analysts.Question question, AtomicInteger open) {
    question.ask(
        Freshness.FRESH,
        _ -> open.decrementAndGet(),
        _ -> world.after(500 * MILLI, () -> ask(question, open)));
  }
}
