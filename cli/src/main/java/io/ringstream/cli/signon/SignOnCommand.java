package io.ringstream.cli.signon;

import io.ringstream.api.SignOn;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ringstream sign-on}. */
@Command(
    name = "sign-on",
    description = {
      "Show, set up or turn off single sign-on by OpenID Connect.",
      "%n  ringstream sign-on set --issuer https://id.example --client-id ringstream \\",
      "    --client-secret-file secret.txt --group soc=hunter --group leads=admin%n"
    })
public final class SignOnCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    show();
    return Exit.OK;
  }

  @Command(description = "Show the settings, without the client secret.")
  void show() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      print(cluster.signOn().settings());
    }
  }

  @Command(description = "Replace the settings. Sessions end if their group's role changes.")
  void set(@Mixin SignOnOptions options) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      print(cluster.signOn().set(options.settings(), options.clientSecret()));
    }
  }

  @Command(description = "End every session, and forget the settings. Tokens go on working.")
  void off() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.signOn().turnOff();
      remote.show(Map.of("enabled", false), terminal -> terminal.print("Single sign-on is off."));
    }
  }

  private void print(SignOn.Settings settings) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("Issuer", settings.issuer()));
    rows.add(List.of("Client id", settings.clientId()));
    rows.add(List.of("Authority", settings.providerCa() == null ? "Java's list" : "its own"));
    rows.add(List.of("Scopes", "openid " + String.join(" ", settings.scopes())));
    rows.add(List.of("Name claim", settings.nameClaim()));
    rows.add(List.of("Groups claim", settings.groupsClaim()));
    rows.add(List.of("Session", Formatting.period(Duration.ofSeconds(settings.sessionSeconds()))));
    for (SignOn.Grant grant : settings.groups()) {
      String tags = grant.tagPrefix() == null ? "" : ", tags " + grant.tagPrefix() + "*";
      rows.add(List.of("Group", grant.group() + ": " + Formatting.word(grant.role()) + tags));
    }
    remote.show(settings, terminal -> terminal.table(rows));
  }
}
