package io.ringstream.cli.watch;

import io.ringstream.api.Alert;
import io.ringstream.api.Link;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import io.ringstream.client.Watches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream alerts}. */
@Command(
    name = "alerts",
    description = "Print the alerts that watches have raised, oldest first and one a line.")
public final class AlertsCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Option(names = "--after", paramLabel = "NUMBER", description = "Only the alerts after this one.")
  private long after;

  @Option(names = "--watch", paramLabel = "ID", description = "Only the alerts of this watch.")
  private @Nullable String watch;

  @Option(names = "--follow", description = "Go on printing new alerts, until Ctrl-C.")
  private boolean follow;

  @Option(
      names = "--paths",
      description = "Show a short path for each connection, and the console's address for it.")
  private boolean withPaths;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Ringstream cluster = remote.connect()) {
      Watches watches = withPaths ? cluster.watches().withPaths() : cluster.watches();
      // A follower may well be started before its watch is set.
      if (!follow
          && watch != null
          && watches.list().stream().noneMatch(it -> it.id().equals(watch))) {
        remote.terminal().note("There is no watch " + watch + " now: see ringstream watch list.");
      }
      Alert.Page page;
      do {
        page = watches.alerts(after);
        page.alerts().forEach(this::print);
      } while (after < page.newest());
      if (follow) {
        watches.follow(after, this::print, _ -> {}); // A gap is noted as it is printed.
      }
    }
    return Exit.OK;
  }

  private void print(Alert alert) {
    if (alert.number() > after + 1) {
      remote
          .terminal()
          .note("The cluster no longer keeps the alerts before " + alert.number() + ".");
    }
    after = alert.number();
    if (watch == null || watch.equals(alert.watch())) {
      remote.show(alert, terminal -> lines(alert).forEach(terminal::print));
    }
  }

  private static List<String> lines(Alert alert) {
    var lines = new ArrayList<>(List.of(line(alert)));
    if (alert.path() != null) {
      alert.path().forEach(link -> lines.add("   " + evidence(link)));
    }
    if (alert.console() != null) {
      lines.add("    " + alert.console());
    }
    return lines;
  }

  private static String line(Alert alert) {
    return "%d  %s  %s: %s %s%s"
        .formatted(
            alert.number(),
            Formatting.time(alert.at()),
            alert.watch(),
            alert.a(),
            alert.predicate(name -> name),
            evidence(alert.link()));
  }

  private static String evidence(@Nullable Link link) {
    return link == null
        ? ""
        : " (%s -> %s at %s%s%s)"
            .formatted(
                link.src(),
                link.dst(),
                Formatting.time(link.time()),
                link.kind().isEmpty() ? "" : ", " + link.kind(),
                link.sensor().isEmpty() ? "" : ", sensor " + link.sensor());
  }
}
