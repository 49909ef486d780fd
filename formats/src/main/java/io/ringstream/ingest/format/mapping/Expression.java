package io.ringstream.ingest.format.mapping;

import io.ringstream.ingest.format.field.BadRecordException;

/** A compiled expression of a mapping. */
public interface Expression<T> {
  T in(Scope scope) throws BadRecordException;
}
