package io.ringstream.harness.workload;

import io.ringstream.api.View;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A view said twice: as its definition for the cluster, and as a test for each value of {@code
 * now}.
 */
public record ViewRule(String id, View.Definition definition, Function<Instant, Rule.Test> testAt) {
  public static ViewRule of(String id, Rule where) {
    return new ViewRule(id, new View.Definition(where.cel(), null), _ -> where.test());
  }

  /** The links that are at most that old, in whole seconds. */
  public static ViewRule ofLast(String id, Duration age, long refreshSeconds) {
    long seconds = age.toSeconds();
    return new ViewRule(
        id,
        new View.Definition("time >= now - duration(\"" + seconds + "s\")", refreshSeconds),
        now -> Rule.before(now.minusSeconds(seconds)).negate().test());
  }

  /** Up to twenty views, each of which has another twentieth of the links of every batch. */
  public static List<ViewRule> twentieths(int count) {
    return IntStream.range(0, count).mapToObj(ViewRule::twentieth).toList();
  }

  private static ViewRule twentieth(int number) {
    int from = number % 20 * 50;
    return of(
        "part-" + number,
        new Rule(
            "time.getMilliseconds() >= %d && time.getMilliseconds() < %d"
                .formatted(from, from + 50),
            (batch, row, _) -> batch.millis()[row] % 1_000 / 50 == number % 20));
  }

  public Request creation() {
    return Request.put("/v1/views/" + id, definition);
  }

  @Override
  public String toString() {
    return id;
  }
}
