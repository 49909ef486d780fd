package io.ringstream.cli.access;

import io.ringstream.api.AuditEntry;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream audit}. */
@Command(
    name = "audit",
    description = "Show who changed what: jobs, holds, policies, tokens and nodes.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Option(
      names = "--after",
      paramLabel = "NUMBER",
      description = "Only the entries after this one.")
  private long after;

  @Override
  public Integer call() throws IOException {
    var entries = new ArrayList<AuditEntry>();
    try (Ringstream cluster = remote.connect()) {
      for (var page = cluster.audit(after);
          !page.isEmpty();
          page = cluster.audit(page.getLast().number())) {
        entries.addAll(page);
      }
      if (entries.isEmpty() && after > 0 && cluster.audit(after - 1).isEmpty()) {
        throw new Failure(
            "There is no entry %d. A restored cluster numbers its entries from 1 again, so start from 0."
                .formatted(after));
      }
    }
    if (!entries.isEmpty() && entries.getFirst().number() > after + 1) {
      remote
          .terminal()
          .note(
              "The cluster no longer keeps the entries before "
                  + entries.getFirst().number()
                  + ".");
    }
    remote.show(Map.of("entries", entries), terminal -> terminal.table(rows(entries)));
    return Exit.OK;
  }

  /**
   * A long run of spaces could push the end of a predicate out of sight. The JSON has it as it was.
   */
  private static List<List<String>> rows(List<AuditEntry> entries) {
    return Stream.concat(
            Stream.of(List.of("#", "TIME", "BY", "ACTION", "SUBJECT", "DETAIL")),
            entries.stream()
                .map(
                    entry ->
                        List.of(
                            Long.toString(entry.number()),
                            Formatting.time(entry.at()),
                            entry.by(),
                            entry.action(),
                            entry.subject(),
                            entry.detail().replaceAll(" {4,}", " … "))))
        .toList();
  }
}
