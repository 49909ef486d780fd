package io.ringstream.harness.bench;

import io.ringstream.harness.recorder.Share;
import io.ringstream.harness.team.Coordinator;
import io.ringstream.harness.team.Worker;
import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine.Option;

/** How the load is divided between generators. */
final class TeamOptions {
  @Option(
      names = "--share",
      paramLabel = "I/N",
      description =
          "This is one of N generators, all started with the same --urls and load. Share 0, the"
              + " chief, also asks, orders, and judges what all of them sent.")
  Share share = Share.ALL;

  @Option(
      names = "--chief",
      paramLabel = "HOST:PORT",
      description = "Where share 0 listens for the others. Default: ${DEFAULT-VALUE}.")
  String coordinator = "127.0.0.1:7399";

  Coordinator asCoordinator(String terms) {
    int workers = share.count() - 1;
    return workers == 0
        ? Coordinator.alone()
        : Coordinator.of(workers, address(), withCount(terms));
  }

  Worker asWorker(String terms) {
    return new Worker(address(), share.index(), withCount(terms));
  }

  private String withCount(String terms) {
    return terms + " in " + share.count() + " shares";
  }

  private InetSocketAddress address() {
    URI uri = URI.create("tcp://" + coordinator);
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }
}
