package io.ringstream.ingest.format;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a sender states about a body because its bytes cannot show it, such as a table's columns.
 *
 * @param parameters the value of each query parameter that was given, in the order of their names
 */
public record Declarations(Map<String, String> parameters) {
  public static final String COLUMNS = "columns";

  /** The query parameters of {@code POST /v1/links} that are declarations. */
  public static final List<String> NAMES = List.of(COLUMNS);

  public static final Declarations NONE = new Declarations(Map.of());

  public Declarations {
    parameters = ImmutableSortedMap.copyOf(parameters);
  }

  /** Asks {@code valueOf} about each of the {@link #NAMES}. It returns null for one not given. */
  public static Declarations from(Function<String, @Nullable String> valueOf) {
    var parameters = new HashMap<String, String>();
    for (String name : NAMES) {
      String value = valueOf.apply(name);
      if (value != null) {
        parameters.put(name, value);
      }
    }
    return new Declarations(parameters);
  }

  public Optional<String> get(String name) {
    return Optional.ofNullable(parameters.get(name));
  }
}
