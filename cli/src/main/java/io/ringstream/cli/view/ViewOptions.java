package io.ringstream.cli.view;

import static io.ringstream.cli.job.LinkSelection.celDuration;
import static io.ringstream.cli.job.LinkSelection.quote;

import io.ringstream.api.PredicateText;
import io.ringstream.cli.job.LinkSelection;
import io.ringstream.cli.terminal.Failure;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which links a new view has. A link must meet every option that is given. */
final class ViewOptions {
  private static final int MAX_HUBS = 100;
  private static final int REFRESHES_PER_WINDOW = 24;
  private static final long MIN_USUAL_REFRESH_SECONDS = 60;

  @Option(
      names = "--where",
      paramLabel = "CEL",
      description = "Links that match this expression, such as 'kind == \"logon\"'.")
  private @Nullable String where;

  @Option(
      names = "--last",
      paramLabel = "TIME",
      description = "Links whose time is at most this long before now, or before --until.")
  private @Nullable Duration last;

  @Option(
      names = "--until",
      paramLabel = "T",
      description =
          "Links whose time is before T, such as 2026-03-01T14:30Z."
              + " A date alone includes that whole day, in UTC.")
  private @Nullable String until;

  @Option(
      names = "--without-hubs",
      paramLabel = "N",
      description =
          "Leave out the N entities that now have most neighbours by those links. Up to 100.")
  private int hubs;

  @Option(
      names = "--refresh",
      paramLabel = "TIME",
      description =
          "Build it again this often, so that old links leave it."
              + " Default: a 24th of --last, and at least 1m.")
  private @Nullable Duration refresh;

  void check() {
    if (where == null && last == null && until == null && hubs == 0) {
      throw new Failure("Say which links: give --where, --last, --until or --without-hubs.");
    }
    if (hubs < 0 || hubs > MAX_HUBS) {
      throw new Failure("--without-hubs takes a number from 0 to " + MAX_HUBS + ".");
    }
    if (refresh != null && refresh.toSeconds() < 1) {
      throw new Failure("--refresh must be at least 1s.");
    }
    if (!PredicateText.usesNow(predicate(List.of())) && refresh != null) {
      throw new Failure(
          "This view does not depend on the present time, and new links join it anyway: leave out --refresh.");
    }
  }

  int hubs() {
    return hubs;
  }

  String predicate(List<String> leftOut) {
    var terms = new ArrayList<String>();
    String end = until == null ? "now" : "timestamp(" + quote(endOf(until).toString()) + ")";
    if (last != null) {
      terms.add("time >= " + end + " - duration(" + quote(celDuration(last)) + ")");
    }
    if (until != null) {
      terms.add("time < " + end);
    }
    if (!leftOut.isEmpty()) {
      terms.add("!" + LinkSelection.touching(leftOut));
    }
    if (where != null) {
      terms.addFirst(terms.isEmpty() ? where : "(" + where + ")");
    }
    return terms.isEmpty() ? "true" : String.join(" && ", terms);
  }

  @Nullable Long refreshSeconds() {
    if (refresh != null) {
      return refresh.toSeconds();
    }
    return last == null || until != null
        ? null
        : Math.max(MIN_USUAL_REFRESH_SECONDS, last.toSeconds() / REFRESHES_PER_WINDOW);
  }

  private static Instant endOf(String text) {
    try {
      return text.contains(":")
          ? OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()
          : LocalDate.parse(text).plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant();
    } catch (DateTimeParseException unreadable) {
      throw new Failure(
          "--until needs a date, or a time with its zone: write 2026-03-01, 2026-03-01T14:30Z or 2026-03-01T15:30+01:00.");
    }
  }
}
