package io.ringstream.gateway.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.ringstream.api.Token.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The table in {@code SECURITY.md} that says which roles may call each route. */
record RoleTable(Map<String, Set<Role>> routes, Set<Role> ofAllOthers) {
  private static final Splitter CELLS = Splitter.on('|').trimResults();
  private static final Pattern METHOD = Pattern.compile("`([A-Z]+)`");
  private static final Pattern PATH = Pattern.compile("`(/[^`]*)`");

  static RoleTable read() throws IOException {
    List<List<String>> rows =
        Files.readAllLines(Path.of("../SECURITY.md")).stream()
            .dropWhile(line -> !line.startsWith("| What | Routes |"))
            .takeWhile(line -> line.startsWith("|"))
            .map(CELLS::splitToList)
            .toList();
    List<String> titles = rows.getFirst();
    int column = titles.indexOf("Routes");
    var routes = new HashMap<String, Set<Role>>();
    for (List<String> row : rows) {
      for (String part : Splitter.on(';').split(row.get(column))) {
        for (String method : all(METHOD, part)) {
          for (String path : all(PATH, part)) {
            assertThat(routes.put(method + " " + path, rolesIn(row, titles)))
                .as("another row for %s %s", method, path)
                .isNull();
          }
        }
      }
    }
    assertThat(rows.getLast().get(column)).isEqualTo("All others");
    return new RoleTable(routes, rolesIn(rows.getLast(), titles));
  }

  static String nameOf(Route route) {
    return route.method() + " " + route.path();
  }

  Set<Role> entitled(Route route) {
    return routes.getOrDefault(nameOf(route), ofAllOthers);
  }

  private static Set<Role> rolesIn(List<String> row, List<String> titles) {
    var roles = EnumSet.allOf(Role.class);
    roles.removeIf(
        role ->
            row.get(titles.indexOf("`" + role.name().toLowerCase(Locale.ROOT) + "`")).isEmpty());
    return roles;
  }

  private static List<String> all(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(found -> found.group(1)).toList();
  }
}
