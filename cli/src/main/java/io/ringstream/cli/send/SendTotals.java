package io.ringstream.cli.send;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What became of all that was sent. Any thread may call it. */
final class SendTotals {
  private static final int PROBLEMS_SHOWN = 10;
  private static final String UNREADABLE = "unreadable";

  private final long startNanos = System.nanoTime();
  private final Map<String, Long> skipped = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();
  private final Set<String> warnings = new TreeSet<>();
  private final List<String> errors = new ArrayList<>();
  private long links;
  private long watermark;
  private int exitCode = Exit.OK;
  private @Nullable String holdUp;

  /**
   * @param problems the first few records that were skipped as unreadable
   * @param warnings what looks like a mistake in links that were saved
   * @param errors why sending stopped, and which lines are not saved; it is empty if all are
   */
  record Report(
      long links,
      long watermark,
      double seconds,
      Map<String, Long> skipped,
      List<String> problems,
      List<String> warnings,
      List<String> errors) {}

  synchronized void saved(Input input, Excerpt excerpt, Receipt receipt) {
    links += receipt.links();
    watermark = Math.max(watermark, receipt.watermark());
    holdUp = null;
    warnings.addAll(receipt.warnings());
    receipt.skipped().forEach((reason, count) -> skipped.merge(reason, count, Long::sum));
    for (Receipt.Problem problem : receipt.problems()) {
      addProblem(at(input, excerpt.lineInInput(problem.line())) + problem.detail());
    }
  }

  /** A node refuses a batch with nothing readable, but in a log that is only a bad stretch. */
  synchronized void unreadable(Input input, Excerpt excerpt, Refusal refusal) {
    skipped.merge(UNREADABLE, (long) excerpt.records(), Long::sum);
    addProblem(explain(input, excerpt, refusal));
  }

  /** Errors are as few as the batches under way, because the first one stops the sending. */
  synchronized void refused(Input input, Excerpt excerpt, Refusal refusal) {
    fail(explain(input, excerpt, refusal), Exit.after(refusal));
    errors.add(
        "Lines %d to %d of %s %s."
            .formatted(
                excerpt.firstLine(),
                excerpt.lastLine(),
                input.name(),
                refusal.isInDoubt() ? "may or may not be saved" : "were not saved"));
  }

  synchronized void fail(String sentence, int code) {
    if (!errors.contains(sentence)) {
      errors.add(sentence);
    }
    exitCode = Math.max(exitCode, code);
  }

  synchronized void retrying(Refusal refusal) {
    holdUp = refusal.code() == Code.BACKPRESSURE ? "slowed by the cluster" : refusal.detail();
  }

  synchronized boolean hasFailed() {
    return !errors.isEmpty();
  }

  synchronized int exitCode() {
    boolean nothingReadable = links == 0 && skipped.keySet().equals(Set.of(UNREADABLE));
    return Math.max(exitCode, nothingReadable ? Exit.INVALID : Exit.OK);
  }

  synchronized String progress() {
    return "%s saved, %s/s%s"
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
        List.copyOf(errors));
  }

  private void addProblem(String problem) {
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
