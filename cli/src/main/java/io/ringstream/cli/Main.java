package io.ringstream.cli;

import io.ringstream.cli.local.LocalCommand;
import io.ringstream.cli.local.NodeCommand;
import io.ringstream.config.StartFailure;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. */
@Command(
    name = "ringstream",
    description = "Keeps the connected groups of an endless stream of links current.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {LocalCommand.class, NodeCommand.class})
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    var commands = new CommandLine(new Main());
    commands.setExecutionExceptionHandler(
        (failure, command, _) -> {
          if (!(failure instanceof StartFailure)) {
            throw failure;
          }
          command.getErr().println(failure.getMessage());
          return 2;
        });
    System.exit(commands.execute(arguments));
  }
}
