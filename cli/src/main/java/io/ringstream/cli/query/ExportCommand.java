package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Ringstream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream export}. */
@Command(
    name = "export",
    description = {
      "Write out the members of an entity's group, or its spanning tree.",
      "All is of one watermark. Unless the exit code is 0, the output is not the whole group."
    })
public final class ExportCommand extends Question {
  @Parameters(paramLabel = "ENTITY", description = "Any member of the group.")
  private String entity;

  @Option(names = "--tree", description = "Stored links that join all members, in place of names.")
  private boolean tree;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv, ndjson or graphml. Default: csv, or with --json, ndjson.")
  private @Nullable ExportFormat format;

  @Override
  int ask(Ringstream cluster) {
    Terminal terminal = remote.terminal();
    ExportFormat usual = remote.wantsJson() ? ExportFormat.NDJSON : ExportFormat.CSV;
    ExportFormat chosen = format == null ? usual : format;
    Answer.Group group =
        tree
            ? cluster.exportTree(entity, chosen, terminal.linesOf(chosen))
            : cluster.exportMembers(entity, chosen, terminal.linesOf(chosen));
    String extent =
        group.group() == null
            ? unknown(cluster, group, entity)
            : Formatting.count(group.size(), "member") + ".";
    terminal.note(extent + " " + standing(group));
    return Exit.yesIf(group.group() != null);
  }
}
