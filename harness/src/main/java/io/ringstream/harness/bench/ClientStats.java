package io.ringstream.harness.bench;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.History.Ordering;
import io.ringstream.harness.history.History.Probe;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.http.Reply;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What clients went through between two moments of a history. */
public final class ClientStats {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** The median wait wanders by less than this in a cluster that keeps up. */
  private static final long BACKLOG_TOLERANCE_MILLIS = 500;

  private final long fromNanos;
  private final long toNanos;
  private final List<Probe> probes;
  private final List<Sending> acknowledged;
  private final List<Exchange> posts;
  private final List<Exchange> questions;

  private ClientStats(
      long fromNanos,
      long toNanos,
      List<Probe> probes,
      List<Sending> acknowledged,
      List<Exchange> posts,
      List<Exchange> questions) {
    this.fromNanos = fromNanos;
    this.toNanos = toNanos;
    this.probes = probes;
    this.acknowledged = acknowledged;
    this.posts = posts;
    this.questions = questions;
  }

  public static ClientStats of(History history, long fromNanos, long toNanos) {
    Stream<Sending> acknowledged =
        history.sendings().stream()
            .filter(sending -> !sending.repeat() && sending.exchanges().getLast().succeeded());
    Stream<Exchange> posts = history.sendings().stream().flatMap(s -> s.exchanges().stream());
    Stream<Exchange> questions = history.askings().stream().flatMap(a -> a.exchanges().stream());
    return new ClientStats(
            fromNanos,
            toNanos,
            sorted(history.probes().stream(), Probe::dueNanos),
            sorted(acknowledged, ClientStats::ackNanos),
            sorted(posts, Exchange::receivedNanos),
            sorted(questions, Exchange::receivedNanos))
        .during(fromNanos, toNanos);
  }

  /** From each job to the first sight of it done, in the order given. */
  public static List<Long> jobMillis(History history) {
    var byPlacing = new TreeMap<Long, Long>();
    for (Ordering placing : history.orderings()) {
      long sent = placing.exchanges().getFirst().sentNanos();
      if (placing.verb() == History.Verb.PLACE) {
        history.orderings().stream()
            .filter(look -> look.instruction().equals(placing.instruction()))
            .map(look -> look.exchanges().getLast())
            .filter(look -> look.reply().json().path("state").asText().equals("done"))
            .mapToLong(Exchange::receivedNanos)
            .min()
            .ifPresent(done -> byPlacing.put(sent, (done - sent) / NANOS_PER_MILLI));
      }
    }
    return List.copyOf(byPlacing.values());
  }

  public ClientStats during(long from, long to) {
    return new ClientStats(
        from,
        to,
        slice(probes, Probe::dueNanos, from, to),
        slice(acknowledged, ClientStats::ackNanos, from, to),
        slice(posts, Exchange::receivedNanos, from, to),
        slice(questions, Exchange::receivedNanos, from, to));
  }

  /** From that moment on, with the batches that were then still waiting for their answer. */
  public ClientStats after(long from) {
    ClientStats rest = during(from, toNanos);
    List<Probe> waiting = probes.stream().filter(p -> p.answeredNanos() - from >= 0).toList();
    return new ClientStats(from, toNanos, waiting, rest.acknowledged, rest.posts, rest.questions);
  }

  public ClientStats second(int second) {
    long from = fromNanos + second * NANOS_PER_SECOND;
    return during(from, from + NANOS_PER_SECOND);
  }

  public long batchesAcknowledged() {
    return acknowledged.size();
  }

  /**
   * For the batches that were due in this time, whenever the answer came. -1 if there were none.
   */
  public long sendToAnswerMillis(double quantile) {
    return millis(probes.stream().mapToLong(p -> p.answeredNanos() - p.dueNanos()), quantile);
  }

  public long sendToAckMillis(double quantile) {
    return millis(acknowledged.stream().mapToLong(s -> ackNanos(s) - s.dueNanos()), quantile);
  }

  /** The longest that any one batch took from its first try to its acknowledgement. */
  public long longestBatchWaitMillis() {
    return millis(acknowledged.stream().mapToLong(ClientStats::waitNanos), 1);
  }

  /** The same, but for the batches that were sent to that node, which wait for their client. */
  public long longestBatchWaitElsewhereMillis(int node) {
    return millis(
        acknowledged.stream()
            .filter(sending -> sending.exchanges().stream().noneMatch(it -> it.node() == node))
            .mapToLong(ClientStats::waitNanos),
        1);
  }

  /**
   * The longest that any producer waited for the acknowledgement of a batch that it first sent in
   * this time. One that was already under way proves nothing, since it may have been saved before.
   */
  public long longestProducerWaitMillis(IntUnaryOperator producerOfBatch) {
    Map<Integer, List<Sending>> byProducer =
        acknowledged.stream()
            .collect(Collectors.groupingBy(sending -> producerOfBatch.applyAsInt(sending.batch())));
    return millis(byProducer.values().stream().mapToLong(this::producerWaitNanos), 1);
  }

  /** What the batch with the longest wait was told at each try, and after how many milliseconds. */
  public List<String> triesOfSlowestBatch() {
    return acknowledged.stream().max(Comparator.comparingLong(ClientStats::waitNanos)).stream()
        .flatMap(sending -> sending.exchanges().stream())
        .map(
            exchange ->
                "node %d, %d ms: %d %s"
                    .formatted(
                        exchange.node(),
                        nanosTaken(exchange) / NANOS_PER_MILLI,
                        exchange.reply().status(),
                        exchange.reply().json().path("detail").asText())
                    .strip())
        .toList();
  }

  public long questionMillis(double quantile) {
    return millis(questions.stream().mapToLong(ClientStats::nanosTaken), quantile);
  }

  /** How long after that moment the last batch was acknowledged, or 0 if it was before. */
  public long lastAckMillisAfter(long nanos) {
    return acknowledged.isEmpty()
        ? 0
        : Math.max(0, ackNanos(acknowledged.getLast()) - nanos) / NANOS_PER_MILLI;
  }

  public long longestWithoutAckMillis() {
    return longestGapMillis(acknowledged.stream().mapToLong(ClientStats::ackNanos));
  }

  public long longestWithoutFreshAnswerMillis() {
    return longestGapMillis(
        questions.stream()
            .filter(question -> question.succeeded() && !isStale(question.reply()))
            .mapToLong(Exchange::receivedNanos));
  }

  public long freshAnswers() {
    return count(questions, reply -> reply.isSuccess() && !isStale(reply));
  }

  /** Whether the usual wait was clearly longer in the last fifth than in the first. */
  public boolean backlogGrew() {
    long fifth = (toNanos - fromNanos) / 5;
    long early = during(fromNanos, fromNanos + fifth).sendToAnswerMillis(0.5);
    long late = during(toNanos - fifth, toNanos).sendToAnswerMillis(0.5);
    return late < 0 || late > early + BACKLOG_TOLERANCE_MILLIS;
  }

  /** Requests that went otherwise than hoped, by kind. */
  public Map<String, Long> setbacks() {
    var counts = new TreeMap<String, Long>();
    counts.put("batches_throttled", count(posts, reply -> reply.status() == 429));
    counts.put("batches_in_doubt", count(posts, r -> r.invitesRetry() && r.status() != 429));
    counts.put("questions_refused", count(questions, Reply::invitesRetry));
    counts.put("answers_stale", count(questions, ClientStats::isStale));
    counts.put(
        "replies_over_5_s",
        Stream.concat(posts.stream(), questions.stream())
            .filter(exchange -> nanosTaken(exchange) > 5 * NANOS_PER_SECOND)
            .count());
    return counts;
  }

  /** Time in which it had no batch under way is no wait. */
  private long producerWaitNanos(List<Sending> itsBatches) {
    long endNanos =
        itsBatches.stream()
            .filter(sending -> firstTryNanos(sending) >= fromNanos)
            .mapToLong(ClientStats::ackNanos)
            .min()
            .orElse(toNanos);
    long waited = 0;
    long countedUntil = fromNanos;
    for (Sending sending : sorted(itsBatches.stream(), ClientStats::firstTryNanos)) {
      long until = Math.min(ackNanos(sending), endNanos);
      waited += Math.max(0, until - Math.max(countedUntil, firstTryNanos(sending)));
      countedUntil = Math.max(countedUntil, until);
    }
    return waited;
  }

  private long longestGapMillis(LongStream moments) {
    long longest = 0;
    long previous = fromNanos;
    for (long moment : LongStream.concat(moments, LongStream.of(toNanos)).toArray()) {
      longest = Math.max(longest, moment - previous);
      previous = moment;
    }
    return longest / NANOS_PER_MILLI;
  }

  private static long millis(LongStream nanos, double quantile) {
    long[] all = nanos.toArray();
    Arrays.sort(all);
    return all.length == 0 ? -1 : all[(int) Math.ceil(quantile * all.length) - 1] / NANOS_PER_MILLI;
  }

  private static long count(List<Exchange> exchanges, Predicate<Reply> which) {
    return exchanges.stream().map(Exchange::reply).filter(which).count();
  }

  private static boolean isStale(Reply reply) {
    return reply.json().path("stale").asBoolean();
  }

  private static long nanosTaken(Exchange exchange) {
    return exchange.receivedNanos() - exchange.sentNanos();
  }

  private static long waitNanos(Sending sending) {
    return ackNanos(sending) - firstTryNanos(sending);
  }

  private static long firstTryNanos(Sending sending) {
    return sending.exchanges().getFirst().sentNanos();
  }

  private static long ackNanos(Sending sending) {
    return sending.exchanges().getLast().receivedNanos();
  }

  private static <T> List<T> sorted(Stream<T> events, ToLongFunction<T> moment) {
    return events.sorted(Comparator.comparingLong(moment)).toList();
  }

  private static <T> List<T> slice(List<T> sorted, ToLongFunction<T> moment, long from, long to) {
    return sorted.subList(firstFrom(sorted, moment, from), firstFrom(sorted, moment, to));
  }

  private static <T> int firstFrom(List<T> sorted, ToLongFunction<T> moment, long nanos) {
    int low = 0;
    int high = sorted.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (moment.applyAsLong(sorted.get(middle)) < nanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
