package io.ringstream.predicate;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** The variables that a subexpression can see, and how many loops over the tags enclose it. */
record Bindings(Map<String, Value> variables, int tagLoops) {
  static Bindings ofLink(Instant now) {
    return new Bindings(
        Map.of(
            "time",
            new Value.Timed(TimeLine.TIME),
            "now",
            new Value.Known(now),
            "src",
            Value.of(new Text.Field(Text.Name.SRC)),
            "dst",
            Value.of(new Text.Field(Text.Name.DST)),
            "sensor",
            Value.of(new Text.Field(Text.Name.SENSOR)),
            "kind",
            Value.of(new Text.Field(Text.Name.KIND)),
            "sender",
            Value.of(new Text.Field(Text.Name.SENDER)),
            "received",
            new Value.Timed(TimeLine.RECEIVED),
            "tags",
            new Value.Tags()),
        0);
  }

  Bindings with(String name, Value value) {
    var inner = new HashMap<>(variables);
    inner.put(name, value);
    return new Bindings(inner, tagLoops);
  }

  Bindings withTag(String name) {
    Value tag = Value.of(new Text.Tag(nextTagVariable()));
    return new Bindings(with(name, tag).variables, tagLoops + 1);
  }

  int nextTagVariable() {
    if (tagLoops == Row.MAX_TAG_VARIABLES) {
      throw new Objection("Searches of tags are nested too deeply. Join them with && instead.");
    }
    return tagLoops;
  }
}
