package io.ringstream.api;

import java.util.Map;

/**
 * A request that was not served, and why. It is an outcome and no bug, so it has no stack trace.
 */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Code code;
  private final transient Map<String, Object> where;
  private final boolean inDoubt;

  public Refusal(Code code, String detail) {
    this(code, detail, Map.of());
  }

  /**
   * {@code where} holds further members of the problem, such as {@code line} and {@code column}.
   */
  public Refusal(Code code, String detail, Map<String, Object> where) {
    this(code, detail, where, code.status() == 503);
  }

  private Refusal(Code code, String detail, Map<String, Object> where, boolean inDoubt) {
    super(detail, null, false, false);
    this.code = code;
    this.where = Map.copyOf(where);
    this.inDoubt = inDoubt;
  }

  /** {@code what} is a kind and an id, such as "hold legal". */
  public static Refusal notFound(String what) {
    return new Refusal(Code.NOT_FOUND, "There is no " + what + ".");
  }

  public static Refusal unavailable(String detail) {
    return new Refusal(Code.UNAVAILABLE, detail);
  }

  /**
   * This refusal, of a request whose earlier try is in doubt. A token that is refused now may have
   * been good then, and what is invalid now may have been valid at that time or in that version.
   */
  public Refusal afterDoubt() {
    return withDoubt(true);
  }

  /** A copy of this refusal that is, or is not, in doubt. */
  public Refusal withDoubt(boolean isInDoubt) {
    return new Refusal(code, detail(), where, isInDoubt);
  }

  /** Whether the request may have had its effect all the same. */
  public boolean isInDoubt() {
    return inDoubt;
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
