package io.ringstream.cli.remote;

import io.ringstream.cli.terminal.Exit;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ringstream console}. */
@Command(
    name = "console",
    description = {
      "Print the address of the web console.",
      "It signs in with your token, once and within ten minutes, so keep it to yourself until then."
    })
public final class ConsoleCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    String address = remote.location().console();
    remote.show(Map.of("console", address), terminal -> terminal.print(address));
    return Exit.OK;
  }
}
