package io.ringstream.ingest.format.logs;

import io.ringstream.ingest.format.field.BadRecordException;

/** One family of logs: which fields matter, and what a record with those values means. */
public interface LogFormat {
  LogSchema schema();

  LogEvent event(LogFieldValues record) throws BadRecordException;

  /** What became of the record's traffic. A logon states its own outcome. */
  Outcome outcome(LogFieldValues record);

  /** The zone that the record names for its local times, or the empty string. */
  default String zone(LogFieldValues record) {
    return "";
  }
}
