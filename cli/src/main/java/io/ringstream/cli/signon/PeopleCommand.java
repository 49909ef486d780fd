package io.ringstream.cli.signon;

import io.ringstream.api.SignOn;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ringstream people}. */
@Command(name = "people", description = "List who is signed in, shut a person out, or let one in.")
public final class PeopleCommand implements Callable<Integer> {
  private static final List<String> HEADER =
      List.of("NAME", "ROLE", "SESSIONS", "SIGNED IN", "UNTIL");

  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List everybody who is signed in or shut out.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<SignOn.Person> people = cluster.signOn().people();
      List<List<String>> rows =
          Stream.concat(Stream.of(HEADER), people.stream().map(PeopleCommand::row)).toList();
      remote.show(new SignOn.People(people), terminal -> terminal.table(rows));
    }
  }

  @Command(name = "shut-out", description = "End a person's sessions, and refuse new ones.")
  void shutOut(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      SignOn.Person before = cluster.signOn().person(name);
      SignOn.Person person = cluster.signOn().shutOut(name);
      remote.show(person, terminal -> terminal.print(person.name() + " is shut out."));
      if (before.sessions() == 0 && !before.shutOut()) {
        remote.terminal().note("Nobody was signed in under that name, so check its spelling.");
      }
    }
  }

  @Command(name = "let-in", description = "Let a person who was shut out sign in again.")
  void letIn(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      String outcome =
          cluster.signOn().person(name).shutOut() ? " may sign in again." : " was not shut out.";
      SignOn.Person person = cluster.signOn().letIn(name);
      remote.show(person, terminal -> terminal.print(person.name() + outcome));
    }
  }

  private static List<String> row(SignOn.Person person) {
    return List.of(
        person.name(),
        person.role() == null ? "shut out" : Formatting.word(person.role()),
        Formatting.number(person.sessions()),
        person.signedInAt() == null ? "" : Formatting.time(person.signedInAt()),
        person.expiresAt() == null ? "" : Formatting.time(person.expiresAt()));
  }
}
