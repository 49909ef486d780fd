package io.ringstream.ingest.format;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.table.Columns;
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
  public static final String SITE = "site";
  public static final String SEPARATOR = "separator";
  public static final String TIME_ZONE = "time_zone";
  public static final String REALM = "realm";
  public static final String VERBATIM = "verbatim";

  /** Only an agent's request has this, since any other body has one format. */
  public static final String DEFAULT_FORMAT = "default_format";

  /** The query parameters of {@code POST /v1/links} that are declarations. */
  public static final List<String> NAMES =
      List.of(SITE, COLUMNS, SEPARATOR, TIME_ZONE, REALM, VERBATIM);

  public static final Declarations NONE = new Declarations(Map.of());

  public Declarations {
    parameters = ImmutableSortedMap.copyOf(parameters);
  }

  /** Asks {@code valueOf} about each declaration. It returns null for one not given. */
  public static Declarations from(Function<String, @Nullable String> valueOf) {
    var parameters = new HashMap<String, String>();
    for (String name : Iterables.concat(NAMES, List.of(DEFAULT_FORMAT))) {
      String value = valueOf.apply(name);
      if (value != null) {
        parameters.put(name, value);
      }
    }
    return new Declarations(parameters);
  }

  /** What is stated about a table's layout. It is refused if no table could have it. */
  public Columns columns() {
    return Columns.parse(parameters.get(COLUMNS), parameters.get(SEPARATOR));
  }

  /** Whether a table's names are to be kept as they are written. */
  boolean isVerbatim() {
    String value = parameters.getOrDefault(VERBATIM, "false");
    if (!value.equals("true") && !value.equals("false")) {
      throw new Refusal(Code.INVALID_REQUEST, "verbatim must be true or false.");
    }
    return value.equals("true");
  }

  public Optional<String> get(String name) {
    return Optional.ofNullable(parameters.get(name));
  }
}
