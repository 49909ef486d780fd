package io.ringstream.cli.terminal;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;

/** The exit codes. Scripts may rely on them. */
public final class Exit {
  public static final int OK = 0;
  public static final int NO = 1;
  public static final int INVALID = 2;
  public static final int UNAVAILABLE = 3;
  public static final int BUG = 70;
  public static final int INTERRUPTED = 130;

  private Exit() {}

  /** A page whose cursor has expired can never be served, but its command can be run again. */
  public static int after(Refusal refusal) {
    return refusal.code().isTemporary() || refusal.code() == Code.CURSOR_EXPIRED
        ? UNAVAILABLE
        : INVALID;
  }

  public static int yesIf(boolean answer) {
    return answer ? OK : NO;
  }
}
