package io.ringstream.predicate;

import java.util.List;

/** A string within a {@link Formula}. */
public sealed interface StringExpr extends FormulaNode {
  record Literal(String value) implements StringExpr {}

  record Field(Name name) implements StringExpr {}

  /** The tag that the nearest enclosing {@link IntExpr.TagCount} with this variable has reached. */
  record Tag(int variable) implements StringExpr {}

  /** The link's tag at {@code index}, or the empty string if it has fewer. */
  record TagAt(int index) implements StringExpr {}

  record Joined(List<StringExpr> parts) implements StringExpr {}

  enum Name {
    SRC,
    DST,
    SENSOR,
    KIND,
    SENDER
  }
}
