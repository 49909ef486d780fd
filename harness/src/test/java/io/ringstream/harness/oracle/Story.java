package io.ringstream.harness.oracle;

import io.ringstream.api.Alert;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job.Kind;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.Watch;
import io.ringstream.harness.history.Alerting;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.History.Asking;
import io.ringstream.harness.history.History.HoldChange;
import io.ringstream.harness.history.History.Ordering;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.history.History.Verb;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Client.Receipt;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Naming;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A history written by hand, one request after another, about a few links whose times are their
 * batch's number. The first link of batch 0 is tagged as part of the incident.
 *
 * <pre>
 * batch 0: 0-1 1-2     batch 1: 2-3 4-5     batch 2: 6-6 6-7
 * </pre>
 */
final class Story implements Workload {
  private static final int[][] SRC = {{0, 1}, {2, 4}, {6, 6}};
  private static final int[][] DST = {{1, 2}, {3, 5}, {6, 7}};

  private final List<Sending> sendings = new ArrayList<>();
  private final List<Asking> askings = new ArrayList<>();
  private final List<Ordering> orderings = new ArrayList<>();
  private final List<HoldChange> holdChanges = new ArrayList<>();
  private final List<Alerting.Setting> settings = new ArrayList<>();
  private final List<Alerting.Reading> readings = new ArrayList<>();
  private long nanos;

  static Reply ok(Object body) {
    return new Reply(200, Map.of(), Json.MAPPER.valueToTree(body).toString());
  }

  static Reply problem(int status) {
    var headers = Map.of("content-type", "application/problem+json", "retry-after", "1");
    return new Reply(status, headers, "{\"code\":\"some_code\"}");
  }

  Story acknowledged(int batch, long watermark) {
    return sent(batch, batch, ok(new Receipt(watermark, 2)));
  }

  Story sent(int batch, long sequence, Reply reply) {
    boolean repeat = sendings.stream().anyMatch(sending -> sending.batch() == batch);
    sendings.add(new Sending(batch, sequence, nanos, repeat, List.of(exchange(reply))));
    return this;
  }

  Story answered(Question question, Object... pages) {
    return asked(question, Arrays.stream(pages).map(Story::ok).toArray(Reply[]::new));
  }

  Story asked(Question question, Reply... replies) {
    askings.add(new Asking(question, Arrays.stream(replies).map(this::exchange).toList()));
    return this;
  }

  Story queued(Instruction job, long scope) {
    return told(job, ok(Map.of("kind", job.kind(), "state", "queued", "scope", scope)));
  }

  Story held(String id, Rule keep, String... cancelled) {
    Reply reply = ok(Map.of("holds", Map.of(), "cancelled", List.of(cancelled)));
    holdChanges.add(new HoldChange(id, keep, List.of(exchange(reply))));
    return this;
  }

  Story ended(Instruction job, long scope, String state, String reason) {
    return told(
        job, ok(Map.of("kind", job.kind(), "state", state, "scope", scope, "reason", reason)));
  }

  /** {@code count} is what a cut dropped, or what another order matched. */
  Story done(Instruction job, long scope, long watermark, long count) {
    return done(job, scope, watermark, count, 0);
  }

  Story done(Instruction job, long scope, long watermark, long count, long held) {
    Map<String, Object> body =
        Map.of(
            "kind",
            job.kind(),
            "state",
            "done",
            "scope",
            scope,
            "watermark",
            watermark,
            job.kind() == Kind.CUT ? "dropped" : "matched",
            count,
            "held",
            held);
    return told(job, ok(body));
  }

  Story told(Instruction job, Reply reply) {
    orderings.add(new Ordering(job, Verb.LOOK, List.of(exchange(reply))));
    return this;
  }

  Story watching(String id, int a, int b) {
    return watching(id, Watch.Definition.of(List.of(name(a)), List.of(name(b))));
  }

  Story watching(String id, Watch.Definition watch) {
    var saved =
        new Watch.Saved(
            new Watch(
                id,
                1,
                1,
                0,
                0,
                null,
                "ann",
                Instant.EPOCH,
                null,
                false,
                false,
                null,
                false,
                "ann",
                null,
                null,
                null),
            null);
    settings.add(new Alerting.Setting(id, watch, List.of(exchange(ok(saved)))));
    return this;
  }

  Story read(long after, long newest, Alert... alerts) {
    readings.add(
        new Alerting.Reading(after, exchange(ok(new Alert.Page(List.of(alerts), 1, newest)))));
    return this;
  }

  Set<Promise> broken() {
    var alerting = new Alerting(settings, readings, true);
    return Oracle.judge(
            this, new History(sendings, askings, orderings, List.of(), holdChanges, alerting))
        .broken();
  }

  static Question about(Question.Kind kind, int a, int b, int limit) {
    return new Question(kind, a, b, limit, Freshness.FRESH);
  }

  Link link(int batch, int row, Tag... tags) {
    return new Link(
        name(SRC[batch][row]),
        name(DST[batch][row]),
        Instant.ofEpochMilli(batch),
        Batch.sensorName(0),
        Arrays.stream(tags).map(Tag::text).toList());
  }

  @Override
  public int batches() {
    return SRC.length;
  }

  @Override
  public int linksPerBatch() {
    return 2;
  }

  @Override
  public int entities() {
    return 9;
  }

  @Override
  public Batch batch(int index) {
    int[] tags = {index == 0 ? Tag.INCIDENT.bit() : 0, 0};
    return new Batch(SRC[index], DST[index], new long[] {index, index}, new int[2], tags);
  }

  @Override
  public int producer(int index) {
    return 0;
  }

  @Override
  public Naming naming(int entity) {
    return Naming.HOST;
  }

  private Exchange exchange(Reply reply) {
    nanos += 10;
    return new Exchange(0, nanos, nanos + 5, reply);
  }
}
