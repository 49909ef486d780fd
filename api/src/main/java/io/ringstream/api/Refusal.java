package io.ringstream.api;

import java.util.Map;

/**
 * A request that was not served, and why. It is an outcome and no bug, so it has no stack trace.
 */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Code code;
  private final transient Map<String, Object> where;

  public Refusal(Code code, String detail) {
    this(code, detail, Map.of());
  }

  /**
   * {@code where} holds further members of the problem, such as {@code line} and {@code column}.
   */
  public Refusal(Code code, String detail, Map<String, Object> where) {
    super(detail, null, false, false);
    this.code = code;
    this.where = Map.copyOf(where);
  }

  public static Refusal unavailable(String detail) {
    return new Refusal(Code.UNAVAILABLE, detail);
  }

  public Code code() {
    return code;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  public Map<String, Object> where() {
    return where;
  }
}
