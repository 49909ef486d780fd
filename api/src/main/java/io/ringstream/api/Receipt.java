package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The acknowledgement of a batch.
 *
 * @param skipped how many records gave no link, by reason
 * @param problems the first few records that could not be read
 * @param warnings what looks like a mistake in links that were saved all the same
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Receipt(
    long watermark,
    long links,
    Map<String, Long> skipped,
    List<Problem> problems,
    List<String> warnings) {

  /** Why the record that begins on a line, counted from 1, could not be read. */
  public record Problem(int line, String detail) {}

  /** A reply leaves out what is empty. */
  public Receipt {
    skipped = Objects.requireNonNullElse(skipped, Map.of());
    problems = Objects.requireNonNullElse(problems, List.of());
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  public Receipt(long watermark, long links, Map<String, Long> skipped, List<Problem> problems) {
    this(watermark, links, skipped, problems, List.of());
  }
}
