package io.ringstream.cli.watch;

import io.ringstream.api.Watch;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream watch}. */
@Command(
    name = "watch",
    subcommands = WebhookCommand.class,
    description = {
      "List, add or remove watches, which alert when a name appears, two become connected, or a group changes.",
      "%n  ringstream watch add --file indicators.txt",
      "  ringstream watch add crown-jewels --file indicators.txt --to host:10.0.0.7",
      "  ringstream watch add case-7 --group-of host:10.0.0.7 --view lateral%n"
    })
public final class WatchCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  Remote remote() {
    return remote;
  }

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List the watches.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<Watch> watches = cluster.watches().list();
      remote.show(Map.of("watches", watches), terminal -> terminal.table(rows(watches)));
    }
  }

  @Command(description = "Set a watch, or replace it. Names that have alerted do not alert again.")
  void add(
      @Mixin WatchOptions options,
      @Option(
              names = "--owner",
              paramLabel = "NAME",
              description = "Give it to that token, or to user:NAME.")
          @Nullable String owner)
      throws IOException {
    String id = options.id();
    Watch.Definition watch = options.definition().ownedBy(owner);
    try (Ringstream cluster = remote.connect()) {
      Watch.Saved saved =
          options.isVerbatim()
              ? cluster.watches().setVerbatim(id, watch)
              : cluster.watches().set(id, watch);
      remote.show(saved, terminal -> describe(saved, terminal));
      if (!options.skipped().isEmpty()) {
        remote
            .terminal()
            .note("These indicators are not watched: " + WatchOptions.describe(options.skipped()));
      }
      noteBare(watch.groupOf() == null ? watch.a() : List.of(watch.groupOf()), "name");
      noteBare(Objects.requireNonNullElse(watch.b(), List.of()), "target");
    }
  }

  @Command(description = "Print a watch's names, each after the letter of its list.")
  void show(@Parameters(paramLabel = "ID") String id) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      Watch.Definition watch = cluster.watches().names(id);
      remote.show(
          watch,
          terminal -> {
            ruleOf(watch.groupOf(), watch.everySeconds(), watch.minSize())
                .ifPresent(terminal::print);
            watch
                .a()
                .forEach(
                    name ->
                        terminal.print(
                            "a  "
                                + name
                                + (watch.expires().containsKey(name)
                                    ? "  until " + watch.expires().get(name)
                                    : "")));
            if (watch.b() != null) {
              watch.b().forEach(name -> terminal.print("b  " + name));
            }
          });
    }
  }

  @Command(description = "Remove a watch. Its alerts stay.")
  void remove(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--abandon-alerts",
              description = "If the watches hold up a job, give up the alerts that are due.")
          boolean abandonsAlerts)
      throws IOException {
    try (Ringstream cluster = remote.connect()) {
      boolean isKnown = cluster.watches().list().stream().anyMatch(watch -> watch.id().equals(id));
      // The request also overtakes an earlier one that may still be on its way.
      if (abandonsAlerts) {
        cluster.watches().removeAbandoningAlerts(id);
      } else {
        cluster.watches().remove(id);
      }
      if (!isKnown) {
        throw new Failure("There is no watch " + id + ": see ringstream watch list.");
      }
      remote.show(Map.of("removed", id), terminal -> terminal.print("Removed " + id + "."));
    }
  }

  @Command(description = "Show or replace the prefixes with which a webhook must begin.")
  void prefixes(
      @Parameters(
              paramLabel = "PREFIX",
              arity = "0..*",
              description = "Such as https://hooks.example/")
          @Nullable List<String> wanted,
      @Option(names = "--none", description = "Allow no webhook at all.") boolean none)
      throws IOException {
    if (none && wanted != null) {
      throw new Failure("Give either prefixes or --none.");
    }
    try (Ringstream cluster = remote.connect()) {
      if (none || wanted != null) {
        cluster.watches().setWebhookPrefixes(wanted == null ? List.of() : wanted);
      }
      List<String> prefixes = cluster.watches().webhookPrefixes();
      remote.show(
          Map.of("prefixes", prefixes),
          terminal ->
              (prefixes.isEmpty() ? List.of("No webhook is allowed.") : prefixes)
                  .forEach(terminal::print));
    }
  }

  private void noteBare(List<String> all, String noun) {
    List<String> names = all.stream().filter(name -> !WatchOptions.isPattern(name)).toList();
    List<String> odd =
        names.stream()
            .filter(name -> Formatting.rearm(name).equals(name) && WatchOptions.isNotAsLogged(name))
            .toList();
    if (!odd.isEmpty()) {
      remote
          .terminal()
          .note(
              "No log gives a name like %s, so %s may never match. A watch compares whole names, byte for byte."
                  .formatted(odd.getFirst(), Formatting.count(odd.size(), noun)));
    }
    long bare = names.stream().filter(name -> !WatchOptions.hasKind(name)).count();
    if (bare > 0) {
      remote
          .terminal()
          .note(
              Formatting.count(bare, noun)
                  + (bare == 1 ? " lacks" : " lack")
                  + " a prefix such as host: or domain:, which names from logs always have.");
    }
  }

  static void describe(Watch.Saved saved, Terminal terminal) {
    Watch watch = saved.watch();
    terminal.print(
        "%s watches %s%s."
            .formatted(
                watch.id(),
                ruleOf(watch).orElse(Formatting.count(watch.names(), "name")),
                watch.targets() == null
                    ? ""
                    : " for a connection to " + Formatting.count(watch.targets(), "target")));
    if (saved.secret() != null) {
      terminal.print("Its webhook's posts are signed with " + saved.secret());
    }
  }

  private static List<List<String>> rows(List<Watch> watches) {
    return Stream.concat(
            Stream.of(
                List.of(
                    "ID",
                    "NAMES",
                    "TARGETS",
                    "ALERTING",
                    "SET",
                    "BY",
                    "OWNER",
                    "WEBHOOK",
                    "NOTES")),
            watches.stream()
                .map(
                    watch ->
                        List.of(
                            watch.id(),
                            Formatting.number(watch.names()),
                            watch.targets() == null ? "-" : Formatting.number(watch.targets()),
                            Formatting.number(watch.alerting()),
                            Formatting.time(watch.setAt()),
                            watch.setBy(),
                            watch.owner(),
                            delivery(watch.webhook()),
                            notes(watch))))
        .toList();
  }

  private static Optional<String> ruleOf(Watch watch) {
    return ruleOf(watch.groupOf(), watch.everySeconds(), watch.minSize());
  }

  /** What a watch on groups looks for. */
  private static Optional<String> ruleOf(
      @Nullable String groupOf, @Nullable Integer everySeconds, @Nullable Long minSize) {
    if (minSize != null) {
      return Optional.of("groups of " + Formatting.number(minSize) + " or more");
    }
    return Optional.ofNullable(groupOf)
        .map(entity -> "the group of %s, at most every %d s".formatted(entity, everySeconds));
  }

  private static String notes(Watch watch) {
    Optional<String> rule = ruleOf(watch);
    if (rule.isPresent()) {
      return rule.get()
          + (watch.view() == null ? "" : ", in the view " + watch.view())
          + (watch.suspended() ? ", suspended" : "")
          + (watch.limited() ? ", limited: raise --min-size" : "");
    } else if (watch.limited() && watch.targets() != null) {
      return "limited: its patterns match too many entities";
    } else if (watch.view() != null) {
      return (watch.suspended() ? "suspended in the view " : "in the view ") + watch.view();
    } else if (watch.limited()) {
      return "limited: raise --max-alerts";
    }
    return watch.eachNeighbor() ? "each neighbour" : "-";
  }

  private static String delivery(Watch.@Nullable Delivery webhook) {
    if (webhook == null) {
      return "-";
    }
    return webhook.origin() + (webhook.error() == null ? "" : " fails: " + webhook.error());
  }
}
