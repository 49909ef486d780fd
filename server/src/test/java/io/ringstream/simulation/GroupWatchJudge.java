package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Alert;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Watch;
import io.ringstream.simulation.EventCounts.Event;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * What the contract promises of the alerts of one watch on groups.
 *
 * @param switches the watermarks at which a job or a refresh changed its graph
 */
record GroupWatchJudge(
    World world,
    Oracle oracle,
    String id,
    Watch.Definition watch,
    List<Alert> alerts,
    LongFunction<Graph> graphs,
    List<Long> switches) {

  /** {@code from} and {@code until} are watermarks between which the watch was in force. */
  void judge(long from, long until, List<AuditEntry> auditLog) {
    for (int i = 0; i < alerts.size(); i++) {
      Alert alert = alerts.get(i);
      world.happened(Event.GROUP_ALERT, alert);
      Set<String> members = graphs.apply(alert.watermark()).groupOf(alert.a());
      assertThat(alert.size()).as("the size of %s", alert).isEqualTo(members.size());
      assertThat(alert.group()).isEqualTo(oracle.idOf(members, alert.group()));
      if (watch.minSize() == null) {
        judgeChange(alert, i == 0 ? null : alerts.get(i - 1), until);
      } else {
        judgeLarge(alert, members, alerts.subList(0, i));
      }
    }
    for (long at : switches) {
      // Jobs that take effect together have consecutive watermarks, and only the last is served.
      long last = at - 1;
      while (oracle.jobWatermarks().contains(last)) {
        last--;
      }
      if (last >= from
          && at <= until
          && !graphs.apply(at - 1).sizes().equals(graphs.apply(at).sizes())) {
        judgeSwitch(LongStream.range(last, at).boxed().toList(), auditLog);
      }
    }
  }

  /** One of those watermarks was the last before a switch. */
  private void judgeSwitch(List<Long> before, List<AuditEntry> auditLog) {
    boolean wasPassed =
        auditLog.stream()
            .filter(entry -> entry.action().equals("watches.passed"))
            .filter(entry -> List.of(entry.subject().split(", ")).contains(id))
            .anyMatch(
                entry ->
                    before.stream()
                        .anyMatch(at -> entry.detail().contains("watermark " + (at + 1) + " ")));
    world.happened(wasPassed ? Event.GROUP_WATCH_PASSED : Event.GROUP_WATCH_AT_SWITCH, before);
    boolean mayRest = before.stream().noneMatch(at -> oracle.isWatermarkOfACut(at + 1));
    assertThat(wasPassed || before.stream().anyMatch(at -> hasAllAlerts(at, mayRest)))
        .as("the alerts of %s at %s, before a switch", watch, before)
        .isTrue();
  }

  /** With {@code mayRest}, a watch that must leave time between its alerts is owed none. */
  boolean hasAllAlerts(long watermark, boolean mayRest) {
    Graph graph = graphs.apply(watermark);
    List<Alert> raised = alerts.stream().filter(it -> it.watermark() <= watermark).toList();
    if (watch.minSize() != null) {
      return graph.unmuted().stream()
          .map(link -> graph.groupOf(link.src()))
          .filter(group -> group.size() >= watch.minSize())
          .allMatch(group -> raised.stream().anyMatch(alert -> group.contains(alert.a())));
    }
    long size = raised.isEmpty() ? 0 : raised.getLast().size();
    return size == graph.groupOf(watch.groupOf()).size()
        || (mayRest && watch.everySeconds() > 0 && !raised.isEmpty());
  }

  private void judgeChange(Alert alert, Alert last, long until) {
    assertThat(alert.a()).isEqualTo(watch.groupOf());
    if (last == null) {
      assertThat(alert.was()).isNull();
      assertThat(alert.size()).isPositive();
      return;
    }
    assertThat(alert.was())
        .isEqualTo(new Alert.Group(last.group(), last.size()))
        .isNotEqualTo(new Alert.Group(alert.group(), alert.size()));
    assertThat(alert.watermark()).isGreaterThan(last.watermark());
    boolean isBeingRemoved = watch.view() != null && alert.watermark() >= until;
    if (isBeingRemoved || oracle.isAmidACut(alert.watermark())) {
      return;
    }
    assertThat(Duration.between(last.at(), alert.at()).abs())
        .as("the time between %s and %s", last, alert)
        .isGreaterThanOrEqualTo(Duration.ofSeconds(watch.everySeconds()));
  }

  private void judgeLarge(Alert alert, Set<String> members, List<Alert> earlier) {
    assertThat(alert.size()).isGreaterThanOrEqualTo(watch.minSize());
    for (Alert first : earlier) {
      if (members.contains(first.a())) {
        assertThat(switches)
            .as("a switch between %s and %s", first, alert)
            .anyMatch(at -> at > first.watermark() && at <= alert.watermark());
      }
    }
  }
}
