package io.ringstream.predicate;

import java.util.List;

/** A string within a {@link Formula}. */
public sealed interface Text extends Term {
  record Literal(String value) implements Text {}

  record Field(Name name) implements Text {}

  /**
   * The tag that the nearest enclosing {@link Quantity.TagCount} with this variable has reached.
   */
  record Tag(int variable) implements Text {}

  /** The link's tag at {@code index}, or the empty string if it has fewer. */
  record TagAt(int index) implements Text {}

  record Joined(List<Text> parts) implements Text {}

  enum Name {
    SRC,
    DST,
    SENSOR,
    KIND,
    SENDER
  }
}
