package io.ringstream.ingest.format.mapping;

import com.google.common.base.Ascii;
import java.util.List;

/** An expression with its type. Asking for another type throws {@link IllegalArgumentException}. */
record Term(Type type, Expression<?> expression) {
  enum Type {
    TEXT,
    NUMBER,
    CONDITION,
    LIST
  }

  static Term ofText(Expression<String> text) {
    return new Term(Type.TEXT, text);
  }

  static Term ofNumber(Expression<Long> number) {
    return new Term(Type.NUMBER, number);
  }

  static Term ofCondition(Expression<Boolean> condition) {
    return new Term(Type.CONDITION, condition);
  }

  static Term ofList(Expression<List<String>> list) {
    return new Term(Type.LIST, list);
  }

  Expression<String> text() {
    return as(Type.TEXT);
  }

  Expression<Long> number() {
    return as(Type.NUMBER);
  }

  Expression<Boolean> condition() {
    return as(Type.CONDITION);
  }

  Expression<List<String>> list() {
    return as(Type.LIST);
  }

  /** A list as it is, or a text as a list of one. */
  Expression<List<String>> oneOrMore() {
    if (type == Type.LIST) {
      return list();
    }
    Expression<String> one = text();
    return scope -> List.of(one.in(scope));
  }

  @SuppressWarnings("unchecked") // The factories pair each type with its class.
  <T> Expression<T> as(Type wanted) {
    if (type != wanted) {
      boolean isNumeric = type == Type.NUMBER || wanted == Type.NUMBER;
      throw new IllegalArgumentException(
          Ascii.toLowerCase("expected a " + wanted + ", but found a " + type)
              + (isNumeric ? ". Fields are text, so quote the number or use int()" : ""));
    }
    return (Expression<T>) expression;
  }
}
