package io.ringstream.harness.history;

import io.ringstream.harness.workload.Rule;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The whole record of a run that began on an empty cluster. */
public record History(
    List<Sending> sendings,
    List<Asking> askings,
    List<Ordering> orderings,
    List<Probe> probes,
    List<HoldChange> holdChanges,
    Alerting alerting) {

  /** A run without holds or watches. */
  public History(
      List<Sending> sendings, List<Asking> askings, List<Ordering> orderings, List<Probe> probes) {
    this(sendings, askings, orderings, probes, List.of(), Alerting.NONE);
  }

  /**
   * One batch, sent until it got a final reply.
   *
   * @param dueNanos when the schedule wanted it sent, which may be long before it was
   * @param repeat it was sent again on purpose, and must not count again
   */
  public record Sending(
      int batch, long sequence, long dueNanos, boolean repeat, List<Exchange> exchanges) {}

  /** One question. For members, each success after the first is the next page. */
  public record Asking(Question question, List<Exchange> exchanges) {}

  /** One request about a job, and its tries. */
  public record Ordering(Instruction instruction, Verb verb, List<Exchange> exchanges) {}

  /** The setting of a hold, or its lifting if {@code keep} is null. */
  public record HoldChange(String id, @Nullable Rule keep, List<Exchange> exchanges) {}

  public enum Verb {
    PLACE,
    LOOK
  }

  /**
   * From when a batch was due to a fresh answer about it, or to the end of the run if none came.
   */
  public record Probe(long dueNanos, long answeredNanos) {}

  /** With the batches that other generators sent. */
  public History plus(Stream<Sending> others) {
    List<Sending> all = Stream.concat(sendings.stream(), others).toList();
    return new History(all, askings, orderings, probes, holdChanges, alerting);
  }

  public Stream<Exchange> exchanges() {
    return Stream.of(
            sendings.stream().map(Sending::exchanges),
            askings.stream().map(Asking::exchanges),
            orderings.stream().map(Ordering::exchanges))
        .flatMap(lists -> lists.flatMap(List::stream));
  }
}
