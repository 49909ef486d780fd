package io.ringstream.harness.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.api.Alert;
import io.ringstream.api.Watch;
import io.ringstream.harness.history.Alerting;
import io.ringstream.harness.history.History;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Indicators;
import io.ringstream.harness.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times alerts, from when the first batch with a watched name was due until a client that polls ten
 * times a second has the alert.
 */
final class AlertDelays {
  private static final int NAMES_PER_SEEN_ONE = 20;

  private AlertDelays() {}

  /** Most of the names are never seen, which costs most: each pass must ask about all of those. */
  static Watch.Definition watch(Workload workload, int names) {
    var seen = Indicators.from(workload, workload.batches(), names / NAMES_PER_SEEN_ONE + 1, 1);
    return Watch.Definition.of(
        Stream.concat(seen.stream(), Indicators.unseen(names - seen.size()).stream()).toList(),
        null);
  }

  /** Counts only the names that first came at {@code fromNanos} or later. */
  static void addFigures(
      Workload workload, History history, long fromNanos, Map<String, Object> figures) {
    Map<Integer, Long> heard = heardNanos(workload, history.alerting());
    long[] millis =
        firstDueNanos(workload, history, heard).entrySet().stream()
            .filter(due -> due.getValue() - fromNanos >= 0)
            .mapToLong(
                due -> NANOSECONDS.toMillis(heard.getOrDefault(due.getKey(), 0L) - due.getValue()))
            .sorted()
            .toArray();
    figures.put("alerts_timed", millis.length);
    if (millis.length > 0) {
      figures.put("alert_p50_ms", millis[millis.length / 2]);
      figures.put("alert_p99_ms", millis[millis.length * 99 / 100]);
      figures.put("alert_max_ms", millis[millis.length - 1]);
    }
  }

  private static Map<Integer, Long> heardNanos(Workload workload, Alerting alerting) {
    var heard = new HashMap<Integer, Long>();
    for (Alerting.Reading reading : alerting.readings()) {
      if (reading.exchange().succeeded()) {
        for (Alert alert : reading.exchange().reply().as(Alert.Page.class).alerts()) {
          heard.merge(workload.entity(alert.a()), reading.exchange().receivedNanos(), Math::min);
        }
      }
    }
    return heard;
  }

  private static Map<Integer, Long> firstDueNanos(
      Workload workload, History history, Map<Integer, Long> heard) {
    var wanted = new BitSet();
    heard.keySet().stream().filter(entity -> entity >= 0).forEach(wanted::set);
    var due = new ConcurrentHashMap<Integer, Long>();
    history.sendings().parallelStream()
        .filter(sending -> !sending.repeat())
        .forEach(
            sending -> {
              Batch batch = workload.batch(sending.batch());
              IntStream.concat(Arrays.stream(batch.src()), Arrays.stream(batch.dst()))
                  .filter(wanted::get)
                  .forEach(entity -> due.merge(entity, sending.dueNanos(), Math::min));
            });
    return due;
  }
}
