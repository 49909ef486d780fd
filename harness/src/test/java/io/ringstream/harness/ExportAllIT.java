package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.hash.Hashing;
import io.ringstream.api.Answer;
import io.ringstream.api.GraphExport;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.NewLinks;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.platform.disk.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Exports of all groups, as DuckDB reads them, and the feed of links that goes on from them. */
class ExportAllIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final List<String> ODD_ENDS = List.of("", ",x", "\"", " é𝄞", "=1+1");

  private final List<Saved> saved = new CopyOnWriteArrayList<>();
  private final Random random = new Random(77);
  private LocalCluster cluster;
  @TempDir private Path store;

  private record Saved(long watermark, List<Link> links) {}

  private record Row(String group, long size) {}

  @Test
  void anExportAndItsFeedAreExactWhileLinksArriveAndANodeIsLost() throws Exception {
    cluster = clusters.start(ClusterSpec.ofNodes(4).withForestMemory("16m"));
    for (int batch = 0; batch < 30; batch++) {
      save(5_000, 400_000);
    }
    var stop = new AtomicBoolean();
    CompletableFuture<?> sender =
        CompletableFuture.runAsync(
            () -> {
              while (!stop.get()) {
                save(40, 400_000);
              }
            });

    assertThat(order("e", Map.of()).status()).isEqualTo(202);
    Await.until(
        "the build's first files",
        () -> cluster.files(".shuffle").isEmpty() && !hasEnded("e"),
        waits -> !waits);
    cluster.kill(2);
    GraphExport export = ended("e");
    NewLinks page = null;
    var fed = new ArrayList<NewLinks.Pair>();
    while (page == null || page.watermark() == null) {
      page = linksAfter(page == null ? export.cursor() : page.next(), null).as(NewLinks.class);
      fed.addAll(page.links());
    }
    stop.set(true);
    sender.join();

    requireGroupsOf(links(0, export.watermark()), rows(export));
    assertThat(fed.stream().map(it -> it.src() + " " + it.dst()).sorted().toList())
        .isNotEmpty()
        .isEqualTo(
            links(export.watermark(), page.watermark()).stream()
                .map(it -> it.src() + " " + it.dst())
                .sorted()
                .toList());
  }

  @Test
  void aViewAndAMuteShapeAnExportAndJobsEndItsCursor() throws Exception {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
    save(3_000, 4_000);
    run("view create odd --where sensor=='s1'");
    run("mute --id quiet --where sensor=='s0'");
    List<Link> all = links(0, Long.MAX_VALUE);

    run("export --all --id main --to file://" + store);
    assertThat(run("export --all --id odd --view odd --format csv --to file://" + store))
        .contains("manifest.json");

    GraphExport main = ended("main");
    Map<String, Row> rows = rows(main);
    requireGroupsOf(all.stream().filter(it -> !it.sensor().equals("s0")).toList(), rows);
    requireGroupsOf(
        all.stream().filter(it -> it.sensor().equals("s1")).toList(), rows(ended("odd")));
    rows.keySet().stream()
        .limit(50)
        .forEach(
            name -> {
              Answer.Group asked = cluster.client().group(name);
              assertThat(rows.get(name)).isEqualTo(new Row(asked.group(), asked.size()));
            });

    cluster
        .client()
        .save(
            line("a", "b", Instant.now(), "s0")
                + line("c", "c", Instant.now(), "s2")
                + line("e", "f", Instant.now(), "s1"));
    String key = cluster.client().group("c").group();
    assertThat(linksAfter(main.cursor(), null).as(NewLinks.class).links())
        .hasSize(2)
        .contains(new NewLinks.Pair("c", "c", key, key));
    assertThat(linksAfter(ended("odd").cursor(), "odd").as(NewLinks.class).links())
        .extracting(NewLinks.Pair::src)
        .containsExactly("e");
    assertThat(linksAfter(main.cursor(), "odd").status()).isEqualTo(422);

    run("tag seen --where src=='c'");
    assertThat(linksAfter(main.cursor(), null).status()).isEqualTo(200);
    assertThat(linksAfter(ended("odd").cursor(), "odd").code()).isEqualTo("cursor_expired");
    cluster.client().jobCut("typo", "src == 'nobody'");
    cluster.client().awaitCut("typo", Job::purged);
    assertThat(linksAfter(main.cursor(), null).status()).isEqualTo(200);
    run("cut --where src=='c' --yes");
    run("tag later --where src=='e'");
    assertThat(linksAfter(main.cursor(), null).code()).isEqualTo("cursor_expired");
  }

  @Test
  void anExportNeverReplacesAnotherAndSaysWhyItFailed() throws Exception {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
    order("e", Map.of());
    assertThat(rows(ended("e"))).isEmpty();
    assertThat(order("e", Map.of()).status()).isEqualTo(202);
    assertThat(order("e", Map.of("format", "csv")).status()).isEqualTo(409);
    assertThat(order("v", Map.of("view", "none")).status()).isEqualTo(404);
    assertThat(order("x", Map.of("format", "xml")).status()).isEqualTo(422);

    run("exports --delete e");

    assertThat(command("export --all --id e --to file://" + store).output())
        .contains("another export in e/");
    assertThat(command("export --all --to file://" + store + "/no/such").output())
        .contains("There is no folder");
    assertThat(store.resolve("e/manifest.json")).exists();
  }

  @Test
  void anOrderThatIsRepeatedLooksAtTheStoreAgain() throws Exception {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
    String export = "export --all --id latest --to file://" + store;
    run(export);
    GraphExport empty = ended("latest");
    assertThat(rows(empty)).isEmpty();
    try (Stream<Path> files = Files.walk(store)) {
      assertThat(files.filter(it -> it.toString().endsWith(".parquet"))).hasSize(1);
    }
    save(100, 100);
    run(export);
    assertThat(ended("latest")).isEqualTo(empty);

    DurableFiles.deleteTree(store.resolve("latest"));
    run(export);
    requireGroupsOf(links(0, Long.MAX_VALUE), rows(ended("latest")));

    run("cut --where sensor=='s0' --yes");
    assertThat(command(export).output()).contains("another export in latest/");
  }

  @Test
  void aSearchForAnAddressNamesItsHostsAtSites() {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("host:oslo/10.0.7.7", "b", Instant.now(), "s0"));

    assertThat(command("search 10.0.7.7").output()).contains("Did you mean host:oslo/10.0.7.7?");
  }

  /** A few names are far busier than the rest. */
  private void save(int count, int names) {
    List<Link> links =
        Stream.generate(
                () ->
                    new Link(
                        name(random.nextInt(names)),
                        name(random.nextInt(random.nextInt(9) == 0 ? 20 : names)),
                        Instant.now(),
                        "s" + random.nextInt(3),
                        List.of()))
            .limit(count)
            .toList();
    String lines =
        links.stream().map(it -> Json.MAPPER.valueToTree(it) + "\n").collect(Collectors.joining());
    Reply reply = cluster.client().send(Request.links(lines).from("test", saved.size() + 1));
    saved.add(new Saved(reply.json().get("watermark").asLong(), links));
  }

  private static String name(int number) {
    return "n" + number + ODD_ENDS.get(number % ODD_ENDS.size());
  }

  private List<Link> links(long after, long through) {
    return saved.stream()
        .filter(it -> it.watermark() > after && it.watermark() <= through)
        .flatMap(it -> it.links().stream())
        .toList();
  }

  private static void requireGroupsOf(List<Link> links, Map<String, Row> rows) {
    MutableGraph<String> graph = GraphBuilder.undirected().allowsSelfLoops(true).build();
    links.forEach(link -> graph.putEdge(link.src(), link.dst()));
    assertThat(rows.keySet().equals(graph.nodes())).as("the same entities").isTrue();
    Map<Row, Set<String>> groups =
        rows.keySet().stream().collect(Collectors.groupingBy(rows::get, Collectors.toSet()));
    groups.forEach(
        (row, members) -> {
          assertThat(members.equals(Graphs.reachableNodes(graph, members.iterator().next())))
              .as(row.group())
              .isTrue();
          assertThat(row.size()).isEqualTo(members.size());
        });
    assertThat(groups.keySet().stream().map(Row::group)).doesNotHaveDuplicates();
  }

  private Map<String, Row> rows(GraphExport export) throws Exception {
    assertThat(export.state()).as(export.problem()).isEqualTo(GraphExport.State.DONE);
    Path folder = store.resolve(export.id());
    var manifest =
        Json.MAPPER.readValue(folder.resolve("manifest.json").toFile(), GraphExport.Manifest.class);
    var rows = new HashMap<String, Row>();
    try (var duck = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duck.createStatement()) {
      for (GraphExport.Part part : manifest.files()) {
        Path file = folder.resolve(part.path());
        assertThat(Hashing.sha256().hashBytes(Files.readAllBytes(file))).hasToString(part.sha256());
        int before = rows.size();
        try (var found = statement.executeQuery("select * from '" + file + "'")) {
          while (found.next()) {
            var row = new Row(found.getString("group"), found.getLong("size"));
            assertThat(rows.put(found.getString("entity"), row)).isNull();
          }
        }
        assertThat(rows.size() - before).isEqualTo(part.rows());
      }
    }
    assertThat(manifest)
        .isEqualTo(
            new GraphExport.Manifest(
                export.watermark(), rows.size(), export.cursor(), manifest.files()));
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(Files::isRegularFile)).hasSize(manifest.files().size() + 1);
    }
    return rows;
  }

  private Reply order(String id, Map<String, String> more) {
    var body = new HashMap<>(more);
    body.put("to", "file://" + store);
    return cluster.client().send(Request.put("/v1/exports/" + id, body));
  }

  private GraphExport find(String id) {
    return cluster.client().send(Request.get("/v1/exports/" + id)).as(GraphExport.class);
  }

  private boolean hasEnded(String id) {
    return find(id).state() != GraphExport.State.RUNNING;
  }

  private GraphExport ended(String id) {
    return Await.until(
        "the export's end", () -> find(id), it -> it.state() != GraphExport.State.RUNNING);
  }

  private Reply linksAfter(String cursor, String view) {
    Request request = Request.get("/v1/changes/links").with("cursor", cursor).with("limit", 77);
    return cluster.client().send(view == null ? request : request.with("view", view));
  }

  private Command command(String words) {
    return Script.run((Object[]) (words + " --dir " + cluster.dir()).split(" "));
  }

  private String run(String words) {
    Command command = command(words);
    command.requireSuccess();
    return command.output();
  }
}
