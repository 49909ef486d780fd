package io.ringstream.gateway.request;

import com.google.common.base.Ascii;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.LinkFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parameters of a request. Only {@code &} separates them. */
public final class QueryParameters {
  /** No more is quoted in a refusal, or kept for a route that takes no parameters. */
  private static final int MAX_STRAY_CHARS = 128;

  private final Map<String, List<String>> values = new HashMap<>();

  /** Refuses unknown names: a misspelt {@code min_watermark} must not quietly weaken an answer. */
  QueryParameters(@Nullable String escaped, List<String> known) {
    if (escaped == null) {
      return;
    }
    if (known.isEmpty() && escaped.length() > MAX_STRAY_CHARS) {
      throw StrictDecoding.invalid("query", "must be empty on this route");
    }
    for (String pair : escaped.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      int equals = pair.indexOf('=');
      String name = StrictDecoding.unescape("query", equals < 0 ? pair : pair.substring(0, equals));
      if (!known.contains(name)) {
        throw StrictDecoding.invalid(
            Ascii.truncate(name, MAX_STRAY_CHARS, "..."),
            "is not one of this route's parameters " + known);
      }
      String value = equals < 0 ? "" : StrictDecoding.unescape(name, pair.substring(equals + 1));
      values.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(value);
    }
  }

  Map<String, List<String>> asMap() {
    return Collections.unmodifiableMap(values);
  }

  public List<String> all(String name) {
    return values.getOrDefault(name, List.of());
  }

  public @Nullable String optional(String name) {
    List<String> all = all(name);
    if (all.size() > 1) {
      throw StrictDecoding.invalid(name, "may be given only once");
    }
    return all.isEmpty() ? null : all.getFirst();
  }

  public String entity(String name) {
    String value = optional(name);
    if (value == null) {
      throw StrictDecoding.invalid(name, "is required");
    }
    return StrictDecoding.name(name, value, 1, Link.MAX_NAME_BYTES);
  }

  public int limit(int byDefault, int max) {
    String value = optional("limit");
    return value == null ? byDefault : (int) StrictDecoding.whole("limit", value, 1, max);
  }

  /** An empty cursor asks for the first page, as none does. */
  public @Nullable String cursor() {
    String value = optional("cursor");
    return value == null || value.isEmpty() ? null : value;
  }

  /** Whether a parameter that has two values, and is {@code off} by default, is {@code on}. */
  public boolean isOn(String name, String on, String off) {
    String value = optional(name);
    if (value != null && !value.equals(on) && !value.equals(off)) {
      throw StrictDecoding.invalid(name, "must be " + on + " or " + off);
    }
    return on.equals(value);
  }

  /** An empty {@code where} counts as absent, as an empty cursor does. */
  public LinkFilter filter() {
    String where = optional("where");
    return new LinkFilter(
        where == null || where.isEmpty() ? null : where, isOn("muted", "true", "false"));
  }

  public ChainRule chainRule() {
    return new ChainRule(isOn("directed", "true", "false"), isOn("time_ordered", "true", "false"));
  }

  public Freshness freshness() {
    String min = optional("min_watermark");
    return new Freshness(
        isOn("allow_stale", "true", "false"),
        min == null ? 0 : StrictDecoding.whole("min_watermark", min, 0, StrictDecoding.MAX_WHOLE));
  }
}
