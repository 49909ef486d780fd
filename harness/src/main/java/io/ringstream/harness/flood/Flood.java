package io.ringstream.harness.flood;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.harness.flood.FloodJudge.Claim;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/bench flood}. */
@Command(
    name = "flood",
    sortOptions = false,
    usageHelpWidth = 100,
    description = {
      "Sends a scan of any length to a running cluster, and checks every answer. Nine links in ten"
          + " bring a new name. Start several, each with a number of its own, to share the load.",
      "Prints the waiting times of each minute, and exits with 1 if an answer was wrong."
    })
public final class Flood implements Callable<Integer> {
  private static final String CUT = "flood-half";
  private static final int MAX_BATCHES_UNDER_WAY = 2_000;

  /** So many that none has more sequences under way than the contract allows. */
  private static final int PRODUCERS = 5_000;

  private static final int TIMED_ONE_IN = 5;
  private static final Duration RETRY = Duration.ofMillis(200);

  @Option(names = "--urls", split = ",", required = true, description = "The cluster's nodes.")
  List<URI> urls = List.of();

  @Option(names = "--token", description = "Goes with --urls.")
  @Nullable String token;

  @Option(names = "--generator", description = "This one's number. Default: ${DEFAULT-VALUE}.")
  int generator;

  @Option(names = "--rate", description = "This one's links a second. Default: ${DEFAULT-VALUE}.")
  int rate = 100_000;

  @Option(names = "--duration", description = "Seconds at that rate. Default: ${DEFAULT-VALUE}.")
  int durationSeconds = 120;

  @Option(names = "--calm-rate", description = "The rate afterwards. Default: ${DEFAULT-VALUE}.")
  int calmRate = 29_000;

  @Option(names = "--calm", description = "Seconds at that rate. Default: ${DEFAULT-VALUE}.")
  int calmSeconds;

  @Option(names = "--cut-at", description = "Orders a cut of half of all generators' links then.")
  @Nullable Integer cutAtSeconds;

  @Option(names = "--analysts", description = "This one's. Default: ${DEFAULT-VALUE}.")
  int analysts = 60;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    // A refusal for good ends only its own thread, and the run must not pass without that thread.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          System.err.println("The run failed: " + failure);
          Runtime.getRuntime().halt(1);
        });
    return new Run().run();
  }

  private final class Run {
    private final Sites sites = new Sites(generator);
    private final List<Endpoint> nodes =
        urls.stream().map(url -> new Endpoint(url, token)).toList();
    private final Set<Endpoint> silent = ConcurrentHashMap.newKeySet();
    private final int burstBatches = (int) ((long) rate * durationSeconds / Sites.BATCH_LINKS);
    private final long[] watermarks =
        new long[burstBatches + (int) ((long) calmRate * calmSeconds / Sites.BATCH_LINKS)];
    private final Queue<Claim> claims = new ConcurrentLinkedQueue<>();
    private final AtomicLong highestSeen = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private final Timeline timeline = new Timeline(startNanos);
    private volatile int started;

    int run() throws InterruptedException {
      var underWay = new Semaphore(MAX_BATCHES_UNDER_WAY);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        IntStream.range(0, analysts).forEach(_ -> threads.execute(this::investigate));
        Optional.ofNullable(cutAtSeconds).ifPresent(at -> threads.execute(() -> cut(at)));
        threads.execute(this::reportEachMinute);
        for (int next = 0; next < watermarks.length; next++) {
          int batch = next;
          LockSupport.parkNanos(dueNanos(batch) - System.nanoTime());
          underWay.acquire();
          started = batch + 1;
          threads.execute(
              () -> {
                save(batch);
                underWay.release();
              });
        }
      }
      timeline.lines().forEach(System.out::println);
      return judge();
    }

    private long dueNanos(int batch) {
      double seconds =
          batch < burstBatches
              ? (double) batch * Sites.BATCH_LINKS / rate
              : durationSeconds + (double) (batch - burstBatches) * Sites.BATCH_LINKS / calmRate;
      return startNanos + (long) (seconds * 1e9);
    }

    private void save(int batch) {
      byte[] body = Zstd.compress(sites.lines(batch).getBytes(UTF_8), 1);
      Request request =
          Request.links(ByteBuffer.wrap(body))
              .header("Content-Encoding", "zstd")
              .from("flood-" + generator + "-" + batch % PRODUCERS, batch / PRODUCERS);
      watermarks[batch] = send(request).as(Client.Receipt.class).watermark();
      highestSeen.accumulateAndGet(watermarks[batch], Math::max);
      if (batch % TIMED_ONE_IN == 0) {
        ask(batch);
        timeline.batchAnswered(dueNanos(batch));
      }
    }

    /** Half of the questions are about the last moments, and half about any earlier batch. */
    private void investigate() {
      var random = ThreadLocalRandom.current();
      while (started < watermarks.length) {
        int newest = Math.min(started, watermarks.length - 1);
        long askedNanos = System.nanoTime();
        ask(newest - random.nextInt(1 + (random.nextBoolean() ? newest : Math.min(newest, 200))));
        timeline.questionAnswered(askedNanos);
        Await.sleep(Duration.ofMillis(random.nextInt(200)));
      }
    }

    private void ask(int batch) {
      var random = ThreadLocalRandom.current();
      String name = sites.newName(batch, random.nextInt(Sites.NEW_NAMES));
      long freshAt = highestSeen.get();
      Claim claim;
      if (random.nextBoolean()) {
        var group = send(Request.get("/v1/group").with("entity", name)).as(Answer.Group.class);
        claim = new FloodJudge.Size(batch, freshAt, group.watermark(), group.size());
      } else {
        int site = random.nextBoolean() ? sites.siteOf(batch) : random.nextInt(Sites.SITES);
        Request request =
            Request.get("/v1/connected").with("a", name).with("b", sites.gateway(site));
        var pair = send(request).as(Answer.Connected.class);
        claim = new FloodJudge.Connected(batch, freshAt, pair.watermark(), site, pair.connected());
      }
      highestSeen.accumulateAndGet(claim.watermark(), Math::max);
      claims.add(claim);
    }

    private void cut(int atSeconds) {
      Await.sleep(Duration.ofSeconds(atSeconds));
      long orderedNanos = System.nanoTime();
      send(Request.put("/v1/cuts/" + CUT, Map.of("drop", Sites.DROP_ODD_BATCHES))).as(Job.class);
      while (doneCut().isEmpty() && started < watermarks.length) {
        Await.sleep(Duration.ofSeconds(1));
      }
      System.out.printf(
          "After %d s the cut is %s, and the summary is %s%n",
          Duration.ofNanos(System.nanoTime() - orderedNanos).toSeconds(),
          send(Request.get("/v1/cuts/" + CUT)).body(),
          send(Request.get("/v1/summary")).body());
    }

    private Optional<Job> doneCut() {
      return Optional.of(send(Request.get("/v1/cuts/" + CUT)))
          .filter(Reply::isSuccess)
          .map(reply -> reply.as(Job.class))
          .filter(cut -> cut.state() == Job.State.DONE);
    }

    private void reportEachMinute() {
      for (int second = 1; started < watermarks.length; second++) {
        Await.sleep(Duration.ofSeconds(1));
        if (second % 60 == 0) {
          System.err.println(timeline.lines().reversed().stream().limit(2).toList().reversed());
        }
      }
    }

    private Reply send(Request request) {
      while (true) {
        Endpoint node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
        if (silent.contains(node)) {
          Await.sleep(Duration.ofMillis(1));
          continue;
        }
        Reply reply = node.send(request);
        if (!reply.invitesRetry()) {
          return reply;
        }
        if (reply.status() == Reply.SILENCE && silent.add(node)) {
          Thread.startVirtualThread(() -> probe(node));
        }
        timeline.refused();
        Await.sleep(RETRY);
      }
    }

    /** A silent node gets no timed request until it has replied to one that is not timed. */
    private void probe(Endpoint node) {
      while (node.send(Request.get("/v1/status")).status() == Reply.SILENCE) {
        Await.sleep(RETRY);
      }
      silent.remove(node);
    }

    /** In the end every site's size is asked for, so that no acknowledged batch goes unchecked. */
    private int judge() {
      List<Answer.Group> last =
          IntStream.range(0, Sites.SITES)
              .mapToObj(site -> Request.get("/v1/group").with("entity", sites.gateway(site)))
              .map(request -> send(request).as(Answer.Group.class))
              .toList();
      var judge = new FloodJudge(sites, watermarks, doneCut());
      List<Claim> wrong = claims.stream().filter(claim -> !judge.isRight(claim)).toList();
      long wrongSites =
          IntStream.range(0, Sites.SITES)
              .filter(
                  site -> last.get(site).size() != judge.sizeOf(site, last.get(site).watermark()))
              .count();
      wrong.stream().limit(10).forEach(claim -> System.out.println("Wrong: " + claim));
      System.out.printf(
          "%d links, %d entities at the end; %d answers checked, %d wrong; %d sites of a wrong size%n",
          (long) watermarks.length * Sites.BATCH_LINKS,
          last.stream().mapToLong(Answer.Group::size).sum(),
          claims.size(),
          wrong.size(),
          wrongSites);
      return wrong.isEmpty() && wrongSites == 0 ? 0 : 1;
    }
  }
}
