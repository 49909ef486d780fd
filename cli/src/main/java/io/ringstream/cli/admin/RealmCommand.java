package io.ringstream.cli.admin;

import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ringstream realm}. */
@Command(
    name = "realm",
    description = {
      "List or set the short names of realms, as in account:ann@corp.",
      "The first realm that logs on as corp.* gets the name corp, and later ones stay whole.",
      "%n  ringstream realm set ad.example.com example%n"
    })
public final class RealmCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List the realms, with their names.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      Realm.Table table = cluster.realms().list();
      var rows = new ArrayList<>(List.of(List.of("REALM", "NAME", "STATE")));
      table
          .realms()
          .forEach(
              (realm, entry) ->
                  rows.add(List.of(realm, entry.name(), Formatting.word(entry.state()))));
      remote.show(table, terminal -> terminal.table(rows));
    }
  }

  @Command(description = "Give a realm its name. Links that are already saved keep theirs.")
  void set(
      @Parameters(paramLabel = "REALM", description = "The whole realm, such as corp.example.")
          String realm,
      @Parameters(paramLabel = "NAME", description = "Its short name, or the whole realm again.")
          String name)
      throws IOException {
    try (Ringstream cluster = remote.connect()) {
      String sentence =
          "New links name the accounts of %s as account:USER@%s."
              .formatted(realm, name.toLowerCase(Locale.ROOT));
      remote.show(cluster.realms().set(realm, name), terminal -> terminal.print(sentence));
    }
  }

  @Command(description = "Free a realm's name. Its next logon is treated as its first.")
  void remove(@Parameters(paramLabel = "REALM") String realm) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      if (!cluster.realms().list().realms().containsKey(realm.toLowerCase(Locale.ROOT))) {
        throw Refusal.notFound("realm " + realm);
      }
      remote.show(
          cluster.realms().remove(realm), terminal -> terminal.print("Removed " + realm + "."));
    }
  }
}
