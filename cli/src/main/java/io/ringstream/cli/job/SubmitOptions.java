package io.ringstream.cli.job;

import io.ringstream.api.Job;
import io.ringstream.cli.terminal.Formatting;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for placing any order. */
final class SubmitOptions {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "A name for it; ordering it again then changes nothing. Default: from the time.")
  private @Nullable String id;

  @Option(names = "--no-wait", description = "Return once it is ordered, not once it is done.")
  boolean noWait;

  Optional<String> chosenId() {
    return Optional.ofNullable(id);
  }

  String id(Job.Kind kind) {
    if (id != null) {
      return id;
    }
    String time =
        ZonedDateTime.now(ZoneOffset.UTC).format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss"));
    return "%s-%s-%04x"
        .formatted(Formatting.word(kind), time, ThreadLocalRandom.current().nextInt(1 << 16));
  }
}
