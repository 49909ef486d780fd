package io.ringstream.cli.kafka;

import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.send.NoLinks;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What this process has delivered, and what holds it up. Any thread may call it. */
final class Totals {
  private static final long COMPLAINT_EVERY_NANOS = Duration.ofSeconds(30).toNanos();

  private final Terminal terminal;
  private final Map<String, Long> skipped = new TreeMap<>();
  private final Set<String> warned = new HashSet<>();
  private long messages;
  private long deadLetters;
  private long links;
  private long gaps;
  private boolean hasWarnedOfNoLinks;
  private long nextComplaintNanos = System.nanoTime();

  /** A batch that was under way when its partition moved may be in the reports of both owners. */
  record Report(long messages, long links, long deadLetters, Map<String, Long> skipped, long gaps) {
    String sentence() {
      return "Read %s: %s saved, %s%s%s."
          .formatted(
              Formatting.count(messages, "message"),
              Formatting.count(links, "link"),
              Formatting.count(deadLetters, "dead letter"),
              countIfAny(skipped.values().stream().reduce(0L, Long::sum), "skipped record"),
              countIfAny(gaps, "gap"));
    }

    private static String countIfAny(long count, String noun) {
      return count == 0 ? "" : ", " + Formatting.count(count, noun);
    }
  }

  Totals(Terminal terminal) {
    this.terminal = terminal;
  }

  synchronized void saved(Receipt receipt) {
    links += receipt.links();
    receipt.warnings().stream().filter(warned::add).forEach(terminal::note);
    receipt.skipped().forEach((reason, count) -> skipped.merge(reason, count, Long::sum));
  }

  synchronized void delivered(int messageCount, int deadLetterCount) {
    messages += messageCount;
    deadLetters += deadLetterCount;
    if (!hasWarnedOfNoLinks && lackOfLinks().isPresent()) {
      hasWarnedOfNoLinks = true;
      terminal.note("WARNING: " + lackOfLinks().get());
    }
    terminal.progress(report().sentence());
  }

  /** What to tell the user, if every message was skipped or became a dead letter. */
  synchronized Optional<String> lackOfLinks() {
    if (links > 0) {
      return Optional.empty();
    }
    var reasons = new TreeMap<>(skipped);
    if (deadLetters > 0) {
      reasons.merge(NoLinks.UNREADABLE, deadLetters, Long::sum);
    }
    return reasons.isEmpty() ? Optional.empty() : Optional.of(NoLinks.explain("Kafka", reasons));
  }

  /** Messages may be lost, through no fault of this process. */
  synchronized void gap(String sentence) {
    gaps++;
    terminal.note("WARNING: " + sentence);
  }

  synchronized void heldUp(Refusal refusal) {
    if (System.nanoTime() - nextComplaintNanos >= 0) {
      nextComplaintNanos = System.nanoTime() + COMPLAINT_EVERY_NANOS;
      terminal.note("Waiting for the cluster: " + refusal.detail());
    }
  }

  synchronized Report report() {
    return new Report(messages, links, deadLetters, new TreeMap<>(skipped), gaps);
  }
}
