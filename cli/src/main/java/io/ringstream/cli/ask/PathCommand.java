package io.ringstream.cli.ask;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Spelling;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream path}. */
@Command(
    name = "path",
    description = {
      "Show why two entities are connected.",
      "This is one chain of evidence, and may not be the shortest."
    })
public final class PathCommand extends Question {
  @Parameters(index = "0", paramLabel = "A", description = "Where the chain starts.")
  private String a;

  @Parameters(index = "1", paramLabel = "B", description = "Where it ends.")
  private String b;

  @Option(names = "--limit", paramLabel = "N", description = "Links at most. Default: 100.")
  private int limit = 100;

  @Override
  int ask(Ringstream cluster) {
    Answer.Chain chain = cluster.path(a, b, limit);
    show(chain, terminal -> draw(cluster, chain, terminal));
    return Exit.yesIf(chain.connected());
  }

  private void draw(Ringstream cluster, Answer.Chain chain, Terminal terminal) {
    if (!chain.connected()) {
      printApart(cluster, chain, chain.unknown(), terminal);
      return;
    }
    String here = a;
    terminal.print(here);
    for (Link link : chain.links()) {
      here = link.src().equals(here) ? link.dst() : link.src();
      terminal.print("  |  " + evidence(link));
      terminal.print(here);
    }
    if (chain.truncated()) {
      terminal.print("  :  and on to " + b + "; a higher --limit shows more");
    }
    terminal.note("This is one chain of evidence, and may not be the shortest.");
  }

  private static String evidence(Link link) {
    return Spelling.time(link.time())
        + (link.kind().isEmpty() ? "" : "  " + link.kind())
        + (link.sensor().isEmpty() ? "" : "  seen by " + link.sensor())
        + (link.tags().isEmpty() ? "" : "  tagged " + String.join(", ", link.tags()))
        + (link.sender().isEmpty() ? "" : "  sent by " + link.sender());
  }
}
