package io.ringstream.cli.send;

import io.ringstream.ingest.format.BodyFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the inputs that gave no link, which one run's totals would hide. {@link SendTotals} guards
 * it with its lock.
 */
final class InputResults {
  static final String OPTION = "--allow-no-links";

  private final Map<Input, Result> results = new LinkedHashMap<>();
  private final boolean allowsNoLinks;
  private boolean hasLeftOutFiles;
  private boolean hasAnyLink;

  private static final class Result {
    final Map<String, Long> skipped = new TreeMap<>();
    long links;
    boolean isZeek;

    boolean isNothingReadable() {
      return skipped.size() == 1 && skipped.containsKey(NoLinks.UNREADABLE);
    }

    String explain(Input input) {
      String advice = isNothingReadable() ? "" : " If you expect this, add " + OPTION + ".";
      return NoLinks.explain(input.name(), skipped) + advice;
    }
  }

  InputResults(boolean allowsNoLinks) {
    this.allowsNoLinks = allowsNoLinks;
  }

  void recognised(Input input, BodyFormat format) {
    resultOf(input).isZeek = format == BodyFormat.ZEEK;
  }

  void leftOutAFile() {
    hasLeftOutFiles = true;
  }

  void add(Input input, long links, Map<String, Long> skipped) {
    Result result = resultOf(input);
    result.links += links;
    hasAnyLink |= links > 0;
    skipped.forEach((reason, count) -> result.skipped.merge(reason, count, Long::sum));
  }

  /** One message for each input that should have given a link and did not. */
  List<String> failures() {
    if (results.isEmpty() && hasLeftOutFiles && !allowsNoLinks) {
      return List.of("Nothing was sent, because every file with any content was left out.");
    }
    return results.entrySet().stream()
        .filter(it -> hasFailed(it.getKey(), it.getValue()))
        .map(it -> it.getValue().explain(it.getKey()))
        .toList();
  }

  private boolean hasFailed(Input input, Result result) {
    if (result.links > 0 || result.skipped.isEmpty()) {
      return false;
    }
    // Zeek writes each kind of record to a file of its own, so many of its files never give links.
    boolean isOneOfZeeksLogs = result.isZeek && (!input.named() || hasAnyLink);
    return result.isNothingReadable() || !(allowsNoLinks || isOneOfZeeksLogs);
  }

  private Result resultOf(Input input) {
    return results.computeIfAbsent(input, _ -> new Result());
  }
}
