package io.ringstream.harness.bench;

import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/bench investigate}. */
@Command(
    name = "investigate",
    sortOptions = false,
    usageHelpWidth = 100,
    description = {
      "Times members, paths and the shape of a large graph, and what they do to ingest.",
      "The graph is one random tree and two chains. The links of the tree and of one chain arrive"
          + " scattered, so that every stage has a part in every answer.",
      "Prints a line of JSON for each question. Times are the median and the worst."
    })
final class Investigation implements Callable<Integer> {
  private static final int BATCH_LINKS = 5_000;
  private static final int LOADERS = 16;

  /** A prime larger than any number of links, so that its multiples visit each link once. */
  private static final long STRIDE = 2_654_435_761L;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--group", description = "Entities in the tree. Default: ${DEFAULT-VALUE}.")
  int group = 10_000_000;

  @Option(names = "--chain", description = "Links in each chain. Default: ${DEFAULT-VALUE}.")
  int chain = 2_000_000;

  @Option(names = "--repeats", description = "Of each question. Default: ${DEFAULT-VALUE}.")
  int repeats = 7;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  private final SplittableRandom random = new SplittableRandom(1);
  private int newPairs;

  @Override
  public Integer call() throws IOException {
    Optional<String> lack = cluster.lackOfCores();
    if (lack.isPresent()) {
      System.err.println(lack.get());
      return 2;
    }
    cluster.moveOffTheNodesCores();
    if (!cluster.urls.isEmpty()) {
      run(cluster.runningCluster());
      return 0;
    }
    LocalCluster local = LocalCluster.start(cluster.spec(), cluster.dir);
    try (local) {
      run(local.client());
    }
    if (!cluster.keep) {
      Folders.delete(local.dir());
    }
    return 0;
  }

  private void run(Client client) throws IOException {
    load(client, group - 1, i -> treeLink(scatter(i, group - 1) + 1));
    load(client, chain, i -> link("ordered", i, i + 1));
    IntUnaryOperator place = i -> scatter(i, chain);
    load(client, chain, i -> link("scattered", place.applyAsInt(i), place.applyAsInt(i) + 1));
    Figures.print(
        Map.of(
            "largest",
            client.summary().largest(),
            "stages",
            client.status().generations().getFirst().stages().getLast().index() + 1));

    time(client, "summary", () -> Request.get("/v1/summary"));
    for (int limit : List.of(1_000, 10_000)) {
      time(client, "members " + limit, () -> page("/v1/members", limit));
    }
    time(client, "tree 1000", () -> page("/v1/tree", 1_000));
    time(client, "path in the tree", () -> path("tree", group, 100));
    for (int limit : List.of(100, 1_000)) {
      time(client, "path in the ordered chain " + limit, () -> path("ordered", chain, limit));
      time(client, "path in the scattered chain " + limit, () -> path("scattered", chain, limit));
    }
    time(client, "histogram", () -> Request.get("/v1/histogram"));
    time(client, "largest 100", () -> Request.get("/v1/groups"));
    time(client, "small 100", () -> Request.get("/v1/groups").with("max_size", 3));
    time(client, "hubs", () -> Request.get("/v1/hubs"));
  }

  /** Asks one after another, while a sensor sends new pairs and waits to see each batch. */
  private void time(Client client, String name, Supplier<Request> question) throws IOException {
    var answerMillis = new ArrayList<Long>();
    var ingestMillis = new ArrayList<Long>();
    var replies = new ArrayList<Reply>();
    CompletableFuture<Void> asking =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < repeats; i++) {
                answerMillis.add(millis(() -> replies.add(client.sendOnce(question.get()))));
                Await.sleep(Duration.ofMillis(100));
              }
            });
    do {
      String batch = lines(newPairs, newPairs + BATCH_LINKS, i -> link("new", 2 * i, 2 * i + 1));
      newPairs += BATCH_LINKS;
      ingestMillis.add(
          millis(
              () -> {
                client.save(batch);
                client.summary();
              }));
    } while (!asking.isDone());
    asking.join();

    var figures = new LinkedHashMap<String, Object>();
    figures.put("question", name);
    figures.put("ms", spread(answerMillis));
    figures.put("refused", replies.stream().filter(reply -> !reply.isSuccess()).count());
    figures.put(
        "truncated",
        replies.stream().filter(reply -> reply.json().path("truncated").asBoolean()).count());
    figures.put("send_to_answer_ms", spread(ingestMillis));
    Figures.print(figures);
  }

  private Request page(String route, int limit) {
    return Request.get(route).with("entity", "tree:" + random.nextInt(group)).with("limit", limit);
  }

  /** From the first tenth to the last, which in a chain is most of its length. */
  private Request path(String kind, int entities, int limit) {
    return Request.get("/v1/path")
        .with("a", kind + ":" + random.nextInt(entities / 10))
        .with("b", kind + ":" + (entities - 1 - random.nextInt(entities / 10)))
        .with("limit", limit);
  }

  private static void load(Client client, int links, IntFunction<String> numbered) {
    try (var loaders = Executors.newFixedThreadPool(LOADERS)) {
      var batches = new ArrayList<CompletableFuture<Long>>();
      for (int first = 0; first < links; first += BATCH_LINKS) {
        int from = first;
        int to = Math.min(links, from + BATCH_LINKS);
        batches.add(
            CompletableFuture.supplyAsync(() -> client.save(lines(from, to, numbered)), loaders));
      }
      batches.forEach(CompletableFuture::join);
    }
  }

  private static String lines(int from, int to, IntFunction<String> numbered) {
    var lines = new StringBuilder();
    for (int i = from; i < to; i++) {
      lines.append(numbered.apply(i));
    }
    return lines.toString();
  }

  private static String treeLink(int entity) {
    return link("tree", entity, new SplittableRandom(entity).nextInt(entity));
  }

  private static String link(String kind, int src, int dst) {
    return "{\"src\":\"" + kind + ":" + src + "\",\"dst\":\"" + kind + ":" + dst + "\"}\n";
  }

  private static int scatter(int number, int count) {
    return (int) (number * STRIDE % count);
  }

  private static long millis(Runnable work) {
    long startNanos = System.nanoTime();
    work.run();
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  /** The median and the worst. */
  private static List<Long> spread(List<Long> times) {
    List<Long> sorted = times.stream().sorted().toList();
    return List.of(sorted.get(sorted.size() / 2), sorted.getLast());
  }
}
