package io.ringstream.neo4j;

import static org.neo4j.configuration.GraphDatabaseSettings.DEFAULT_DATABASE_NAME;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.oracle.Groups;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.neo4j.configuration.GraphDatabaseSettings;
import org.neo4j.dbms.api.DatabaseManagementService;
import org.neo4j.dbms.api.DatabaseManagementServiceBuilder;
import org.neo4j.graphdb.GraphDatabaseService;
import org.neo4j.graphdb.Result;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/bench-neo4j}. */
@Command(
    name = "bin/bench-neo4j",
    sortOptions = false,
    description = {
      "Loads a workload into embedded Neo4j as fast as it goes, on the cores that taskset leaves it,"
          + " and then has Graph Data Science find the groups once.",
      "Prints one line of JSON. Exits with 1 if the number of groups is wrong."
    })
public final class Comparison implements Callable<Integer> {
  /** The first tenth of the links warms the JVM up, and is not timed. */
  private static final int WARM_UP_ONE_IN = 10;

  @Option(names = "--workload", description = "As for bin/bench. Default: ${DEFAULT-VALUE}.")
  Traffic traffic = Traffic.OFFICE;

  @Option(names = "--millions", description = "Of links. Default: ${DEFAULT-VALUE}.")
  long millions = 40;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--page-cache-gib", description = "Default: ${DEFAULT-VALUE}.")
  long pageCacheGib = 8;

  @Option(names = "--dir", description = "Where the database's folder goes, for the time.")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  public static void main(String[] arguments) {
    var command = new CommandLine(new Comparison()).setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(command.execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Workload workload = traffic.of(seed, millions * 1_000_000);
    Path home = Files.createTempDirectory(Files.createDirectories(dir), "neo4j-");
    var figures = new LinkedHashMap<String, Object>();
    figures.put("workload", traffic);
    figures.put("seed", seed);
    figures.put("cores", Runtime.getRuntime().availableProcessors());
    DatabaseManagementService service = start(home);
    try {
      GraphDatabaseService database = service.database(DEFAULT_DATABASE_NAME);
      load(database, workload, figures);
      boolean exact = findGroups(database, figures) == Groups.countIn(workload);
      figures.put("groups_are_exact", exact);
      System.out.println(new ObjectMapper().writeValueAsString(figures));
      return exact ? 0 : 1;
    } finally {
      service.shutdown();
      Folders.delete(home);
    }
  }

  private DatabaseManagementService start(Path home) {
    return new DatabaseManagementServiceBuilder(home)
        .setConfig(GraphDatabaseSettings.pagecache_memory, pageCacheGib << 30)
        .setConfig(GraphDatabaseSettings.plugin_dir, Path.of(System.getProperty("neo4j.plugins")))
        .setConfig(GraphDatabaseSettings.procedure_unrestricted, List.of("gds.*"))
        // It would report its use to its makers.
        .setConfig(GraphDatabaseSettings.udc_enabled, false)
        .build();
  }

  private static void load(
      GraphDatabaseService database, Workload workload, Map<String, Object> figures) {
    var loader = new Loader(database, workload);
    int warm = workload.batches() / WARM_UP_ONE_IN;
    loader.load(0, warm);
    long startNanos = System.nanoTime();
    loader.load(warm, workload.batches());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long timedLinks = (long) (workload.batches() - warm) * workload.linksPerBatch();
    figures.put("links", (long) workload.batches() * workload.linksPerBatch());
    figures.put("links_per_s", Math.round(timedLinks / seconds));
  }

  /** Groups are found in a copy of the graph, so they are always at least this much out of date. */
  private static long findGroups(GraphDatabaseService database, Map<String, Object> figures) {
    long startNanos = System.nanoTime();
    database.executeTransactionally(
        "CALL gds.graph.project('all', $entity, $link)",
        Map.of("entity", Loader.ENTITY.name(), "link", Loader.LINK.name()),
        Result::next);
    long groups =
        database.executeTransactionally(
            "CALL gds.wcc.stats('all') YIELD componentCount",
            Map.of(),
            result -> (Long) result.next().get("componentCount"));
    figures.put("groups", groups);
    figures.put("groups_ms", (System.nanoTime() - startNanos) / 1_000_000);
    return groups;
  }
}
