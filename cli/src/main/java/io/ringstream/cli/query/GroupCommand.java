package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ringstream group}. */
@Command(name = "group", description = "Show the group that each entity is in, and its size.")
public final class GroupCommand extends Question {
  @Parameters(
      arity = "1..*",
      paramLabel = "ENTITY",
      description = "Several are looked up at one watermark.")
  private List<String> entities;

  @Override
  int ask(Ringstream cluster) {
    if (entities.size() == 1) {
      Answer.Group one = cluster.group(entities.getFirst());
      return report(
          cluster, one, List.of(new Answer.Entity(entities.getFirst(), one.group(), one.size())));
    }
    Answer.Lookup many = cluster.lookup(entities);
    return report(cluster, many, many.entities());
  }

  private int report(Ringstream cluster, Answer answer, List<Answer.Entity> found) {
    show(
        answer,
        terminal -> found.forEach(entity -> terminal.print(describe(cluster, answer, entity))));
    return Exit.yesIf(found.stream().allMatch(entity -> entity.group() != null));
  }

  private String describe(Ringstream cluster, Answer answer, Answer.Entity found) {
    return found.group() == null
        ? unknown(cluster, answer, found.entity())
        : "%s is in group %s, of %s."
            .formatted(found.entity(), found.group(), Formatting.count(found.size(), "entity"));
  }
}
