package io.ringstream.harness.flood;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Job;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The cuts of a flood, whichever generator ordered them. */
record FloodCuts(Function<Request, Reply> cluster) {
  private record Listing(List<Job> cuts) {}

  /**
   * Orders the cut, and prints when each of its steps began. It waits for the purge only while the
   * run goes on, since a lost node holds that up until it is removed.
   */
  void time(Drop drop, BooleanSupplier runGoesOn, BooleanSupplier mayWait, Trace trace) {
    long orderedNanos = System.nanoTime();
    String path = "/v1/cuts/" + drop.id();
    trace.step(drop.id(), "ORDERED");
    Job cut = cluster.apply(Request.put(path, Map.of("drop", drop.predicate()))).as(Job.class);
    String shown = "";
    do {
      Await.sleep(Duration.ofSeconds(1));
      cut = cluster.apply(Request.get(path)).as(Job.class);
      if (Client.hasEnded(cut) && cut.state() != Job.State.DONE) {
        throw new IllegalStateException("The cut dropped nothing: " + cut);
      }
      String step = stepOf(cut);
      if (!step.equals(shown)) {
        long seconds = Duration.ofNanos(System.nanoTime() - orderedNanos).toSeconds();
        System.out.printf("%s after %d s: %s%n", drop.id(), seconds, step);
        trace.step(drop.id(), step);
      }
      shown = step;
    } while (!cut.purged()
        && (runGoesOn.getAsBoolean() || (!Client.hasEnded(cut) && mayWait.getAsBoolean())));
  }

  List<FloodJudge.Cut> done() {
    return cluster.apply(Request.get("/v1/cuts")).as(Listing.class).cuts().stream()
        .filter(cut -> cut.state() == Job.State.DONE)
        .flatMap(
            cut ->
                Drop.all()
                    .filter(drop -> drop.id().equals(cut.id()))
                    .map(
                        drop ->
                            new FloodJudge.Cut(drop, cut.scope(), requireNonNull(cut.watermark()))))
        .toList();
  }

  private static String stepOf(Job cut) {
    if (cut.state() == Job.State.DONE) {
      return (cut.purged() ? "PURGED, " : "DONE, ") + cut.dropped() + " links";
    }
    return cut.step() == null ? cut.state().name() : cut.step();
  }
}
