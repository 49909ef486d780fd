package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ringstream groups}. */
@Command(
    name = "groups",
    description = {
      "List the largest groups, or the small ones, or count them by size.",
      "A line has a group's size, its id and one member. All are of one watermark."
    })
public final class GroupsCommand extends Question {
  private static final int PAGE = 1_000;

  @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: 20.")
  private int limit = 20;

  @Option(names = "--max-size", paramLabel = "N", description = "Those of at most N members.")
  private @Nullable Long maxSize;

  @Option(names = "--all", description = "With --max-size: every one, however many.")
  private boolean all;

  @Option(names = "--histogram", description = "How many groups there are of each size.")
  private boolean histogram;

  @Override
  int ask(Ringstream cluster) {
    if (histogram && (all || maxSize != null)) {
      throw new Failure("--histogram counts all groups: leave out --max-size and --all.");
    }
    if (all && maxSize == null) {
      throw new Failure("--all lists small groups: say how small with --max-size.");
    }
    if (histogram) {
      Answer.Histogram sizes = cluster.histogram();
      show(sizes, terminal -> draw(sizes, terminal));
    } else if (maxSize == null) {
      listLargest(cluster.largestGroups(limit));
    } else {
      listSmall(cluster, maxSize);
    }
    return Exit.OK;
  }

  private void listLargest(Answer.Groups largest) {
    list(largest);
    conclude(largest, largest.truncated() ? "Time ran out before the rest were found. " : "");
  }

  private void listSmall(Ringstream cluster, long size) {
    long wanted = all ? Long.MAX_VALUE : limit;
    Answer.Groups page = cluster.smallGroups(size, (int) Math.min(wanted, PAGE));
    long shown = list(page);
    while (page.next() != null && shown < wanted) {
      page = cluster.smallGroupsAfter(page, size, (int) Math.min(wanted - shown, PAGE));
      shown += list(page);
    }
    String more = page.next() == null ? ". " : "; --all lists any others. ";
    conclude(page, Formatting.count(shown, "group") + more);
  }

  private int list(Answer.Groups page) {
    showPart(page, terminal -> page.groups().forEach(group -> terminal.print(line(group))));
    return page.groups().size();
  }

  private void conclude(Answer.Groups last, String remark) {
    if (!remote.wantsJson()) {
      remote.terminal().note(remark + standing(last));
    }
  }

  private static String line(Answer.Listed group) {
    return "%13s  %s  %s".formatted(Formatting.number(group.size()), group.group(), group.member());
  }

  private static void draw(Answer.Histogram sizes, Terminal terminal) {
    var rows = new ArrayList<>(List.of(List.of("Members", "Groups")));
    for (Answer.Bucket bucket : sizes.buckets()) {
      String upTo = bucket.maxSize() == 1 ? "" : " to " + Formatting.number(bucket.maxSize());
      rows.add(
          List.of(Formatting.number(bucket.minSize()) + upTo, Formatting.number(bucket.groups())));
    }
    terminal.table(rows);
  }
}
