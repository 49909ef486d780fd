package io.ringstream.cli.query;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Changes;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ChangeFeed;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream changes}. */
@Command(
    name = "changes",
    description = {
      "Show how groups have merged and grown lately, oldest first.",
      "Each change has its watermark, the group's id and size, what it was, and links that did it."
    })
public final class ChangesCommand implements Callable<Integer> {
  private static final int SHOWN_SIZES = 5;

  @Mixin private Remote remote;

  @Option(names = "--view", paramLabel = "ID", description = "Show the changes of this view.")
  private @Nullable String view;

  @Option(
      names = "--after",
      paramLabel = "W",
      description = "Only steps that end above this watermark.")
  private long after;

  @Option(names = "--min-size", paramLabel = "N", description = "Hide smaller groups.")
  private long minSize = 1;

  @Option(names = "--follow", description = "Go on printing new changes, until Ctrl-C.")
  private boolean follow;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Ringstream cluster = remote.connect()) {
      ChangeFeed feed = (view == null ? cluster : cluster.inView(view)).changes();
      Changes page;
      do {
        page = feed.page(after, minSize);
        page.steps().forEach(this::print);
        after = page.watermark();
      } while (!page.steps().isEmpty());
      if (follow) {
        feed.follow(after, minSize, this::print);
      }
      remote.terminal().note("To go on from here, pass --after " + after + ".");
    }
    return Exit.OK;
  }

  private void print(Changes.Step step) {
    remote.show(step, out -> print(step, out));
  }

  private static void print(Changes.Step step, Terminal out) {
    if (step.gap() != null) {
      out.print(
          "%d  GAP: the changes since watermark %d are unknown, because %s."
              .formatted(step.to(), step.from(), reason(step.gap())));
      return;
    }
    for (Changes.Group group : requireNonNull(step.groups())) {
      out.print(
          "%d  %s  %s = %s"
              .formatted(step.to(), group.group(), Formatting.number(group.size()), parts(group)));
      group.links().forEach(link -> out.print("    " + LinksCommand.line(link)));
    }
    long omitted = requireNonNull(step.omitted());
    if (omitted > 0) {
      out.print(
          "%d  NOT all: %s left out, for want of room."
              .formatted(step.to(), Formatting.count(omitted, "changed group")));
    }
  }

  /** Such as "490 + 6 + 2 new". */
  private static String parts(Changes.Group group) {
    List<Changes.Earlier> was = group.was();
    var parts = new ArrayList<String>();
    was.stream().limit(SHOWN_SIZES).forEach(it -> parts.add(Formatting.number(it.size())));
    if (was.size() > SHOWN_SIZES) {
      long rest = was.stream().skip(SHOWN_SIZES).mapToLong(Changes.Earlier::size).sum();
      parts.add(
          Formatting.number(rest)
              + " in "
              + Formatting.count(was.size() - SHOWN_SIZES, "other group"));
    }
    if (group.added() > 0) {
      parts.add(Formatting.number(group.added()) + " new");
    }
    return String.join(" + ", parts);
  }

  private static String reason(Changes.Gap gap) {
    return switch (gap) {
      case START -> "the feed began here";
      case CUT -> "a cut took effect";
      case MUTE -> "a mute was set or lifted";
      case TAGGING -> "a tagging took effect";
      case REFRESH -> "the view was refreshed";
      case REBUILD -> "the forest was built again";
      case OVERFLOW -> "more changed than could be noted";
      case EXPIRED -> "they have made room for newer ones";
    };
  }
}
