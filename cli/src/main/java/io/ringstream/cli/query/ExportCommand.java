package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.api.GraphExport;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Ringstream;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream export}. */
@Command(
    name = "export",
    description = {
      "Write out the members of an entity's group, or its spanning tree.",
      "All is of one watermark. Unless the exit code is 0, the output is not the whole group.",
      "With --all, the nodes write every entity's group to a store. If that fails, this exits with 3."
    })
public final class ExportCommand extends Question {
  @Parameters(paramLabel = "ENTITY", arity = "0..1", description = "Any member of the group.")
  private @Nullable String entity;

  @Option(names = "--all", description = "Every entity with its group and size. It needs an admin.")
  private boolean all;

  @Option(
      names = "--to",
      paramLabel = "STORE",
      description =
          "For --all: s3://bucket/prefix, or file:///path for a folder that all nodes share.")
  private @Nullable String to;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "For --all: the export's id, and its folder. The same id again waits for that export, or writes it anew if its folder is gone.")
  private @Nullable String id;

  @Option(names = "--tree", description = "Stored links that join all members, in place of names.")
  private boolean tree;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, ndjson or graphml. Default: csv, or with --json, ndjson. For --all: parquet, which is the default, or csv.")
  private @Nullable String format;

  @Override
  int ask(Ringstream cluster) {
    if (all && to != null && entity == null && !tree) {
      return exportAll(cluster, to);
    } else if (!all && to == null && id == null && entity != null) {
      return exportGroup(cluster, entity);
    }
    throw new Failure("Name one entity, or give --all and --to STORE without an entity or --tree.");
  }

  private int exportAll(Ringstream cluster, String store) {
    GraphExport.Format chosen = formatOr(GraphExport.Format.PARQUET);
    String name = id == null ? Formatting.timeAsId(Instant.now()) : id;
    if (cluster.exports().start(name, store, view(), chosen).state() == GraphExport.State.RUNNING) {
      remote
          .terminal()
          .note(
              "The nodes are writing the export "
                  + name
                  + ". They go on if you stop this command.");
    }
    GraphExport ended = cluster.exports().await(name);
    remote.show(ended, out -> out.print(ExportsCommand.describe(ended)));
    return ended.state() == GraphExport.State.DONE ? Exit.OK : Exit.UNAVAILABLE;
  }

  private <F extends Enum<F>> F formatOr(F usual) {
    List<F> known = List.of(usual.getDeclaringClass().getEnumConstants());
    return format == null
        ? usual
        : known.stream()
            .filter(it -> it.name().equalsIgnoreCase(format))
            .findFirst()
            .orElseThrow(
                () ->
                    new Failure(
                        "--format must be one of "
                            + known.toString().toLowerCase(Locale.ROOT)
                            + "."));
  }

  private int exportGroup(Ringstream cluster, String entity) {
    Terminal terminal = remote.terminal();
    ExportFormat chosen = formatOr(remote.wantsJson() ? ExportFormat.NDJSON : ExportFormat.CSV);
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
