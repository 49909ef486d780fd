package io.ringstream.harness.bench;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Naming;
import io.ringstream.harness.workload.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Orders cuts one after another, and measures each. */
record Cuts(Recorder recorder, Client cluster, @Nullable LocalCluster local) {
  private static final Duration LONGEST_PURGE = Duration.ofHours(1);

  enum Kind {
    WEEKLY,
    NAMES
  }

  /** A purge would slow the next cut, so each is waited for; the last only if {@code toTheEnd}. */
  List<Map<String, Object>> carryOut(List<Kind> kinds, boolean toTheEnd) {
    var all = new ArrayList<Map<String, Object>>();
    for (int i = 0; i < kinds.size(); i++) {
      Instruction cut = Instruction.cut("bench-" + i, lastRule(kinds.subList(0, i + 1)));
      var figures = new LinkedHashMap<String, Object>(Map.of("cut", kinds.get(i)));
      if (measure(cut, figures) && (toTheEnd || i + 1 < kinds.size())) {
        long startNanos = System.nanoTime();
        Await.until("the purge", LONGEST_PURGE, () -> cluster.cut(cut.id()), Job::purged);
        figures.put("purge_seconds", Figures.ratio(System.nanoTime() - startNanos, 1_000_000_000));
      }
      System.out.println(figures);
      all.add(figures);
    }
    return all;
  }

  /** False if the cut failed. */
  private boolean measure(Instruction cut, Map<String, Object> figures) {
    Flows.Mark before = Flows.Mark.read(cluster);
    long cpuNanosBefore = cpuNanos();
    long startNanos = System.nanoTime();
    recorder.job(cut);
    Job job = recorder.awaitEnd(cut);
    long millis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long cpuNanos = cpuNanos() - cpuNanosBefore;
    long stored = requireNonNullElse(job.dropped(), 0L) + requireNonNullElse(job.kept(), 0L);
    figures.put("seconds", Figures.ratio(millis, 1_000));
    figures.put("stored_links", stored);
    figures.put("dropped_links", requireNonNullElse(job.dropped(), 0L));
    figures.put("stored_links_per_s_per_node", stored * 1_000 / millis / cluster.nodes().size());
    if (local != null) {
      figures.put("core_seconds", Figures.ratio(cpuNanos, 1_000_000_000));
    }
    Flows.Mark after = Flows.Mark.read(cluster);
    Flows.between(before, after).addFigures(stored * 1_000 / millis, figures);
    addRingLoad(after.entered().since(before.entered()), stored, figures);
    return job.state() == Job.State.DONE;
  }

  /** Under load, what entered includes the new links that went to the old generation meanwhile. */
  private void addRingLoad(Counter entered, long stored, Map<String, Object> figures) {
    Reply reply = recorder.ask(Question.summary(Freshness.FRESH));
    if (!reply.isSuccess()) {
      return;
    }
    Answer.Summary summary = reply.as(Answer.Summary.class);
    long treeLinks = summary.entities() - summary.groups();
    figures.put("tree_links", treeLinks);
    if (!entered.counts().isEmpty()) {
      figures.put("entered_links", entered.sum());
      figures.put("entered_percent_of_stored", Figures.ratio(100 * entered.sum(), stored));
      figures.put("entered_per_tree_link", Figures.ratio(entered.sum(), treeLinks));
    }
  }

  /** Each weekly cut takes another week. */
  private Rule lastRule(List<Kind> kinds) {
    return switch (kinds.getLast()) {
      case WEEKLY -> Rule.oldAndInnocent(7 * Collections.frequency(kinds, Kind.WEEKLY));
      case NAMES -> Rule.endsAt(recorder.workload(), Naming.ACCOUNT);
    };
  }

  private long cpuNanos() {
    return local == null ? 0 : local.usage().cpuNanos();
  }
}
