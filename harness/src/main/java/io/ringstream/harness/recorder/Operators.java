package io.ringstream.harness.recorder;

import io.ringstream.api.Job;
import io.ringstream.api.Revision;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.HoldChange;
import io.ringstream.harness.history.History.Ordering;
import io.ringstream.harness.history.History.Verb;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Gives jobs, and watches each until it ends. */
final class Operators implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** A cut of the full history may take half an hour. */
  private static final Duration LONGEST_JOB = Duration.ofHours(1);

  private static final String KNOWN_TAGS = "/v1/known-tags";

  private record KnownTags(List<String> tags) {}

  private final TimedSender wire;
  private final ThreadScope watchers = new ThreadScope();
  private final Queue<Ordering> orderings = new ConcurrentLinkedQueue<>();
  private final Map<Instruction, Job> lastSeen = new ConcurrentHashMap<>();
  private final Queue<HoldChange> holdChanges = new ConcurrentLinkedQueue<>();
  private final ThreadScope clerk = new ThreadScope();
  private volatile boolean dismissed;

  Operators(TimedSender wire) {
    this.wire = wire;
  }

  Job place(Instruction instruction) {
    if (instruction.kind() == Job.Kind.CUT) {
      declareTags();
    }
    Request order = instruction.request();
    Job job =
        send(
                instruction,
                Verb.PLACE,
                instruction.kind() == Job.Kind.UNMUTE ? wire.atItsRevision(order) : order)
            .as(Job.class);
    if (lastSeen.putIfAbsent(instruction, job) == null) {
      watchers.start(() -> watch(instruction));
    }
    return job;
  }

  /** Sets a hold, or lifts it if {@code keep} is null. */
  void changeHold(String id, @Nullable Rule keep) {
    String path = "/v1/holds/" + id;
    Request request =
        keep == null ? Request.delete(path) : Request.put(path, Map.of("keep", keep.cel()));
    holdChanges.add(new HoldChange(id, keep, wire.untilFinal(wire.atItsRevision(request))));
  }

  List<HoldChange> holdChanges() {
    return List.copyOf(holdChanges);
  }

  void hire(Routine routine, Duration pause) {
    clerk.start(
        () -> {
          for (Await.sleep(pause); !dismissed; Await.sleep(pause)) {
            Instruction next = routine.next();
            place(next);
            awaitEnd(next);
          }
        });
  }

  void dismiss() {
    dismissed = true;
    Await.until("the last order", LONGEST_JOB, clerk::busy, busy -> busy == 0);
  }

  Job awaitEnd(Instruction instruction) {
    return Await.until(
        instruction + " to end", LONGEST_JOB, () -> lastSeen(instruction), Client::hasEnded);
  }

  void awaitAll() {
    lastSeen.keySet().forEach(this::awaitEnd);
  }

  /** Asks again after every cut, since one that has ended must stay as it was. */
  void revisitCuts() {
    for (Instruction instruction : lastSeen.keySet()) {
      if (instruction.kind() == Job.Kind.CUT) {
        send(instruction, Verb.LOOK, Request.get(instruction.path()));
      }
    }
  }

  Job lastSeen(Instruction instruction) {
    watchers.busy();
    return Objects.requireNonNull(lastSeen.get(instruction));
  }

  List<Ordering> orderings() {
    return List.copyOf(orderings);
  }

  @Override
  public void close() {
    clerk.close();
    watchers.close();
  }

  /** A cut may spare a tag that no link has yet. Before its upgrade, a cluster keeps no list. */
  private void declareTags() {
    Reply known = wire.untilFinal(Request.get(KNOWN_TAGS)).getLast().reply();
    var all = new KnownTags(Tag.texts(-1));
    if (known.isSuccess() && !known.as(KnownTags.class).tags().containsAll(all.tags())) {
      Request change = Request.put(KNOWN_TAGS, Map.of("tags", all.tags()));
      Reply revision = wire.untilFinal(change.forRevision()).getLast().reply();
      // During an upgrade, this request may reach an older node than the first did.
      if (revision.status() != 404) {
        wire.untilFinal(change.at(revision.as(Revision.class)));
      }
    }
  }

  private void watch(Instruction instruction) {
    while (!Client.hasEnded(Objects.requireNonNull(lastSeen.get(instruction)))) {
      Reply reply = send(instruction, Verb.LOOK, Request.get(instruction.path()));
      if (reply.isSuccess() && reply.as(Job.class).kind() == instruction.kind()) {
        lastSeen.put(instruction, reply.as(Job.class));
      }
      Await.sleep(BETWEEN_LOOKS);
    }
  }

  private Reply send(Instruction instruction, Verb verb, Request request) {
    List<Exchange> exchanges = wire.untilFinal(request);
    orderings.add(new Ordering(instruction, verb, exchanges));
    return exchanges.getLast().reply();
  }
}
