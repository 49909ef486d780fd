package io.ringstream.cli.access;

import io.ringstream.cli.terminal.Text;
import picocli.CommandLine.Mixin;
import io.ringstream.cli.remote.Remote;
import picocli.CommandLine.Command;
import io.ringstream.client.Ringstream;
import io.ringstream.api.AuditEntry;
import picocli.CommandLine.Option;
import java.util.Map;
import java.util.stream.Stream;
import java.io.IOException;
import io.ringstream.cli.terminal.Exit;
import java.util.concurrent.Callable;
import java.util.ArrayList;
import java.util.List;

/** {@code ringstream audit}. */
@Command(name = "audit", description = "Show who changed what: orders, policies, tokens and nodes.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Option(names = "--after", paramLabel = "NUMBER", description = "Only the entries after this one.")
  private long after;

  @Override
  public Integer call() throws IOException {
    var entries = new ArrayList<AuditEntry>();
    try (Ringstream cluster = remote.connect()) {
      for (var page = cluster.audit(after); !page.isEmpty(); page = cluster.audit(page.getLast().number())) {
        entries.addAll(page);
      }
    }
    if (!entries.isEmpty() && entries.getFirst().number() > after + 1) {
      remote.terminal().note("The cluster no longer keeps the entries before " + entries.getFirst().number() + ".");
    }
    remote.show(Map.of("entries", entries), terminal -> terminal.table(rows(entries)));
    return Exit.OK;
  }

  private static List<List<String>> rows(List<AuditEntry> entries) {
    return Stream.concat(
            Stream.of(List.of("#", "TIME", "BY", "ACTION", "SUBJECT", "DETAIL")),
            entries.stream().map(entry -> List.of(Long.toString(entry.number()), Text.time(entry.at()), entry.by(), entry.action(), entry.subject(), entry.detail())))
        .toList();
  }
}
