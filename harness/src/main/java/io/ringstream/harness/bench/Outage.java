package io.ringstream.harness.bench;

import io.ringstream.api.Status;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of a series of losses, from which the node comes back before the next. */
record Outage(String name, Way way, Victim victim) {
  private static final Duration ABSENCE = Duration.ofSeconds(5);

  enum Way {
    KILL,
    FREEZE,
    STOP
  }

  /** {@code untilNanos} is when the node was brought back. */
  record Done(Outage outage, Loss loss, long untilNanos) {
    /** The first figures count until the node's return, and the last until {@code endNanos}. */
    Map<String, Object> figures(ClientStats run, long endNanos) {
      ClientStats absence = run.during(loss.nanos(), untilNanos);
      var figures = new LinkedHashMap<String, Object>();
      figures.put("outage", outage.name());
      figures.put("node", loss.node());
      figures.put("roles", loss.roles());
      figures.put("longest_batch_wait_ms", absence.longestBatchWaitElsewhereMillis(loss.node()));
      figures.put("longest_without_ack_ms", absence.longestWithoutAckMillis());
      figures.put("longest_without_fresh_answer_ms", absence.longestWithoutFreshAnswerMillis());
      figures.put(
          "with_its_return_ms",
          run.during(loss.nanos(), endNanos).longestWithoutFreshAnswerMillis());
      return figures;
    }
  }

  /** An outage that outlasted the load is left out. */
  static List<Map<String, Object>> figures(List<Done> all, History history, long endNanos) {
    long lastNanos = Math.max(endNanos, all.getLast().untilNanos());
    ClientStats run = ClientStats.of(history, all.getFirst().loss().nanos(), lastNanos);
    return IntStream.range(0, all.size())
        .filter(i -> all.get(i).untilNanos() <= endNanos)
        .mapToObj(
            i ->
                all.get(i)
                    .figures(run, i + 1 < all.size() ? all.get(i + 1).loss().nanos() : lastNanos))
        .toList();
  }

  Done carryOut(LocalCluster cluster, Client client) {
    Status status =
        Await.until(
            "a whole cluster with a node in the role",
            client::status,
            it -> it.whole() && victim.in(it).isPresent());
    var loss = new Loss(victim.in(status).orElseThrow(), System.nanoTime(), status);
    switch (way) {
      case KILL -> cluster.kill(loss.node());
      case FREEZE -> cluster.pause(loss.node());
      case STOP -> cluster.terminate(loss.node(), () -> {});
    }
    Await.sleep(ABSENCE);
    long untilNanos = System.nanoTime();
    if (way == Way.FREEZE) {
      cluster.resume(loss.node());
    } else {
      cluster.restart(loss.node());
    }
    return new Done(this, loss, untilNanos);
  }

  /** Reads such as {@code freeze:head}. */
  static final class Converter implements ITypeConverter<Outage> {
    @Override
    public Outage convert(String text) {
      String[] parts = text.split(":", 2);
      return Arrays.stream(Way.values())
          .filter(way -> parts.length == 2 && way.name().toLowerCase(Locale.ROOT).equals(parts[0]))
          .findFirst()
          .map(way -> new Outage(text, way, new Victim.Converter().convert(parts[1])))
          .orElseThrow(
              () -> new TypeConversionException("give kill:, freeze: or stop: and a node"));
    }
  }
}
