package io.ringstream.ingest.format.mapping;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.LogFieldValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One record while a mapping is evaluated on it: its fields, its variables and the work done. */
public final class Scope {
  private static final long FREE_WORK = 16_384;
  private static final long WORK_PER_CHAR = 64;

  private final LogFieldValues record;
  private final @Nullable Object[] variables;
  private final boolean[] restsOnBadAddress;
  private final boolean readsEndpoints;
  private boolean hasLoopback;
  private boolean hasBadAddress;
  private long work;
  private long allowedWork;

  Scope(LogFieldValues record, int variableCount, boolean readsEndpoints) {
    this.readsEndpoints = readsEndpoints;
    this.restsOnBadAddress = new boolean[variableCount];
    this.record = record;
    this.variables = new Object[variableCount];
  }

  public LogFieldValues record() {
    return record;
  }

  /** To be called when the fields are those of the next record. */
  public void reset() {
    Arrays.fill(variables, null);
    hasLoopback = false;
    hasBadAddress = false;
    work = 0;
    allowedWork = FREE_WORK;
  }

  /** Whether a function has left out an address of this record that every machine has. */
  public boolean hasLoopback() {
    return hasLoopback;
  }

  void noteLoopback() {
    hasLoopback = true;
  }

  /** Whether some result is empty because a text that should be an address is none. */
  public boolean hasBadAddress() {
    return hasBadAddress;
  }

  public void setBadAddress(boolean isBad) {
    hasBadAddress = isBad;
  }

  boolean readsEndpoints() {
    return readsEndpoints;
  }

  /** A variable is computed when it is first needed. */
  Object variable(int index, Expression<?> definition) throws BadRecordException {
    Object value = variables[index];
    if (value == null) {
      boolean hadBadAddress = hasBadAddress;
      hasBadAddress = false;
      value = definition.in(this);
      variables[index] = value;
      restsOnBadAddress[index] = hasBadAddress;
      hasBadAddress = hadBadAddress;
    }
    hasBadAddress |= restsOnBadAddress[index];
    return value;
  }

  /** Counts characters that are about to be read or copied, so that work is linear in the body. */
  void charge(long chars) throws BadRecordException {
    work += chars;
    if (work > allowedWork) {
      allowedWork = FREE_WORK + WORK_PER_CHAR * record.chars();
      if (work > allowedWork) {
        throw new BadRecordException("the mapping takes too much work for this record");
      }
    }
  }

  String charged(String text) throws BadRecordException {
    charge(text.length());
    return text;
  }
}
