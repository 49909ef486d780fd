package io.ringstream.harness.flood;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.harness.flood.FloodJudge.Claim;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.recorder.WaryClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of one generator: it sends batches on schedule, asks about them, and keeps the answers.
 */
final class FloodRun {
  /** So many that none has more sequences under way than the contract allows. */
  private static final int PRODUCERS = 5_000;

  /** How many batches a second are followed by a question, at most. */
  private static final int TIMED_PER_SECOND = 20;

  private static final int WATCHED_NAMES = 200;

  /** So many batches nearly always have one of a view's. */
  private static final int BATCHES_TO_SEARCH = 300;

  private final Flood options;
  private final WaryClient client;
  private final Sites sites;
  private final int first;
  private final BatchLog log;
  private final FloodCuts cuts = new FloodCuts(this::ask);
  private final Queue<Claim> claims = new ConcurrentLinkedQueue<>();
  private final AtomicLong highestSeen = new AtomicLong();
  private final List<FloodView> views;
  private final List<FloodWatch> watches;
  private final List<Thread> cutters = new ArrayList<>();
  private final long startNanos;
  private final Timeline timeline;
  private final Trace trace;
  private volatile int started;

  /** Sets up the views and watches. */
  FloodRun(Flood options, WaryClient client, BatchLog earlier, Trace trace) {
    this.trace = trace;
    this.options = options;
    this.client = client;
    this.sites = new Sites(options.generator);
    this.first = earlier.size();
    this.started = first;
    this.log =
        earlier.followedBy(
            IntStream.range(first, first + options.batches()).mapToObj(this::kindOf).toList());
    this.views = IntStream.range(0, options.views).mapToObj(FloodView::new).toList();
    int spacing = Math.ceilDiv(options.batches(), WATCHED_NAMES);
    List<Integer> watched =
        Stream.iterate(first, batch -> batch < log.size(), batch -> batch + spacing).toList();
    this.watches =
        options.watches
            ? List.of(new FloodWatch(sites, watched, false), new FloodWatch(sites, watched, true))
            : List.of();
    views.forEach(view -> view.create(this::ask));
    views.forEach(view -> view.awaitReady(this::ask));
    watches.forEach(watch -> watch.set(this::ask));
    this.startNanos = System.nanoTime() + options.untilStart().toNanos();
    this.timeline = new Timeline(startNanos, Duration.ofSeconds(options.periodSeconds));
  }

  /** Returns the earlier runs' batches and this one's, once all are saved. */
  BatchLog send() throws InterruptedException {
    Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
    var underWay = new Semaphore(options.maxUnderWay);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, options.analysts).forEach(_ -> threads.execute(this::investigate));
      views.forEach(view -> threads.execute(() -> investigate(view)));
      if (options.cutSensor != null) {
        cut(new Drop.Sensor(options.cutSensor), options.cutSensorAtSeconds);
      }
      if (options.cutWeeks > 0) {
        cut(new Drop.Weeks(options.cutWeeks), options.cutAtSeconds);
      }
      threads.execute(this::reportEachPeriod);
      for (int next = first; next < log.size(); next++) {
        int batch = next;
        LockSupport.parkNanos(dueNanos(batch) - System.nanoTime());
        underWay.acquire();
        started = batch + 1;
        threads.execute(
            () -> {
              Exchange saved = save(batch);
              underWay.release();
              probe(batch, saved);
            });
      }
    }
    timeline.lines().forEach(System.out::println);
    return log;
  }

  /** In the end every site's size is asked for, so that no acknowledged batch goes unchecked. */
  boolean isRight() throws InterruptedException {
    for (Thread cutter : cutters) {
      cutter.join();
    }
    List<List<Alert>> alerts =
        watches.stream().map(watch -> watch.removeAndListAlerts(this::ask)).toList();
    List<Answer.Group> last =
        IntStream.range(0, Sites.SITES)
            .mapToObj(site -> Request.get("/v1/group").with("entity", sites.gateway(site)))
            .gather(Gatherers.mapConcurrent(20, this::ask))
            .map(reply -> reply.as(Answer.Group.class))
            .toList();
    var judge = new FloodJudge(sites, log, cuts.done());
    List<Claim> wrong = claims.stream().filter(claim -> !judge.isRight(claim)).toList();
    long wrongSites =
        IntStream.range(0, Sites.SITES)
            .filter(at -> last.get(at).size() != judge.sizeOfGroup(at, last.get(at).watermark()))
            .count();
    List<String> wrongAlerts =
        IntStream.range(0, watches.size())
            .mapToObj(at -> watches.get(at).wrongNames(alerts.get(at), log, judge))
            .flatMap(List::stream)
            .toList();
    wrong.stream().limit(10).forEach(claim -> System.out.println("Wrong: " + claim));
    wrongAlerts.stream().limit(10).forEach(name -> System.out.println("Wrong alerts: " + name));
    System.out.printf(
        "%d links so far; %d answers checked, %d wrong; %d sites of a wrong size;"
            + " %d alerts, %d wrong or missing%n",
        (long) log.size() * Sites.BATCH_LINKS,
        claims.size(),
        wrong.size(),
        wrongSites,
        alerts.stream().mapToInt(List::size).sum(),
        wrongAlerts.size());
    return wrong.isEmpty() && wrongSites == 0 && wrongAlerts.isEmpty();
  }

  private BatchKind kindOf(int batch) {
    return switch (options.traffic) {
      case HISTORY, ORDINARY -> Sites.ordinaryAt(ageOf(batch));
      case SCAN -> BatchKind.SCAN;
      case MIXED -> BatchKind.MIXED;
    };
  }

  private Duration ageOf(int batch) {
    return options.traffic == Flood.Traffic.HISTORY
        ? Duration.ofDays(options.days)
            .multipliedBy(batch - first)
            .dividedBy(options.batches())
            .plusDays(options.firstDay)
        : Sites.HISTORY.plusSeconds((long) (batch - first) * Sites.BATCH_LINKS / options.rate);
  }

  private long dueNanos(int batch) {
    return startNanos + (long) (1e9 * (batch - first) * Sites.BATCH_LINKS / options.rate);
  }

  private Exchange save(int batch) {
    String lines = sites.lines(batch, log.kinds().get(batch), ageOf(batch));
    Request request =
        Request.links(ByteBuffer.wrap(Zstd.compress(lines.getBytes(UTF_8), 1)))
            .header("Content-Encoding", "zstd")
            .from("flood-" + options.generator + "-" + batch % PRODUCERS, batch / PRODUCERS);
    Exchange saved = lastOf(client.save(request));
    long watermark = saved.reply().as(Client.Receipt.class).watermark();
    log.watermarks()[batch] = watermark;
    highestSeen.accumulateAndGet(watermark, Math::max);
    timeline.saved(Sites.BATCH_LINKS);
    return saved;
  }

  private void probe(int batch, Exchange saved) {
    if (batch % Math.ceilDiv(options.rate, TIMED_PER_SECOND * Sites.BATCH_LINKS) == 0) {
      trace.request("acknowledgement", dueNanos(batch), saved);
      trace.request("answer", dueNanos(batch), askAbout(batch, null));
      timeline.batchAnswered(dueNanos(batch));
    }
  }

  private void investigate() {
    var random = ThreadLocalRandom.current();
    while (started < log.size()) {
      long askedNanos = System.nanoTime();
      trace.request("question", askedNanos, askAbout(anyBatch(), null));
      timeline.questionAnswered(askedNanos);
      Await.sleep(Duration.ofMillis(random.nextInt(200)));
    }
  }

  /** Nine questions in ten are about the view's own sites. */
  private void investigate(FloodView view) {
    var random = ThreadLocalRandom.current();
    while (started < log.size()) {
      int batch = anyBatch();
      int oldest = random.nextInt(10) == 0 ? batch : Math.max(0, batch - BATCHES_TO_SEARCH);
      while (batch > oldest && !view.has(sites.siteOf(batch))) {
        batch--;
      }
      trace.request("view", System.nanoTime(), askAbout(batch, view));
      Await.sleep(Duration.ofMillis(random.nextInt(2_000)));
    }
  }

  /** Half are of the last moments, and half of any time. */
  private int anyBatch() {
    var random = ThreadLocalRandom.current();
    int newest = Math.min(started, log.size() - 1);
    int reach = random.nextBoolean() ? newest : Math.min(newest, 200);
    return newest - random.nextInt(1 + reach);
  }

  private Exchange askAbout(int batch, @Nullable FloodView view) {
    var random = ThreadLocalRandom.current();
    BatchKind kind = log.kinds().get(batch);
    var name = new FloodJudge.Name(batch, random.nextInt(kind.newNames()));
    String entity = sites.newName(batch, name.index());
    long freshAt = highestSeen.get();
    Exchange answer;
    Claim claim;
    boolean isOutside = view != null && !view.has(sites.siteOf(batch));
    if (isOutside || random.nextBoolean()) {
      answer = askIn(view, Request.get("/v1/group").with("entity", entity));
      var group = answer.reply().as(Answer.Group.class);
      claim =
          isOutside
              ? new FloodJudge.Outside(name, freshAt, group.watermark(), group.size())
              : new FloodJudge.Size(name, freshAt, group.watermark(), group.size());
    } else {
      // A site of the same region, so that the answer depends on the cuts.
      int site = sites.siteOf(batch, kind, name.index()) ^ random.nextInt(Sites.SITES_OF_A_REGION);
      Request request =
          Request.get("/v1/connected").with("a", entity).with("b", sites.gateway(site));
      answer = askIn(view, request);
      var pair = answer.reply().as(Answer.Connected.class);
      claim = new FloodJudge.Connected(name, freshAt, pair.watermark(), site, pair.connected());
    }
    highestSeen.accumulateAndGet(claim.watermark(), Math::max);
    claims.add(claim);
    return answer;
  }

  private Exchange askIn(@Nullable FloodView view, Request question) {
    return lastOf(client.ask(view == null ? question : question.with("view", view.id())));
  }

  private void cut(Drop drop, int atSeconds) {
    cutters.add(
        Thread.startVirtualThread(
            () -> {
              Await.sleep(Duration.ofSeconds(atSeconds));
              long lastNanos =
                  dueNanos(log.size()) + Duration.ofSeconds(options.waitForCutsSeconds).toNanos();
              cuts.time(
                  drop, () -> started < log.size(), () -> System.nanoTime() - lastNanos < 0, trace);
            }));
  }

  private void reportEachPeriod() {
    for (int second = 1; started < log.size(); second++) {
      Await.sleep(Duration.ofSeconds(1));
      if (second % options.periodSeconds == 0) {
        timeline.lines().reversed().stream().skip(1).limit(1).forEach(System.err::println);
      }
    }
  }

  private Reply ask(Request request) {
    return client.ask(request).getLast().reply();
  }

  private Exchange lastOf(List<Exchange> tries) {
    timeline.refused(tries.size() - 1);
    return tries.getLast();
  }
}
