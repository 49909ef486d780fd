package io.ringstream.cli.job;

import io.ringstream.api.Holds;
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

/** {@code ringstream hold}. Every form of it ends by listing the holds that are in force. */
@Command(
    name = "hold",
    description = {
      "List, set or lift the holds that protect links from every cut.",
      "There are none at first. Only an admin sets or lifts one.%n",
      "  ringstream hold set retention --newer-than 30d",
      "  ringstream hold set case-7 --tag incident-7%n"
    })
public final class HoldCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  /** A link is kept if it meets any option, so a further option never protects less. */
  static final class Keep {
    @Option(
        names = "--newer-than",
        paramLabel = "TIME",
        description =
            "Links whose time or arrival is no further back than this at the time of a cut, such as 30d.")
    @Nullable Duration newerThan;

    @Option(
        names = "--tag",
        paramLabel = "TAG",
        description = "Links with this tag. May be repeated.")
    List<String> tags = new ArrayList<>();

    @Option(
        names = "--where",
        paramLabel = "CEL",
        description = "Links that match this expression.")
    @Nullable String where;

    String predicate() {
      var terms = new ArrayList<String>();
      if (newerThan != null) {
        String since =
            "now - duration(" + LinkSelection.quote(LinkSelection.celDuration(newerThan)) + ")";
        // A sensor's clock may be slow, or send seconds for milliseconds.
        terms.add("time >= " + since + " || received >= " + since);
      }
      if (tags.contains("")) {
        throw new Failure("--tag is empty: name the tag whose links are to be kept.");
      }
      tags.forEach(tag -> terms.add(LinkSelection.quote(tag) + " in tags"));
      if (where != null) {
        terms.add(terms.isEmpty() ? where : "(" + where + ")");
      }
      if (terms.isEmpty()) {
        throw new Failure("Say which links to keep: give --newer-than, --tag or --where.");
      }
      return String.join(" || ", terms);
    }
  }

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List the holds.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      show(cluster.holds());
    }
  }

  @Command(
      description = {
        "Set or change a hold on the links that meet any of the options.",
        "This cancels every cut that has not yet taken effect.",
        "Setting a hold as it stands confirms it after names have changed."
      })
  void set(@Parameters(paramLabel = "ID") String id, @Mixin Keep keep, @Mixin NewTags newTags)
      throws IOException {
    String predicate = keep.predicate();
    try (Ringstream cluster = remote.connect()) {
      var slips = new TagSlips(cluster, remote.terminal());
      slips.refuseLists(keep.tags);
      Holds holds =
          LinkSelection.submit(remote.terminal(), predicate, cel -> cluster.setHold(id, cel));
      holds
          .cancelled()
          .forEach(cut -> remote.terminal().note("The cut " + cut + " was cancelled."));
      show(holds);
      // The hold comes first, since it must not wait for anything.
      newTags.declare(cluster);
      slips.warnOfUnused(keep.tags);
      if (keep.where != null) {
        LinkSelection.warnIfNoneIsKept(cluster, remote.terminal(), keep.where);
      }
    }
  }

  @Command(description = "Lift a hold. Cuts that were ordered before still spare its links.")
  void lift(@Parameters(paramLabel = "ID") String id) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      boolean isKnown = cluster.holds().holds().containsKey(id);
      // The request also overtakes an earlier one that may still be on its way.
      Holds left = cluster.liftHold(id);
      if (!isKnown) {
        throw new Failure("There is no hold " + id + ": see ringstream hold list.");
      }
      show(left);
    }
  }

  private void show(Holds holds) {
    remote.show(holds, terminal -> print(terminal, holds));
  }

  private static void print(Terminal terminal, Holds holds) {
    if (holds.holds().isEmpty()) {
      terminal.print("There are no holds, so a cut may delete any link.");
      return;
    }
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("ID", "SET", "BY", "KEEPS"));
    holds
        .holds()
        .forEach(
            (id, hold) ->
                rows.add(List.of(id, Formatting.time(hold.setAt()), hold.setBy(), hold.keep())));
    terminal.table(rows);
    holds.warnings().forEach(terminal::note);
  }
}
