package io.ringstream.cli.job;

import io.ringstream.api.ConfirmedTime;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ringstream clock}. */
@Command(
    name = "clock",
    description = {
      "Confirm the cluster's time, so that policies go on.",
      "The status asks for this after the cluster was stopped, or after its clocks have jumped.%n",
      "  ringstream clock confirm%n"
    })
public final class ClockCommand {
  @Mixin private Remote remote;

  @Command(
      description = {
        "Vouch for this machine's clock, and accept the cluster's time if it agrees.",
        "Check this machine's date first, above all if a node runs on it. Only an admin may."
      })
  void confirm() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      ConfirmedTime time = cluster.confirmTime();
      remote.show(
          time,
          terminal ->
              terminal.print("The cluster's time is confirmed: " + Formatting.time(time.now())));
    }
  }
}
