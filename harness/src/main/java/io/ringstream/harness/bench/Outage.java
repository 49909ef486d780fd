package io.ringstream.harness.bench;

import io.ringstream.api.Status;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of a series of faults or planned changes, each of which ends before the next. */
record Outage(String name, Way way, Victim victim) {
  private static final Duration ABSENCE = Duration.ofSeconds(5);

  /** A node takes longer to find that its disk is sick than the others take to miss it. */
  private static final Duration SICKNESS = Duration.ofSeconds(12);

  enum Way {
    KILL,
    FREEZE,
    STOP,
    HANG,
    HANG_LOG,
    CRAWL,
    ADD;

    boolean sickens() {
      return this == HANG || this == HANG_LOG || this == CRAWL;
    }
  }

  /** {@code untilNanos} is when the node was brought back. */
  record Done(Outage outage, Loss loss, long untilNanos) {
    /** The figures count until the node's return, and the last two until {@code endNanos}. */
    Map<String, Object> figures(ClientStats run, long endNanos) {
      ClientStats absence = run.during(loss.nanos(), untilNanos);
      ClientStats withReturn = run.during(loss.nanos(), endNanos);
      var figures = new LinkedHashMap<String, Object>();
      figures.put("outage", outage.name());
      figures.put("node", loss.node());
      figures.put("roles", loss.roles());
      figures.put("longest_batch_wait_ms", absence.longestBatchWaitElsewhereMillis(loss.node()));
      figures.put("longest_without_ack_ms", absence.longestWithoutAckMillis());
      figures.put("longest_without_fresh_answer_ms", absence.longestWithoutFreshAnswerMillis());
      figures.put("send_to_answer_max_ms", absence.sendToAnswerMillis(1));
      figures.put("with_its_return_ms", withReturn.longestWithoutFreshAnswerMillis());
      figures.put("send_to_answer_with_its_return_ms", withReturn.sendToAnswerMillis(1));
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
    Runnable bringBack = strike(cluster, loss.node());
    Await.sleep(way.sickens() ? SICKNESS : ABSENCE);
    long untilNanos = System.nanoTime();
    bringBack.run();
    return new Done(this, loss, untilNanos);
  }

  /** Returns how to end the outage. */
  private Runnable strike(LocalCluster cluster, int node) {
    return switch (way) {
      case KILL -> {
        cluster.kill(node);
        yield () -> cluster.restart(node);
      }
      case FREEZE -> {
        cluster.pause(node);
        yield () -> cluster.resume(node);
      }
      case STOP -> {
        cluster.terminate(node, () -> {});
        yield () -> cluster.restart(node);
      }
      case HANG, HANG_LOG, CRAWL -> {
        Path sign = cluster.data(node).resolveSibling(way.name());
        Io.run(() -> Files.createFile(sign));
        yield () -> Io.run(() -> Files.delete(sign));
      }
      case ADD -> {
        cluster.add();
        yield () -> {};
      }
    };
  }

  /** Reads such as {@code freeze:head}, or {@code add}. */
  static final class Converter implements ITypeConverter<Outage> {
    @Override
    public Outage convert(String text) {
      if (text.equals("add")) {
        return new Outage(text, Way.ADD, status -> Optional.of(status.nodes().size()));
      }
      String[] parts = text.split(":", 2);
      String name = parts[0].toUpperCase(Locale.ROOT).replace('-', '_');
      return Arrays.stream(Way.values())
          .filter(way -> parts.length == 2 && way != Way.ADD && way.name().equals(name))
          .findFirst()
          .map(way -> new Outage(text, way, new Victim.Converter().convert(parts[1])))
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "give add, or kill:, freeze:, stop:, hang:, hang-log: or crawl: and a node"));
    }
  }
}
