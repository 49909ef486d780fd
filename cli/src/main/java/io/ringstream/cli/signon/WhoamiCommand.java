package io.ringstream.cli.signon;

import static java.util.stream.Collectors.joining;

import io.ringstream.api.Identity;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ringstream whoami}. */
@Command(name = "whoami", description = "Show whom the cluster takes you for, and what you may do.")
public final class WhoamiCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      show(remote, cluster);
    }
    return Exit.OK;
  }

  static void show(Remote remote, Ringstream cluster) {
    Identity self = cluster.whoami();
    String until = self.expiresAt() == null ? "" : ", until " + Formatting.time(self.expiresAt());
    String may =
        self.may().stream().map(it -> Formatting.word(it).replace('_', ' ')).collect(joining(", "));
    String tags = self.tagPrefix() == null ? "" : " Tags must begin with " + self.tagPrefix();
    remote.show(
        self,
        terminal -> {
          terminal.print(
              "%s has the role %s%s."
                  .formatted(Identity.describe(self.name()), Formatting.word(self.role()), until));
          terminal.print("May: " + may + "." + tags);
        });
  }
}
