package io.ringstream.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Ringstream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The made-up traffic of a training run. The JVM compiles for the branches that it saw taken, so it
 * has some of everything common: large and tiny batches, scans, logs, questions and a cut.
 */
final class TrainingLoad {
  private static final long LINKS = 3_000_000;
  private static final Duration TIME_LIMIT = Duration.ofSeconds(25);
  private static final Duration PURGE_LIMIT = Duration.ofSeconds(10);
  private static final int LARGE_SENDERS = 12;
  private static final int SMALL_SENDERS = 48;
  private static final int ANALYSTS = 32;
  private static final int SITES = 40;
  private static final int HOSTS_PER_SITE = 3_000;

  private final Ringstream client;
  private final AtomicLong saved = new AtomicLong();

  TrainingLoad(Ringstream client) {
    this.client = client;
  }

  void run() throws InterruptedException {
    client.summary();
    Deadline deadline = Deadline.after(TIME_LIMIT);
    var clients = new ArrayList<LongConsumer>();
    for (int sender = 0; sender < LARGE_SENDERS + SMALL_SENDERS; sender++) {
      String producer = "sensor-" + sender;
      int maxLinks = sender < LARGE_SENDERS ? 8_000 : 8;
      clients.add(sequence -> save(producer, sequence, links(maxLinks), "links"));
    }
    clients.add(sequence -> save("zeek", sequence, zeekLog(), "zeek"));
    for (int analyst = 0; analyst < ANALYSTS; analyst++) {
      clients.add(_ -> ask());
    }
    var tasks = new ArrayList<Callable<Object>>();
    clients.forEach(step -> tasks.add(Executors.callable(() -> repeat(step, deadline))));
    tasks.add(
        () -> {
          deadline.await(() -> saved.get() > LINKS / 3);
          return client.cut("old", "time < now - duration('720h') && !('case' in tags)");
        });
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Object> task : threads.invokeAll(tasks)) {
        if (task.state() == Future.State.FAILED) {
          Throwables.throwIfUnchecked(task.exceptionNow());
        }
      }
    }
    // A purge closes the segments and takes a snapshot. If a node first loaded those classes under
    // load, its JVM would discard all optimised code that reads memory outside the heap.
    Deadline.after(PURGE_LIMIT).await(() -> client.cuts().find("old").purged());
  }

  private void repeat(LongConsumer step, Deadline deadline) {
    for (long turn = 0; saved.get() < LINKS && !deadline.hasPassed(); turn++) {
      step.accept(turn);
    }
  }

  private void save(String producer, long sequence, String body, String format) {
    saved.addAndGet(
        client.save(producer, sequence, body.getBytes(UTF_8), BodyOptions.of(format)).links());
  }

  private void ask() {
    int site = random().nextInt(SITES);
    String host = "host:" + address(site);
    switch (random().nextInt(8)) {
      case 0 -> client.summary();
      case 1 -> client.members(host, 50);
      case 2 -> client.path(host, "host:" + address(site), 100);
      case 3, 4 -> client.group(host);
      default -> client.connected(host, service(site));
    }
  }

  private static String links(int maxLinks) {
    var body = new StringBuilder();
    int site = random().nextInt(SITES);
    String scanner = random().nextInt(4) == 0 ? address(site) : null;
    long now = Instant.now().toEpochMilli();
    for (int left = random().nextInt(maxLinks); left >= 0; left--) {
      boolean isLate = random().nextInt(500) == 0;
      body.append("{\"src\":\"host:")
          .append(scanner == null ? address(site) : scanner)
          .append("\",\"dst\":\"")
          .append(scanner == null ? service(site) : "domain:" + random().nextInt() + ".example")
          .append("\",\"time\":")
          .append(now - random().nextLong(isLate ? Duration.ofDays(60).toMillis() : 60_000))
          .append(",\"sensor\":\"tap-")
          .append(site)
          .append(site % 2 == 0 ? "\"" : "\",\"kind\":\"dns\"")
          .append(random().nextInt(200) == 0 ? ",\"tags\":[\"case\"]}\n" : "}\n");
    }
    return body.toString();
  }

  private static String zeekLog() {
    var body = new StringBuilder();
    int site = random().nextInt(SITES);
    for (int left = random().nextInt(2_000); left >= 0; left--) {
      body.append(
          """
      {"_path":"conn","ts":%d.25,"id.orig_h":"%s","id.orig_p":50000,"id.resp_h":"%s",\
      "id.resp_p":443,"proto":"tcp","duration":0.5,"conn_state":"SF"}
      """
              .formatted(Instant.now().getEpochSecond(), address(site), address(site)));
    }
    return body.toString();
  }

  private static String address(int site) {
    int host = popular();
    return "10." + site + "." + host / 250 + "." + (1 + host % 250);
  }

  private static String service(int site) {
    return (random().nextBoolean() ? "account:user" : "domain:app") + popular() + ".site" + site;
  }

  private static int popular() {
    return (int) (HOSTS_PER_SITE * Math.pow(random().nextDouble(), 3));
  }

  private static Random random() {
    return ThreadLocalRandom.current();
  }
}
