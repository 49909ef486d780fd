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
import java.util.stream.IntStream;

/** The cuts of a flood's oldest weeks, whichever generator ordered them. */
record WeeklyCuts(Function<Request, Reply> cluster) {

  /**
   * Orders the cut, and prints when each of its steps began. It waits for the purge only while the
   * run goes on, since a lost node holds that up until it is removed.
   */
  void time(int weeks, BooleanSupplier runGoesOn, Trace trace) {
    long orderedNanos = System.nanoTime();
    Request order = Request.put(path(weeks), Map.of("drop", Sites.dropOldest(weeks)));
    Job cut = cluster.apply(order).as(Job.class);
    String shown = "";
    while (!Client.hasEnded(cut) || (!cut.purged() && runGoesOn.getAsBoolean())) {
      Await.sleep(Duration.ofSeconds(1));
      cut = cluster.apply(Request.get(path(weeks))).as(Job.class);
      if (Client.hasEnded(cut) && cut.state() != Job.State.DONE) {
        throw new IllegalStateException("The cut dropped nothing: " + cut);
      }
      String step = cut.purged() ? "PURGED, " + cut.dropped() : cut.state() + ", " + cut.step();
      if (!step.equals(shown)) {
        long seconds = Duration.ofNanos(System.nanoTime() - orderedNanos).toSeconds();
        System.out.printf("cut after %d s: %s%n", seconds, step);
        trace.step(step);
      }
      shown = step;
    }
  }

  List<FloodJudge.Cut> done() {
    return IntStream.rangeClosed(1, Sites.WEEKS_TO_CUT)
        .boxed()
        .<FloodJudge.Cut>mapMulti(
            (weeks, done) -> {
              Reply reply = cluster.apply(Request.get(path(weeks)));
              Job cut = reply.status() == 404 ? null : reply.as(Job.class);
              if (cut != null && cut.state() == Job.State.DONE) {
                done.accept(
                    new FloodJudge.Cut(weeks, cut.scope(), requireNonNull(cut.watermark())));
              }
            })
        .toList();
  }

  private static String path(int weeks) {
    return "/v1/cuts/flood-weeks-" + weeks;
  }
}
