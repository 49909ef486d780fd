package io.ringstream.ingest.format.table;

import com.google.common.base.Ascii;

/** What a column of a table can hold. */
public enum Field {
  SRC,
  DST,
  TIME,
  SENSOR,
  TAGS,
  KIND,
  /** With the port, it gives the kind of a connection. */
  PROTOCOL,
  /** The server's port. */
  PORT;

  /** The name by which a sender states this field. */
  public String word() {
    return Ascii.toLowerCase(name());
  }
}
