package io.ringstream.cli.watch;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.cli.terminal.Failure;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads the attributes of MISP's events, of their objects, and of the replies to its searches. */
final class MispEvents {
  private MispEvents() {}

  static void read(JsonNode export, Feed feed) {
    List<JsonNode> owners = new ArrayList<>();
    findOwners(export, owners);
    if (owners.isEmpty()) {
      throw new Failure("The feed is not MISP's JSON: it has no list called Attribute.");
    }
    for (JsonNode owner : owners) {
      JsonNode list = owner.path("Attribute");
      (list.isArray() ? list.valueStream() : Stream.of(list))
          .forEach(attribute -> readAttribute(attribute, owner, feed));
    }
  }

  /** A reference only quotes an attribute, without the flags that say whether to watch it. */
  private static void findOwners(JsonNode node, List<JsonNode> owners) {
    if (node.has("Attribute")) {
      owners.add(node);
    }
    if (node.isArray()) {
      node.forEach(element -> findOwners(element, owners));
    }
    node.forEachEntry(
        (field, value) -> {
          if (!field.equals("Attribute") && !field.equals("ObjectReference")) {
            findOwners(value, owners);
          }
        });
  }

  private static void readAttribute(JsonNode attribute, JsonNode owner, Feed feed) {
    String type = attribute.path("type").asText("without a type");
    List<String> values = List.of(attribute.path("value").asText().split("\\|", -1));
    JsonNode scores = attribute.path("decay_score");
    if (isOn(attribute.path("deleted")) || isOn(owner.path("deleted"))) {
      feed.skip("deleted");
    } else if (attribute.has("to_ids") && !isOn(attribute.path("to_ids"))) {
      feed.skip("not for detection");
    } else if (!scores.isEmpty()
        && scores.valueStream().allMatch(score -> isOn(score.path("decayed")))) {
      feed.skip("expired");
    } else {
      switch (type) {
        case "ip-src", "ip-dst", "domain", "hostname", "domain|ip" ->
            values.forEach(value -> feed.add(value, Instant.MAX));
        case "ip-src|port", "ip-dst|port", "hostname|port" ->
            feed.add(values.getFirst(), Instant.MAX);
        default -> feed.skip(type);
      }
    }
  }

  private static boolean isOn(JsonNode flag) {
    return flag.asBoolean() || flag.asInt() == 1;
  }
}
