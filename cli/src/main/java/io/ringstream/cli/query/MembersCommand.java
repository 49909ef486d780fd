package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream members}. */
@Command(
    name = "members",
    description = {
      "List the members of an entity's group.",
      "One name a line; with --json, one page a line. All are of one watermark."
    })
public final class MembersCommand extends Question {
  private static final int PAGE = 10_000;

  @Parameters(paramLabel = "ENTITY", description = "Any member of the group.")
  private String entity;

  @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: 100.")
  private long limit = 100;

  @Option(names = "--all", description = "Every member, however many.")
  private boolean all;

  @Override
  int ask(Ringstream cluster) {
    long wanted = all ? Long.MAX_VALUE : limit;
    Answer.Members page = cluster.members(entity, (int) Math.min(wanted, PAGE));
    long shown = list(page);
    while (page.next() != null && shown < wanted) {
      page = cluster.membersAfter(page, entity, (int) Math.min(wanted - shown, PAGE));
      shown += list(page);
    }
    if (!remote.wantsJson()) {
      remote.terminal().note(extent(cluster, page, shown) + " " + standing(page));
    }
    return Exit.yesIf(page.group() != null);
  }

  private int list(Answer.Members page) {
    showPart(page, terminal -> page.members().forEach(terminal::print));
    return page.members().size();
  }

  private String extent(Ringstream cluster, Answer.Members last, long shown) {
    if (last.group() == null) {
      return unknown(cluster, last, entity);
    }
    String size = Formatting.count(last.size(), "member");
    return last.next() == null
        ? size + "."
        : Formatting.number(shown) + " of " + size + "; --all lists the rest.";
  }
}
