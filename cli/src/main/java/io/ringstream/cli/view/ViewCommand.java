package io.ringstream.cli.view;

import io.ringstream.api.Answer;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.PredicateText;
import io.ringstream.api.View;
import io.ringstream.cli.job.LinkSelection;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream view}. */
@Command(
    name = "view",
    description = {
      "Create, list or drop views, which keep the groups of some links only.",
      "A view changes nobody else's answers. Every question takes --view.%n",
      "  ringstream view create lateral --where 'kind == \"logon\"' --last 7d",
      "  ringstream groups --view lateral%n"
    })
public final class ViewCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(
      description = {
        "Create a view of the links that meet all the options, and wait for it.",
        "Ctrl-C ends only the wait. It exits with 1 if the view fails."
      })
  int create(
      @Parameters(paramLabel = "ID") String id,
      @Mixin ViewOptions options,
      @Option(
              names = "--owner",
              paramLabel = "NAME",
              description = "Give it to that token, or to user:NAME.")
          @Nullable String owner,
      @Option(names = "--no-wait", description = "Return before the view is ready.") boolean noWait)
      throws IOException {
    options.check();
    Terminal terminal = remote.terminal();
    try (Ringstream cluster = remote.connect()) {
      View view =
          LinkSelection.submit(
              terminal,
              options.predicate(hubs(cluster, options)),
              cel ->
                  cluster
                      .views()
                      .create(id, new View.Definition(cel, options.refreshSeconds(), owner)));
      if (view.refreshSeconds() == null && PredicateText.usesNow(view.where())) {
        terminal.note("Without --refresh, now stays at the time when this view was built.");
      }
      return report(
          noWait ? view : cluster.views().await(id, soFar -> terminal.progress(progress(soFar))),
          terminal);
    } finally {
      terminal.endProgress();
    }
  }

  @Command(description = "List the views.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<View> views = cluster.views().list();
      remote.show(new View.Listing(views), terminal -> print(views, terminal));
    }
  }

  @Command(description = "Show one view. It exits with 1 if the view has failed.")
  int show(@Parameters(paramLabel = "ID") String id) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      return report(cluster.views().find(id), remote.terminal());
    }
  }

  @Command(description = "Drop a view. No link is deleted.")
  void drop(@Parameters(paramLabel = "ID") String id) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      boolean isKnown = cluster.views().list().stream().anyMatch(view -> view.id().equals(id));
      // The request also overtakes an earlier one that may still be on its way.
      List<View> left = cluster.views().delete(id);
      if (!isKnown) {
        throw new Failure("There is no view " + id + ": see ringstream view list.");
      }
      remote.show(new View.Listing(left), out -> out.print("The view " + id + " is dropped."));
    }
  }

  private List<String> hubs(Ringstream cluster, ViewOptions options) {
    if (options.hubs() == 0) {
      return List.of();
    }
    Answer.Hubs found =
        LinkSelection.submit(
            remote.terminal(),
            options.predicate(List.of()),
            // Mutes do not apply to a view, so a muted hub would be a hub in it.
            cel -> cluster.linkQueries(new LinkFilter(cel, true)).hubs(options.hubs()));
    remote
        .terminal()
        .note(
            "Leaving out %s, %s %s."
                .formatted(
                    Formatting.count(found.hubs().size(), "hub"),
                    found.approximate() ? "estimated from" : "counted in",
                    Formatting.count(found.sampledLinks(), "link")));
    return found.hubs().stream().map(Answer.Hub::entity).sorted().toList();
  }

  private int report(View view, Terminal terminal) {
    terminal.endProgress();
    remote.show(view, out -> out.table(details(view)));
    return Exit.yesIf(view.state() != View.State.FAILED);
  }

  private static List<List<String>> details(View view) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("view", view.id()));
    rows.add(List.of("state", progress(view)));
    rows.add(List.of("where", view.where()));
    if (PredicateText.usesNow(view.where())) {
      rows.add(List.of("now", view.now() == null ? "-" : Formatting.time(view.now())));
      rows.add(List.of("refresh", refresh(view)));
    }
    if (view.state() == View.State.READY) {
      rows.add(List.of("links", Formatting.number(view.links())));
      rows.add(List.of("entities", Formatting.number(view.entities())));
      rows.add(List.of("behind by", Formatting.count(view.lagLinks(), "link")));
    }
    rows.add(List.of("disk", Formatting.count(view.diskBytes(), "byte")));
    rows.add(List.of("memory", view.memoryShares() + " of " + View.MEMORY_SHARES + " shares"));
    rows.add(List.of("created", Formatting.time(view.createdAt()) + " by " + view.createdBy()));
    rows.add(List.of("owner", view.owner()));
    return rows;
  }

  private static void print(List<View> views, Terminal terminal) {
    if (views.isEmpty()) {
      terminal.print("There are no views.");
      return;
    }
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("ID", "STATE", "LINKS", "ENTITIES", "REFRESH", "OWNER", "WHERE"));
    for (View view : views) {
      rows.add(
          List.of(
              view.id(),
              Formatting.word(view.state()),
              Formatting.number(view.links()),
              Formatting.number(view.entities()),
              refresh(view),
              view.owner(),
              view.where()));
    }
    terminal.table(rows);
  }

  private static String progress(View view) {
    String again = view.state() == View.State.READY ? ", and being built again " : " ";
    return Formatting.word(view.state())
        + (view.progress() == null ? "" : again + Formatting.bar(view.progress()))
        + (view.reason() == null ? "" : ". " + view.reason());
  }

  private static String refresh(View view) {
    return view.refreshSeconds() == null
        ? "never"
        : "every " + Formatting.period(Duration.ofSeconds(view.refreshSeconds()));
  }
}
