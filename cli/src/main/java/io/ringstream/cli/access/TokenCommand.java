package io.ringstream.cli.access;

import io.ringstream.api.Token;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Spelling;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream token}. A secret alone goes to standard output, so a script can keep it. */
@Command(
    name = "token",
    description = {
      "List, create, rotate or revoke the tokens that clients need.",
      "%n  ringstream token create branch-sensors --role sensor%n"
    })
public final class TokenCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List the tokens.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<Token> tokens = cluster.tokens().list();
      remote.show(Map.of("tokens", tokens), terminal -> terminal.table(rows(tokens)));
    }
  }

  @Command(description = "Create a token, and print its secret. It is shown only this once.")
  void create(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description =
                  "sensor (sends), viewer (asks), analyst (asks, tags, mutes, cuts) or admin.")
          Token.Role role)
      throws IOException {
    try (Ringstream cluster = remote.connect()) {
      reveal(name, cluster.tokens().create(name, role));
    }
  }

  @Command(description = "Print a new secret for a token. The old one works until it is retired.")
  void rotate(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      reveal(name, cluster.tokens().rotate(name));
      remote.terminal().note("Once every client has it, run: ringstream token retire " + name);
    }
  }

  @Command(description = "End the old secret of a token that has been rotated.")
  void retire(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().retire(name);
      remote.show(
          Map.of("retired", name),
          terminal -> terminal.print("Only the newest secret of " + name + " works now."));
    }
  }

  @Command(description = "End a token, on every node.")
  void revoke(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().revoke(name);
      remote.show(Map.of("revoked", name), terminal -> terminal.print("Revoked " + name + "."));
    }
  }

  private void reveal(String name, String secret) {
    remote.show(Map.of("name", name, "secret", secret), terminal -> terminal.print(secret));
  }

  private static List<List<String>> rows(List<Token> tokens) {
    return Stream.concat(
            Stream.of(List.of("NAME", "ROLE", "ISSUED", "BY", "")),
            tokens.stream()
                .map(
                    token ->
                        List.of(
                            token.name(),
                            Spelling.word(token.role()),
                            Spelling.time(token.createdAt()),
                            token.createdBy(),
                            token.previousSha256() == null ? "" : "its old secret still works")))
        .toList();
  }
}
