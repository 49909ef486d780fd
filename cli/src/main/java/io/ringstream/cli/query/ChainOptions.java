package io.ringstream.cli.query;

import io.ringstream.api.ChainRule;
import picocli.CommandLine.Option;

/** Which chains a path or a reach may follow. */
final class ChainOptions {
  @Option(names = "--directed", description = "Follow each link only from its src to its dst.")
  private boolean directed;

  @Option(
      names = "--time-ordered",
      description = "Follow no link that is earlier than the one before it.")
  private boolean timeOrdered;

  ChainRule rule() {
    return new ChainRule(directed, timeOrdered);
  }

  /** Such as "chain" or "directed chain". */
  String noun() {
    return (directed ? "directed " : "") + (timeOrdered ? "time-ordered " : "") + "chain";
  }
}
