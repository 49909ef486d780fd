package prototype;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The command line. README.md describes its commands. */
final class Main {
  private static final int SAMPLE_ONE_IN = 256;

  private Main() {}

  public static void main(String[] arguments) throws Exception {
    String command = arguments.length == 0 ? "compare" : arguments[0];
    List<String> rest = Arrays.stream(arguments).skip(1).toList();
    var options = new Options(rest.stream().filter(word -> word.contains("=")).toList());
    boolean passed =
        switch (command) {
          case "compare" -> compare(rest);
          case "count" -> {
            System.out.println(countEntities(new Workload(options)));
            yield true;
          }
          case "node" -> {
            runNodes(
                List.of(options),
                String.join(
                    " ",
                    rest.stream()
                        .filter(word -> !word.matches("(hosts|index|dir|answers|pin|entities)=.*"))
                        .toList()));
            yield true;
          }
          case "check" -> {
            var files = rest.stream().filter(word -> !word.contains("=")).map(Path::of).toList();
            yield new Oracle(new Workload(options), options.number("entities")).check(files);
          }
          default -> throw new IllegalArgumentException("Unknown command: " + command);
        };
    System.exit(passed ? 0 : 1);
  }

  /** Runs every combination of the settings' comma-separated values in turns, and checks them. */
  private static boolean compare(List<String> settings) throws Exception {
    List<String> all = new ArrayList<>(settings);
    if (all.stream().noneMatch(setting -> setting.startsWith("design="))) {
      all.add("design=R,H");
    }
    List<List<String>> variants = List.of(List.of());
    for (String setting : all) {
      String[] parts = setting.split("=", 2);
      variants =
          variants.stream()
              .flatMap(
                  variant ->
                      Arrays.stream(parts[parts.length - 1].split(","))
                          .map(
                              value ->
                                  Stream.concat(variant.stream(), Stream.of(parts[0] + "=" + value))
                                      .toList()))
              .toList();
    }
    boolean passed = true;
    for (Workload workload :
        variants.stream().map(v -> new Workload(new Options(v))).distinct().toList()) {
      passed &=
          compare(
              workload,
              variants.stream()
                  .filter(v -> new Workload(new Options(v)).equals(workload))
                  .toList());
    }
    return passed;
  }

  private static boolean compare(Workload workload, List<List<String>> variants) throws Exception {
    long entities = countEntities(workload);
    var first = new Options(variants.getFirst());
    Path folder = Files.createTempDirectory(Path.of(first.text("dir")), "answers");
    List<Path> answers = new ArrayList<>();
    for (int turn = 0; turn < first.integer("turns"); turn++) {
      for (List<String> variant : variants) {
        answers.add(folder.resolve("run-" + answers.size()));
        Options options =
            new Options(variant).with("entities=" + entities, "answers=" + answers.getLast());
        runNodes(
            IntStream.range(0, options.integer("nodes"))
                .mapToObj(
                    index ->
                        options.with(
                            "index=" + index,
                            "pin="
                                + (options.integer("pin") < 0
                                    ? -1
                                    : options.integer("pin") + index)))
                .toList(),
            String.join(" ", variant));
      }
    }
    boolean passed = new Oracle(workload, entities).check(answers);
    delete(folder);
    return passed;
  }

  /** Starts a process for each node, waits for all, prints node 0's figures, and cleans up. */
  private static void runNodes(List<Options> nodes, String title) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(nodes.getFirst().text("dir")), "forest");
    List<Process> processes = new ArrayList<>();
    var cleanUp = new Thread(() -> processes.forEach(Process::destroyForcibly));
    Runtime.getRuntime().addShutdownHook(cleanUp);
    try {
      for (Options node : nodes) {
        Path own = Files.createDirectory(folder.resolve(node.text("index")));
        processes.add(start(node.with("dir=" + own)));
      }
      byte[] figures = processes.getFirst().getInputStream().readAllBytes();
      for (Process process : processes) {
        if (process.waitFor() != 0) {
          throw new IllegalStateException("A node failed");
        }
      }
      if (figures.length > 0) {
        System.out.print(title + " " + new String(figures, StandardCharsets.UTF_8));
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
      Runtime.getRuntime().removeShutdownHook(cleanUp);
      delete(folder);
    }
  }

  private static Process start(Options node) throws IOException {
    List<String> command = new ArrayList<>();
    if (node.integer("pin") >= 0) {
      command.addAll(List.of("taskset", "-c", node.text("pin")));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xms1g", "-Xmx1g", "-Xmn256m", "-XX:+UseSerialGC", "-XX:+UseTransparentHugePages"));
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Node.class.getName()));
    command.addAll(node.arguments());
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Estimates the stream's entities from a sample. The memory budget is derived from this. */
  private static long countEntities(Workload workload) {
    return SAMPLE_ONE_IN
        * IntStream.range(0, workload.batches())
            .parallel()
            .mapToObj(
                batch ->
                    Arrays.stream(workload.batch(batch))
                        .filter(entity -> Workload.mix(entity) % SAMPLE_ONE_IN == 0)
                        .boxed()
                        .toList())
            .flatMap(List::stream)
            .unordered()
            .distinct()
            .count();
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    }
  }
}
