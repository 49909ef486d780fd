package io.ringstream.cli.query;

import io.ringstream.client.ExportFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Writes a question's rows as a file, in place of text for people. */
final class FormatOption {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "Export as csv, ndjson or graphml: every row, unless --limit is given.")
  @Nullable ExportFormat format;

  /** The limit that was given; or else, for an export, the highest. */
  int limit(@Nullable Integer given, int byDefault, int highest) {
    if (given != null) {
      return given;
    }
    return format == null ? byDefault : highest;
  }
}
