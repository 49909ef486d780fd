package prototype;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;

/** One process of a prototype's cluster. Node 0 also coordinates. Any failure ends the process. */
final class Node {
  private Node() {}

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    var options = new Options(List.of(arguments));
    var rpc = new Rpc(options.integer("index"), options.integer("nodes"));
    Path folder = Path.of(options.text("dir"));
    var tables = new TableService(rpc, options, folder);
    Design design =
        switch (options.text("design")) {
          case "R", "ring" -> new DesignR(rpc, options, tables, folder);
          case "H" -> new DesignH(rpc, options, tables);
          default -> throw new IllegalArgumentException("The designs are R, H and ring");
        };
    rpc.on(Rpc.Kind.COUNTERS, Executors.newSingleThreadExecutor(), _ -> Counter.snapshot());
    rpc.on(
        Rpc.Kind.SLICE_GROUPS, tables.thread, body -> EvidenceTrial.groupsOf(tables.table, body));
    rpc.on(Rpc.Kind.EXIT, _ -> Runtime.getRuntime().halt(0));
    rpc.connect(options.text("hosts").split(","), options.integer("port"));
    if (rpc.self == 0) {
      try (var answers =
          new PrintWriter(Files.newBufferedWriter(Path.of(options.text("answers"))))) {
        new Coordinator(rpc, design, options, answers).run();
        answers.println(Oracle.END);
      }
      for (int node = rpc.nodes - 1; node >= 0; node--) {
        rpc.tell(node, Rpc.Kind.EXIT);
      }
    }
  }
}
