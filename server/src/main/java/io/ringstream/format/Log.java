package io.ringstream.format;

/** One family of logs: which fields matter, and what a record with those values means. */
interface Log {
  Schema schema();

  Event event(Values record) throws Unreadable;
}
