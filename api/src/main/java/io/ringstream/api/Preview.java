package io.ringstream.api;

import java.util.List;
import java.util.Map;

/**
 * What a body would give if it were saved. The counts are those of a {@link Receipt}.
 *
 * @param sample the first links
 */
public record Preview(
    long links,
    Map<String, Long> skipped,
    List<Receipt.Problem> problems,
    List<String> warnings,
    List<Link> sample) {
  public static final int MAX_SAMPLE = 100;
}
