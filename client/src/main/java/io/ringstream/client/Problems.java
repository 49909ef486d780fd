package io.ringstream.client;

import com.fasterxml.jackson.core.type.TypeReference;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Reads error replies, which may also come from a newer node or from a proxy in between. */
final class Problems {
  private static final Set<String> STANDARD = Set.of("type", "title", "status", "code", "detail");

  private Problems() {}

  static Refusal read(int status, byte[] body) {
    Map<String, Object> members = members(body);
    String name = String.valueOf(members.get("code"));
    String detail = members.getOrDefault("detail", "The reply was HTTP " + status + ".").toString();
    members.keySet().removeAll(STANDARD);
    Code code =
        find(known -> known.name().equalsIgnoreCase(name))
            .or(() -> find(known -> known.status() == status))
            .orElse(status >= 500 ? Code.UNAVAILABLE : Code.INVALID_REQUEST);
    return new Refusal(code, detail, members);
  }

  private static Optional<Code> find(Predicate<Code> wanted) {
    return Arrays.stream(Code.values()).filter(wanted).findFirst();
  }

  private static Map<String, Object> members(byte[] body) {
    var members = new HashMap<String, Object>();
    try {
      Map<String, Object> parsed = Json.MAPPER.readValue(body, new TypeReference<>() {});
      members.putAll(Objects.requireNonNullElse(parsed, Map.of()));
    } catch (IOException notAnObject) {
      return members;
    }
    members.values().removeIf(Objects::isNull);
    return members;
  }
}
