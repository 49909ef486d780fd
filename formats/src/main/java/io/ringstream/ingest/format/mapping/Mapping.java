package io.ringstream.ingest.format.mapping;

import io.ringstream.ingest.format.field.OptionalLinkKind;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.logs.LogSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled mapping. docs/mappings.md describes its parts.
 *
 * @param recordKeys the keys under which an outer object may list the records
 * @param columns those of rows of words that follow no header
 * @param patternBytes about how much memory its patterns hold
 * @param computer the host to which accounts such as root belong, or the empty string
 * @param sid the Windows SID of the account of a record, or the empty string
 * @param times null if links get the time of their arrival
 */
public record Mapping(
    Input input,
    List<String> recordKeys,
    List<String> columns,
    LogSchema schema,
    int variableCount,
    int patternBytes,
    Expression<Boolean> require,
    @Nullable Expression<List<String>> times,
    Expression<String> sensor,
    Expression<String> computer,
    Expression<String> sid,
    List<Rule> rules) {
  public static final int MAX_BYTES = 32 << 10;

  public enum Input {
    JSON,
    WORDS,
    CEF
  }

  /** {@code skip} is the reason to give if the rule applies and gives no link. */
  public record Rule(
      Expression<Boolean> when,
      Expression<Boolean> failed,
      Expression<Boolean> blocked,
      SkipReason skip,
      List<LinkRule> links) {}

  public record LinkRule(
      Expression<Boolean> when,
      @Nullable OptionalLinkKind extra,
      Expression<List<String>> src,
      Expression<List<String>> dst,
      Expression<String> kind,
      Expression<List<String>> tags) {}

  /** Throws a refusal that says which part of the YAML or JSON is at fault. */
  public static Mapping compile(String text) {
    return MappingCompiler.compile(text);
  }

  /** With {@code readsEndpoints}, an address may be in brackets or have its port. */
  public Scope newScope(boolean readsEndpoints) {
    return new Scope(schema.newValues(), variableCount, readsEndpoints);
  }
}
