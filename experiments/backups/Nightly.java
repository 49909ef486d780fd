import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Job;
import io.ringstream.api.StoredBackup;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Lines;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Prints what each backup uploads. Arguments: links, a folder for the cluster, and the store. */
class Nightly {
  public static void main(String[] arguments) {
    Workload links = Traffic.OFFICE.of(51, Long.parseLong(arguments[0]));
    String to = arguments[2];
    try (var cluster = LocalCluster.start(ClusterSpec.ofNodes(3).withMemory("2g"), Path.of(arguments[1]))) {
      Client client = cluster.client();
      int lastDay = links.batches() * 36 / 37;
      send(client, links, 0, lastDay);
      backUp(client, "first", to);
      backUp(client, "unchanged", to);
      send(client, links, lastDay, links.batches());
      run(client, Instruction.cut("weekly", Rule.oldAndInnocent(7)));
      backUp(client, "day-and-weekly-cut", to);
      run(client, Instruction.tagging("sensor", Tag.SUSPECT, Rule.seenBy(1)));
      backUp(client, "tagging", to);
      run(client, Instruction.cut("scattered", new Rule("src.contains('77')", (_, _, _) -> false)));
      backUp(client, "scattered-cut", to);
    }
  }

  static void send(Client client, Workload links, int from, int to) {
    try (var senders = Executors.newFixedThreadPool(64)) {
      IntStream.range(from, to)
          .mapToObj(i -> CompletableFuture.runAsync(() -> client.save(UTF_8.decode(Lines.of(links, links.batch(i))).toString()), senders))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  static void run(Client client, Instruction job) {
    client.send(job.request()).as(Job.class);
    Job done = Await.until(job.id(), () -> client.send(Request.get(job.path())).as(Job.class), it -> it.state() == Job.State.DONE);
    System.out.printf("The job %s dropped %,d links.%n", job.id(), done.dropped());
  }

  static void backUp(Client client, String id, String to) {
    Request order = Request.put("/v1/backups/" + id, Map.of("to", to));
    StoredBackup done = Await.until(id, () -> client.send(order).as(StoredBackup.class), it -> it.endedAt() != null);
    System.out.printf(
        "%s: %s, %,d links, %,d dropped, uploaded %,d of %,d bytes in %s%n",
        id, done.state(), done.links(), done.droppedLinks(), done.uploadedBytes(), done.bytes(),
        Duration.between(done.startedAt(), done.endedAt()));
  }
}
