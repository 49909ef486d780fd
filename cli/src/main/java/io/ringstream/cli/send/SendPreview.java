package io.ringstream.cli.send;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Link;
import io.ringstream.api.Preview;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Ringstream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Has the cluster read each batch without saving it, and keeps the first links to show. */
final class SendPreview implements BatchSink {
  private final Ringstream cluster;
  private final List<Link> sample = Collections.synchronizedList(new ArrayList<>());

  record Report(
      long links,
      Map<String, Long> skipped,
      List<String> problems,
      List<String> warnings,
      List<String> errors,
      List<Link> sample) {}

  SendPreview(Ringstream cluster) {
    this.cluster = cluster;
  }

  @Override
  public CompletableFuture<Receipt> send(byte[] body, BodyOptions options) {
    try {
      Preview preview = cluster.preview(body, options);
      preview.sample().stream().limit(Preview.MAX_SAMPLE - sample.size()).forEach(sample::add);
      return completedFuture(
          new Receipt(
              0, preview.links(), preview.skipped(), preview.problems(), preview.warnings()));
    } catch (Refusal refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  @Override
  public void flush() {
    // Each reply has come before send returns.
  }

  Report report(SendTotals.Report totals) {
    return new Report(
        totals.links(),
        totals.skipped(),
        totals.problems(),
        totals.warnings(),
        totals.errors(),
        List.copyOf(sample));
  }

  void draw(long links, Terminal terminal) {
    if (!sample.isEmpty()) {
      var rows = new ArrayList<>(List.of(List.of("SRC", "DST", "KIND", "TIME", "SENSOR", "TAGS")));
      sample.forEach(
          it ->
              rows.add(
                  List.of(
                      it.src(),
                      it.dst(),
                      it.kind(),
                      String.valueOf(it.time()),
                      String.valueOf(it.sensor()),
                      String.join(",", it.tags()))));
      terminal.table(rows);
    }
    terminal.print(
        "Would save %s%s. Nothing was saved."
            .formatted(
                Formatting.count(links, "link"),
                links > sample.size() ? ", of which these are the first " + sample.size() : ""));
  }
}
