package io.ringstream.harness.recorder;

import io.ringstream.api.Freshness;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Asking;
import io.ringstream.harness.history.History.Probe;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.history.LinkScope;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.history.Question.Kind;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.ViewRule;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Asks questions: at random, after acknowledgements, and on demand. */
final class Analysts implements AutoCloseable {
  private static final int MEAN_THOUGHT_MILLIS = 200;
  private static final int PAGES_PER_GLANCE = 3;

  /** Keeps the probes that pile up in an outage from becoming a load of their own. */
  private static final int MAX_PROBES_IN_FLIGHT = 256;

  private final Workload workload;
  private final TimedSender wire;
  private final ThreadScope wanderers = new ThreadScope();
  private final ThreadScope probers = new ThreadScope();
  private final Semaphore probing = new Semaphore(MAX_PROBES_IN_FLIGHT, true);
  private final Queue<Asking> askings = new ConcurrentLinkedQueue<>();
  private final Queue<Probe> probes = new ConcurrentLinkedQueue<>();
  private final SplittableRandom seeds = new SplittableRandom(1);

  Analysts(Workload workload, TimedSender wire) {
    this.workload = workload;
    this.wire = wire;
  }

  void hire(List<Kind> kinds, IntSupplier batchesSent) {
    RandomGenerator random = seeds.split();
    wanderers.start(() -> wander(kinds, null, batchesSent, random, () -> true));
  }

  void hireFor(ViewRule view, List<Kind> kinds, IntSupplier batchesSent, BooleanSupplier wanted) {
    RandomGenerator random = seeds.split();
    wanderers.start(() -> wander(kinds, view, batchesSent, random, wanted));
  }

  /** Asks about the links for as long as that is {@code wanted}. It draws on no other's seed. */
  void hireInvestigator(IntSupplier batchesSent, BooleanSupplier wanted) {
    wanderers.start(
        () -> wander(Kind.ABOUT_LINKS, null, batchesSent, new SplittableRandom(2), wanted));
  }

  /** Asks until the reply is final, and follows a list of members for up to that many pages. */
  Asking ask(Question question, int maxPages) {
    return turnPages(question, wire.untilFinal(question.request(workload)), maxPages);
  }

  /** Asks that node, once. */
  Exchange askAt(int node, Question question) {
    Exchange exchange = wire.once(node, question.request(workload));
    turnPages(question, List.of(exchange), 1);
    return exchange;
  }

  /** Puts a question of each kind to that node, all at once, without waiting for the replies. */
  void interrogate(int node, List<Kind> kinds, int batchesSent, Freshness freshness) {
    for (Kind kind : kinds) {
      Question question = invent(kind, batchesSent, freshness, seeds.split());
      probers.start(() -> askAt(node, question));
    }
  }

  void probe(Sending sending) {
    probers.start(
        () -> {
          try {
            ThreadScope.acquire(probing);
            Batch batch = workload.batch(sending.batch());
            ask(
                new Question(Kind.CONNECTED, batch.src()[0], batch.dst()[0], 0, Freshness.FRESH),
                1);
            probing.release();
          } finally {
            probes.add(new Probe(sending.dueNanos(), System.nanoTime()));
          }
        });
  }

  void awaitProbes() {
    Await.until("the last probes", wire.timeout(), probers::busy, busy -> busy == 0);
  }

  /** A question about recent links, which may still be on their way, or about any earlier ones. */
  Question invent(Kind kind, int batchesSent, Freshness freshness, RandomGenerator random) {
    Batch batch = pick(batchesSent, random);
    int row = random.nextInt(batch.size());
    int a = random.nextInt(20) == 0 ? random.nextInt(workload.entities()) : batch.dst()[row];
    int b =
        switch (random.nextInt(8)) {
          case 0 -> a;
          case 1 -> batch.src()[row];
          case 2, 3, 4 -> batch.dst()[random.nextInt(batch.size())];
          default -> pick(batchesSent, random).src()[row];
        };
    if (Kind.ABOUT_LINKS.contains(kind)) {
      int limit = 1 + random.nextInt(random.nextBoolean() ? 8 : 1_000);
      return new Question(
          kind,
          a,
          kind == Kind.LINKS && random.nextBoolean() ? a : b,
          limit,
          freshness,
          LinkScope.random(random));
    }
    return new Question(kind, a, b, 1 + random.nextInt(random.nextBoolean() ? 4 : 60), freshness);
  }

  List<Asking> askings() {
    return List.copyOf(askings);
  }

  List<Probe> probes() {
    return List.copyOf(probes);
  }

  @Override
  public void close() {
    wanderers.close();
    probers.close();
    wanderers.busy();
    probers.busy();
  }

  private void wander(
      List<Kind> kinds,
      @Nullable ViewRule view,
      IntSupplier batchesSent,
      RandomGenerator random,
      BooleanSupplier wanted) {
    long highestSeen = 0;
    while (!Thread.currentThread().isInterrupted() && wanted.getAsBoolean()) {
      Await.sleep(Duration.ofMillis(random.nextInt(2 * MEAN_THOUGHT_MILLIS)));
      var freshness = new Freshness(random.nextInt(4) == 0, random.nextBoolean() ? highestSeen : 0);
      Kind kind = kinds.get(random.nextInt(kinds.size()));
      Question question = invent(kind, batchesSent.getAsInt(), freshness, random).about(view);
      Exchange first = wire.once(question.request(workload));
      turnPages(question, List.of(first), PAGES_PER_GLANCE);
      if (first.succeeded()) {
        highestSeen = Math.max(highestSeen, first.reply().json().path("watermark").asLong());
      }
    }
  }

  private Asking turnPages(Question question, List<Exchange> firstPage, int maxPages) {
    var exchanges = new ArrayList<>(firstPage);
    for (int page = 1; page < maxPages && exchanges.getLast().succeeded(); page++) {
      String cursor = exchanges.getLast().reply().json().path("next").textValue();
      if (cursor == null) {
        break;
      }
      Request next = question.request(workload).with("cursor", cursor);
      exchanges.addAll(wire.untilFinal(next));
    }
    var asking = new Asking(question, List.copyOf(exchanges));
    askings.add(asking);
    return asking;
  }

  private Batch pick(int batchesSent, RandomGenerator random) {
    int newest = Math.min(batchesSent, workload.batches() - 1);
    int reach = random.nextBoolean() ? Math.min(newest, 30) : newest;
    return workload.batch(newest - random.nextInt(reach + 1));
  }
}
