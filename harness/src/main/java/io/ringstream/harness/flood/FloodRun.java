package io.ringstream.harness.flood;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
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

/**
 * One run of one generator: it sends batches on schedule, asks about them, and keeps the answers.
 */
final class FloodRun {
  /** So many that none has more sequences under way than the contract allows. */
  private static final int PRODUCERS = 5_000;

  /** How many batches a second are followed by a question, at most. */
  private static final int TIMED_PER_SECOND = 20;

  private final Flood options;
  private final WaryClient client;
  private final Sites sites;
  private final int first;
  private final BatchLog log;
  private final WeeklyCuts cuts = new WeeklyCuts(this::ask);
  private final Queue<Claim> claims = new ConcurrentLinkedQueue<>();
  private final AtomicLong highestSeen = new AtomicLong();
  private final long startNanos;
  private final Timeline timeline;
  private final Trace trace;
  private volatile int started;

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
    this.startNanos = System.nanoTime();
    this.timeline = new Timeline(startNanos, Duration.ofSeconds(options.periodSeconds));
  }

  /** Returns the earlier runs' batches and this one's, once all are saved. */
  BatchLog send() throws InterruptedException {
    var underWay = new Semaphore(options.maxUnderWay);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, options.analysts).forEach(_ -> threads.execute(this::investigate));
      if (options.cutWeeks > 0) {
        threads.execute(this::cut);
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
  boolean isRight() {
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
    wrong.stream().limit(10).forEach(claim -> System.out.println("Wrong: " + claim));
    System.out.printf(
        "%d links so far; %d answers checked, %d wrong; %d sites of a wrong size%n",
        (long) log.size() * Sites.BATCH_LINKS, claims.size(), wrong.size(), wrongSites);
    return wrong.isEmpty() && wrongSites == 0;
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
        ? Duration.ofSeconds(Sites.HISTORY.toSeconds() * (batch - first) / options.batches())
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
      trace.request("answer", dueNanos(batch), askAbout(batch));
      timeline.batchAnswered(dueNanos(batch));
    }
  }

  /** Half of the questions are about the last moments, and half about any earlier batch. */
  private void investigate() {
    var random = ThreadLocalRandom.current();
    while (started < log.size()) {
      int newest = Math.min(started, log.size() - 1);
      int reach = random.nextBoolean() ? newest : Math.min(newest, 200);
      long askedNanos = System.nanoTime();
      trace.request("question", askedNanos, askAbout(newest - random.nextInt(1 + reach)));
      timeline.questionAnswered(askedNanos);
      Await.sleep(Duration.ofMillis(random.nextInt(200)));
    }
  }

  private Exchange askAbout(int batch) {
    var random = ThreadLocalRandom.current();
    BatchKind kind = log.kinds().get(batch);
    var name = new FloodJudge.Name(batch, random.nextInt(kind.newNames()));
    String entity = sites.newName(batch, name.index());
    long freshAt = highestSeen.get();
    Exchange answer;
    Claim claim;
    if (random.nextBoolean()) {
      answer = lastOf(client.ask(Request.get("/v1/group").with("entity", entity)));
      var group = answer.reply().as(Answer.Group.class);
      claim = new FloodJudge.Size(name, freshAt, group.watermark(), group.size());
    } else {
      // A site of the same region, so that the answer depends on the cuts.
      int site = sites.siteOf(batch, kind, name.index()) ^ random.nextInt(Sites.SITES_OF_A_REGION);
      Request request =
          Request.get("/v1/connected").with("a", entity).with("b", sites.gateway(site));
      answer = lastOf(client.ask(request));
      var pair = answer.reply().as(Answer.Connected.class);
      claim = new FloodJudge.Connected(name, freshAt, pair.watermark(), site, pair.connected());
    }
    highestSeen.accumulateAndGet(claim.watermark(), Math::max);
    claims.add(claim);
    return answer;
  }

  private void cut() {
    Await.sleep(Duration.ofSeconds(options.cutAtSeconds));
    cuts.time(options.cutWeeks, () -> started < log.size(), trace);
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
    return lastOf(client.ask(request)).reply();
  }

  private Exchange lastOf(List<Exchange> tries) {
    timeline.refused(tries.size() - 1);
    return tries.getLast();
  }
}
