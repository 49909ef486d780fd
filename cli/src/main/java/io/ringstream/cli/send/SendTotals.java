package io.ringstream.cli.send;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.ingest.format.BodyFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What became of all that was sent. Any thread may call it. */
final class SendTotals {
  private static final int PROBLEMS_SHOWN = 10;
  private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(30);

  private final Consumer<String> notes;
  private final boolean endless;
  private final InputResults inputs;
  private final long startNanos = System.nanoTime();
  private final Map<String, Long> skipped = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();
  private final Set<String> warnings = new TreeSet<>();
  private final List<String> errors = new ArrayList<>();
  private final List<Sent> underWay = new ArrayList<>();
  private final List<Unsaved> unsaved = new ArrayList<>();
  private final Set<Input> withSharedLines = new HashSet<>();
  private @Nullable Sent lastSent;
  private long complainedNanos = startNanos;
  private boolean hasWarnedOfNoLinks;
  private long links;
  private long watermark;
  private int exitCode = Exit.OK;
  private @Nullable String holdUp;

  /**
   * @param problems the first few records that were skipped as unreadable
   * @param warnings what looks like a mistake in links that were saved
   * @param errors which inputs gave no link, why sending stopped, and which lines are not saved
   */
  record Report(
      long links,
      long watermark,
      double seconds,
      Map<String, Long> skipped,
      List<String> problems,
      List<String> warnings,
      List<String> errors) {}

  /** Where in its input an excerpt lies. */
  private record Sent(
      Input input, long firstLine, long lastLine, long firstRecord, long lastRecord) {
    static Sent of(Input input, Excerpt excerpt) {
      long last = excerpt.end().records();
      return new Sent(
          input, excerpt.firstLine(), excerpt.lastLine(), last - excerpt.records() + 1, last);
    }
  }

  private record Unsaved(Sent sent, boolean isInDoubt) {}

  /**
   * @param notes takes what cannot wait for the report
   * @param endless whether the report may never come, so that problems cannot wait either
   * @param allowsNoLinks whether an input may have readable records and give no link
   */
  SendTotals(Consumer<String> notes, boolean endless, boolean allowsNoLinks) {
    this.notes = notes;
    this.endless = endless;
    this.inputs = new InputResults(allowsNoLinks);
  }

  SendTotals(Consumer<String> notes, boolean endless) {
    this(notes, endless, false);
  }

  /** Other refusals with this code may be of batches that have readable records too. */
  static boolean isAllUnreadable(Refusal refusal) {
    return refusal.code() == Code.INVALID_LINK
        && refusal.detail().startsWith("No record is readable.");
  }

  synchronized void recognised(Input input, BodyFormat format) {
    inputs.recognised(input, format);
  }

  synchronized void leftOut(Input input, String advice) {
    inputs.leftOutAFile();
    notes.accept("Left out " + input.name() + ": " + advice);
  }

  /** Notes that the excerpt is about to be sent, unless sending has stopped. */
  synchronized boolean mayLeave(Input input, Excerpt excerpt) {
    if (hasFailed()) {
      return false;
    }
    lastSent = Sent.of(input, excerpt);
    underWay.add(lastSent);
    if (excerpt.end().sharesLines()) {
      withSharedLines.add(input);
    }
    return true;
  }

  /** Waits until no excerpt is under way, or the time is up. */
  synchronized void awaitReplies(Duration limit) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    while (!underWay.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
      NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  /** Waits until sending has stopped, or the time is up. */
  synchronized void awaitFailure(Duration limit) {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    try {
      while (!hasFailed() && deadlineNanos - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  /** Something may be lost or doubled, through no fault of this command. */
  synchronized void warn(String sentence) {
    notes.accept("WARNING: " + sentence);
    if (warnings.size() < PROBLEMS_SHOWN) {
      warnings.add(sentence);
    }
  }

  synchronized void saved(Input input, Excerpt excerpt, Receipt receipt) {
    end(input, excerpt);
    watermark = Math.max(watermark, receipt.watermark());
    holdUp = null;
    complainedNanos = System.nanoTime();
    for (String warning : receipt.warnings()) {
      if (warnings.add(warning) && endless) {
        notes.accept(warning);
      }
    }
    count(input, receipt.links(), receipt.skipped());
    for (Receipt.Problem problem : receipt.problems()) {
      addProblem(at(input, excerpt.lineInInput(problem.line())) + problem.detail());
    }
  }

  /** A node refuses a batch with nothing readable, but in a log that is only a bad stretch. */
  synchronized void unreadable(Input input, Excerpt excerpt, Refusal refusal) {
    end(input, excerpt);
    count(input, 0, Map.of(NoLinks.UNREADABLE, (long) excerpt.records()));
    addProblem(explain(input, excerpt, refusal));
  }

  /** Errors are as few as the batches under way, because the first one stops the sending. */
  synchronized void refused(Input input, Excerpt excerpt, Refusal refusal) {
    fail(explain(input, excerpt, refusal), Exit.after(refusal));
    unsaved.add(new Unsaved(end(input, excerpt), refusal.isInDoubt()));
  }

  synchronized void fail(String sentence, int code) {
    if (!errors.contains(sentence)) {
      errors.add(sentence);
    }
    exitCode = Math.max(exitCode, code);
    notifyAll();
  }

  synchronized void retrying(Refusal refusal) {
    holdUp = refusal.code() == Code.BACKPRESSURE ? "slowed by the cluster" : refusal.detail();
    if (System.nanoTime() - complainedNanos >= COMPLAIN_EVERY.toNanos()) {
      complainedNanos = System.nanoTime();
      notes.accept("Waiting for the cluster: " + refusal.detail());
    }
  }

  synchronized boolean hasFailed() {
    return !errors.isEmpty();
  }

  synchronized int exitCode() {
    return inputsWithoutLinks().isEmpty() ? exitCode : Exit.INVALID;
  }

  synchronized String progress() {
    return "%s, %s/s%s"
        .formatted(
            Formatting.count(links, "link"),
            Formatting.number(Math.round(links / seconds())),
            holdUp == null ? "" : "; " + holdUp);
  }

  synchronized Report report() {
    return new Report(
        links,
        watermark,
        Math.round(1000 * seconds()) / 1000.0,
        new TreeMap<>(skipped),
        List.copyOf(problems),
        List.copyOf(warnings),
        errorsAndUnsavedLines());
  }

  private void count(Input input, long newLinks, Map<String, Long> newlySkipped) {
    links += newLinks;
    newlySkipped.forEach((reason, count) -> skipped.merge(reason, count, Long::sum));
    inputs.add(input, newLinks, newlySkipped);
    if (endless && links == 0 && !skipped.isEmpty() && !hasWarnedOfNoLinks) {
      hasWarnedOfNoLinks = true;
      inputs.failures().forEach(sentence -> notes.accept("WARNING: " + sentence));
    }
  }

  /** An input cannot be judged if sending stopped before its end. */
  private List<String> inputsWithoutLinks() {
    return hasFailed() ? List.of() : inputs.failures();
  }

  private List<String> errorsAndUnsavedLines() {
    var all = new ArrayList<>(inputsWithoutLinks());
    if (!all.isEmpty() && links > 0) {
      all.add("The links of the other inputs are saved, so do not send those again.");
    }
    all.addAll(errors);
    Stream.concat(unsaved.stream(), underWay.stream().map(sent -> new Unsaved(sent, true)))
        .sorted(
            Comparator.comparing((Unsaved it) -> it.sent().input().path())
                .thenComparingLong(it -> it.sent().firstRecord()))
        .forEach(
            it ->
                all.add(
                    range(it.sent())
                        + (it.isInDoubt() ? " may or may not be saved." : " were not saved.")));
    if (hasFailed() && lastSent != null) {
      String last =
          withSharedLines.contains(lastSent.input())
              ? "record " + lastSent.lastRecord()
              : "line " + lastSent.lastLine();
      all.add("Nothing after " + last + " of " + lastSent.input().name() + " was sent.");
    }
    return all;
  }

  /** Lines would mislead if the first or the last of them has records that were saved. */
  private String range(Sent sent) {
    return withSharedLines.contains(sent.input())
        ? "Records %d to %d of %s, on its lines %d to %d,"
            .formatted(
                sent.firstRecord(),
                sent.lastRecord(),
                sent.input().name(),
                sent.firstLine(),
                sent.lastLine())
        : "Lines %d to %d of %s".formatted(sent.firstLine(), sent.lastLine(), sent.input().name());
  }

  private Sent end(Input input, Excerpt excerpt) {
    Sent sent = Sent.of(input, excerpt);
    underWay.remove(sent);
    notifyAll();
    return sent;
  }

  private void addProblem(String problem) {
    if (endless) {
      notes.accept("Skipped " + problem);
    }
    if (problems.size() < PROBLEMS_SHOWN) {
      problems.add(problem);
    }
  }

  private double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** The node counts lines within its batch, which would mislead, so its count is taken out. */
  private static String explain(Input input, Excerpt excerpt, Refusal refusal) {
    return refusal.where().get("line") instanceof Integer line
        ? at(input, excerpt.lineInInput(line))
            + refusal.detail().replaceFirst(".*?[Ll]ine \\d+: ", "")
        : refusal.detail();
  }

  private static String at(Input input, long line) {
    return input.name() + ":" + line + ": ";
  }
}
