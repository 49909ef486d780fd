package io.ringstream.cli.send;

import static java.util.stream.Collectors.joining;

import io.ringstream.cli.terminal.Formatting;
import java.util.Map;

/** What every command that sends says when it has read records and none of them gave a link. */
public final class NoLinks {
  public static final String UNREADABLE = "unreadable";

  private NoLinks() {}

  public static String explain(String source, Map<String, Long> skipped) {
    String reasons =
        skipped.entrySet().stream()
            .map(it -> it.getKey().replace('_', ' ') + ": " + Formatting.number(it.getValue()))
            .collect(joining(", "));
    return "No link has come from %s, because every record was skipped (%s). Check --format; docs/formats.md lists the records that give links."
        .formatted(source, reasons);
  }
}
