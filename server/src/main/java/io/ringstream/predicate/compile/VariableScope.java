package io.ringstream.predicate.compile;

import io.ringstream.predicate.RowCursor;
import io.ringstream.predicate.StringExpr;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** The variables that a subexpression can see, and how many loops over the tags enclose it. */
record VariableScope(Map<String, SymbolicValue> variables, int tagLoops) {
  static VariableScope ofLink(Instant now) {
    return new VariableScope(
        Map.of(
            "time",
            new SymbolicValue.Timed(LinearTime.TIME),
            "now",
            new SymbolicValue.Known(now),
            "src",
            SymbolicValue.of(new StringExpr.Field(StringExpr.Name.SRC)),
            "dst",
            SymbolicValue.of(new StringExpr.Field(StringExpr.Name.DST)),
            "sensor",
            SymbolicValue.of(new StringExpr.Field(StringExpr.Name.SENSOR)),
            "kind",
            SymbolicValue.of(new StringExpr.Field(StringExpr.Name.KIND)),
            "sender",
            SymbolicValue.of(new StringExpr.Field(StringExpr.Name.SENDER)),
            "received",
            new SymbolicValue.Timed(LinearTime.RECEIVED),
            "tags",
            new SymbolicValue.Tags()),
        0);
  }

  VariableScope with(String name, SymbolicValue value) {
    var inner = new HashMap<>(variables);
    inner.put(name, value);
    return new VariableScope(inner, tagLoops);
  }

  VariableScope withTag(String name) {
    SymbolicValue tag = SymbolicValue.of(new StringExpr.Tag(nextTagVariable()));
    return new VariableScope(with(name, tag).variables, tagLoops + 1);
  }

  int nextTagVariable() {
    if (tagLoops == RowCursor.MAX_TAG_VARIABLES) {
      throw new UnsupportedExpression(
          "Searches of tags are nested too deeply. Join them with && instead.");
    }
    return tagLoops;
  }
}
