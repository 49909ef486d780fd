package io.ringstream.cli.admin;

import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.node.check.CheckReport;
import io.ringstream.node.check.DataFolderChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ringstream check}. */
@Command(
    name = "check",
    description = {
      "Verify the files of a stopped node, and say what to do about any damage.",
      "It changes nothing. Exits with 1 if there is damage, and with 2 if it cannot tell."
    })
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER",
      description = "The node's data folder.")
  private Path data;

  @Option(names = "--json", description = "Print JSON, for scripts.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    CheckReport report = DataFolderChecker.of(data);
    var terminal = new Terminal(command.commandLine());
    if (json) {
      terminal.json(report);
    } else {
      describe(report, terminal);
    }
    return Exit.yesIf(report.damage().isEmpty());
  }

  private static void describe(CheckReport report, Terminal terminal) {
    for (CheckReport.Damage damage : report.damage()) {
      terminal.print("! " + damage.fault());
      terminal.print("  " + damage.remedy());
    }
    terminal.print(
        "Checked %s of %s: %s."
            .formatted(
                Formatting.count(report.files(), "file"),
                Formatting.count(report.bytes(), "byte"),
                report.damage().isEmpty()
                    ? "all are sound"
                    : Formatting.count(report.damage().size(), "fault")));
  }
}
