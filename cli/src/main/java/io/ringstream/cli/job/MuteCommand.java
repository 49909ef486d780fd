package io.ringstream.cli.job;

import io.ringstream.api.Job;
import io.ringstream.client.Jobs;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ringstream mute}. */
@Command(
    name = "mute",
    description = {
      "Keep noisy links out of the groups, without deleting them.",
      "It holds for past and future links, until it is lifted.%n",
      "  ringstream mute --id resolver --entity host:10.0.0.53%n"
    })
public final class MuteCommand extends JobCommand {
  @Override
  public Integer call() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      new TagSlips(cluster, remote.terminal()).refuseLists(selection.exceptTags());
      return place(cluster, Job.Kind.MUTE, cluster::mute);
    }
  }

  @Command(description = "Undo a mute. Nothing was lost by it.")
  int lift(@Parameters(paramLabel = "ID") String id) throws IOException {
    return withdraw(id);
  }

  @Override
  Jobs jobs(Ringstream cluster) {
    return cluster.mutes();
  }
}
