package io.ringstream.ingest.format;

/** Is told of each record that cannot be read. It may refuse the whole body for it. */
interface RecordFaults {
  void unreadable(int line, String detail);
}
