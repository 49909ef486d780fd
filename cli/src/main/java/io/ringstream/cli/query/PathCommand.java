package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream path}. */
@Command(
    name = "path",
    description = {
      "Show why two entities are connected.",
      "It is a shortest chain of stored links, unless it says that it may not be.",
      "A link marked -> goes from the name above it to the name below, and <- the other way."
    })
public final class PathCommand extends LinkQuestion {
  @Parameters(index = "0", paramLabel = "A", description = "Where the chain starts.")
  private String a;

  @Parameters(index = "1", paramLabel = "B", description = "Where it ends.")
  private String b;

  @Option(names = "--limit", paramLabel = "N", description = "Links at most. Default: 100.")
  private @Nullable Integer limit;

  @Mixin private final ChainOptions chains = new ChainOptions();
  @Mixin private final FormatOption export = new FormatOption();

  @Override
  int ask(Ringstream cluster) {
    Answer.Path chain = queries(cluster).path(a, b, chains.rule(), export.limit(limit, 100, 1_000));
    Boolean connected = chain.connected();
    if (export.format == null) {
      show(chain, terminal -> draw(cluster, chain, terminal));
    } else {
      export.format.writeLinks(chain.links().stream(), remote.terminal().linesOf(export.format));
      chain.unknown().forEach(name -> remote.terminal().note(unknown(cluster, chain, name)));
      remote.terminal().note((chain.truncated() ? "The chain is longer. " : "") + standing(chain));
    }
    return connected == null || (export.format != null && chain.truncated())
        ? Exit.UNAVAILABLE
        : Exit.yesIf(connected);
  }

  private void draw(Ringstream cluster, Answer.Path chain, Terminal terminal) {
    if (chain.connected() == null) {
      terminal.print("The search ran out of time or memory, so they may or may not be connected.");
      return;
    }
    if (!chain.connected()) {
      if (chains.rule().equals(ChainRule.ANY) || !chain.unknown().isEmpty()) {
        printApart(cluster, chain, chain.unknown(), terminal);
      } else {
        terminal.print("No " + chains.noun() + " leads from " + a + " to " + b + ".");
      }
      return;
    }
    String here = a;
    terminal.print(here);
    for (Link link : chain.links()) {
      boolean isForward = link.src().equals(here);
      here = isForward ? link.dst() : link.src();
      terminal.print((isForward ? "  |  ->  " : "  |  <-  ") + evidence(link));
      terminal.print(here);
    }
    if (chain.truncated()) {
      terminal.print("  :  and on to " + b + "; a higher --limit shows more");
    }
    terminal.note(
        chain.shortest()
            ? "No " + chains.noun() + " is shorter."
            : "This is one chain of evidence, and may not be the shortest.");
  }

  static String evidence(Link link) {
    return Formatting.time(link.time())
        + (link.kind().isEmpty() ? "" : "  " + link.kind())
        + (link.sensor().isEmpty() ? "" : "  seen by " + link.sensor())
        + (link.tags().isEmpty() ? "" : "  tagged " + String.join(", ", link.tags()))
        + (link.sender().isEmpty() ? "" : "  sent by " + link.sender());
  }
}
